//! A TCP connection that can move to another thread.
//!
//! A socket is watched by the runtime that made it, so a task on any other thread hears of a message only when that
//! runtime's thread has a moment. And what a connection is for is known only after it has been accepted.

use std::any::Any;
use std::cell::Cell;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::Stream;

/// Since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const TCP_RTO_MIN_US: libc::c_int = 45;

thread_local! {
    /// Whether a socket that is used on this thread is watched here from then on.
    pub static TAKES_SOCKETS: Cell<bool> = const { Cell::new(false) };
}

pub struct Socket {
    /// `None` if moving it failed.
    stream: Option<TcpStream>,
    has_moved: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Self {
        back_off_little(stream.as_raw_fd());
        Self { stream: Some(stream), has_moved: false }
    }

    /// Moving forgets who was waiting, so both directions must be polled afresh on the new thread.
    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if !self.has_moved && TAKES_SOCKETS.get() {
            self.has_moved = true;
            self.stream = self.stream.take().map(|it| TcpStream::from_std(it.into_std()?)).transpose()?;
            Delivery(self.stream.as_ref().map(AsRawFd::as_raw_fd)).retransmit_soon();
        }
        Ok(Pin::new(self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

/// Linux sends a lost SYN again only after a second, which is much of a lease. So further attempts start beside the first.
pub async fn dial(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    const ATTEMPTS: u32 = 4;
    let attempt = |number| async move {
        if number > 0 {
            tokio::time::sleep(Duration::from_secs(1) / ATTEMPTS * number).await;
        }
        TcpStream::connect(addresses).await
    };
    futures::future::select_all((0..ATTEMPTS).map(|number| Box::pin(attempt(number)))).await.0
}

fn tcp_of(stream: &Stream) -> Option<&TcpStream> {
    (&**stream as &dyn Any).downcast_ref::<Socket>()?.stream.as_ref()
}

/// By which the peer knows this machine. For a stream that hasn't been secured yet.
pub fn own_address(stream: &Stream) -> Option<IpAddr> {
    Some(tcp_of(stream)?.local_addr().ok()?.ip())
}

/// False if the peer is known to be on this machine. Likewise.
pub fn is_remote(stream: &Stream) -> bool {
    tcp_of(stream)
        .and_then(|tcp| tcp.peer_addr().ok())
        .is_none_or(|peer| Some(peer.ip()) != own_address(stream))
}

/// How many of a connection's packets of data have arrived, and how many tries were lost.
#[derive(Clone, Copy, Default)]
pub struct Packets {
    pub delivered: u32,
    pub lost: u32,
}

impl Packets {
    /// Gives what `later` has in addition. The counts wrap, and one that has gone back by a few isn't counted twice.
    pub fn catch_up(&mut self, later: Self) -> Self {
        let advance = |count: &mut u32, later: u32| {
            let more = later.wrapping_sub(*count).cast_signed().max(0).cast_unsigned();
            *count = count.wrapping_add(more);
            more
        };
        Self {
            delivered: advance(&mut self.delivered, later.delivered),
            lost: advance(&mut self.lost, later.lost),
        }
    }
}

/// Gives all of a connection's packets so far. `None` while it waits to repair a loss, since the peer may have gone.
pub type Meter = Box<dyn Fn() -> Option<Packets> + Send + Sync>;

/// Tells whether a peer's kernel has acknowledged what was sent, as it does even for a process that is stopped.
#[derive(Clone, Copy)]
pub struct Delivery(Option<RawFd>);

impl Delivery {
    /// For a stream that hasn't been secured yet. It means nothing once that is dropped.
    pub fn of(stream: &Stream) -> Self {
        Self(tcp_of(stream).map(AsRawFd::as_raw_fd))
    }

    /// Has a lost packet sent again 20 ms after its round trip, and not 200. A search takes hundreds of packets, so a rare
    /// loss would decide its p99. Both ends must do it, since it also shortens the delay of acknowledgements.
    pub fn retransmit_soon(self) {
        self.0.into_iter().for_each(|socket| _ = set_option(socket, TCP_RTO_MIN_US, 20_000));
    }

    /// It gives nothing unless the stream is TCP.
    pub fn meter(self) -> Meter {
        Box::new(move || self.packets())
    }

    fn packets(self) -> Option<Packets> {
        // SAFETY: it holds only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let mut len = size_of_val(&info) as libc::socklen_t;
        // SAFETY: `info` is valid for writing `len` bytes.
        let code = unsafe {
            libc::getsockopt(self.0?, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut len)
        };
        // The first delivery is that of the SYN. And the kernel doesn't say whether a tail loss probe is under way.
        let delivered = info.tcpi_delivered.wrapping_sub(1);
        let probe = u32::from(info.tcpi_unacked > 0);
        let under_way = info.tcpi_unacked.saturating_sub(info.tcpi_sacked) + info.tcpi_retrans + probe;
        // The count of retransmissions would miss what our own machine's queue has dropped.
        // A packet that arrived twice shows a loss on the way back.
        let missed = info.tcpi_data_segs_out.wrapping_sub(under_way).wrapping_sub(delivered);
        let lost = missed.wrapping_add(info.tcpi_dsack_dups);
        let is_stalled = info.tcpi_retransmits > 0 || info.tcpi_unacked == 0 && info.tcpi_notsent_bytes > 0;
        // Before Linux 4.18 the kernel doesn't count deliveries.
        (code == 0 && info.tcpi_delivered > 0 && !is_stalled).then_some(Packets { delivered, lost })
    }

    /// Always true of a stream that isn't TCP.
    pub fn is_complete(self) -> bool {
        let mut left: libc::c_int = 0;
        // SAFETY: this request only writes one `int`.
        self.0.is_none_or(
            |socket| unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut left) } == 0 && left == 0,
        )
    }
}

/// Linux acknowledges a small message as soon as it is read, unless it thinks that an answer will follow. So most would
/// cost two packets. This lets the acknowledgement wait 40 ms for the next message. It is forgotten when none comes.
fn delay_acks(stream: &TcpStream) {
    set_option(stream.as_raw_fd(), libc::TCP_QUICKACK, 0);
}

/// Most messages are one packet, whose loss only a timeout shows. If those kept doubling, a link that loses half of its packets
/// would stand still for minutes. So the first six don't, and none is longer than a second.
fn back_off_little(socket: RawFd) {
    set_option(socket, libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
    if set_option(socket, TCP_RTO_MAX_MS, 1000) {
        // Linux gives a connection up after fifteen timeouts, which otherwise take this long.
        set_option(socket, libc::TCP_USER_TIMEOUT, 925_000);
    }
}

/// False if the kernel lacks the option, and so does without.
fn set_option(socket: RawFd, option: libc::c_int, value: libc::c_int) -> bool {
    let len = size_of_val(&value) as libc::socklen_t;
    // SAFETY: `value` is valid for reading.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, option, (&raw const value).cast(), len) == 0 }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        room: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let stream = self.stream()?;
        ready!(stream.poll_read_ready(context))?;
        delay_acks(&stream);
        stream.poll_read(context, room)
    }
}

/// For a type whose `stream` gives what to write to, or an error.
macro_rules! write_to_stream {
    ($wrapper:ty) => {
        impl AsyncWrite for $wrapper {
            fn poll_write(
                mut self: Pin<&mut Self>,
                context: &mut Context,
                bytes: &[u8],
            ) -> Poll<io::Result<usize>> {
                self.stream()?.poll_write(context, bytes)
            }

            fn poll_write_vectored(
                mut self: Pin<&mut Self>,
                context: &mut Context,
                pieces: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                self.stream()?.poll_write_vectored(context, pieces)
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                self.stream()?.poll_flush(context)
            }

            fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
                self.stream()?.poll_shutdown(context)
            }
        }
    };
}
pub(crate) use write_to_stream;

write_to_stream!(Socket);

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::{Lane, RealHost, Threads};

    #[test]
    fn a_connection_on_a_search_thread_is_served_while_the_thread_that_accepted_it_is_stuck() {
        let threads = Threads { prompt: 1, transfer: 1, bulk: 1, priorities: [0, 0] };
        let [server, client] = [(); 2].map(|()| RealHost::start(threads, None).unwrap());
        block_on(async {
            let mut listener = server.listen("127.0.0.1:0").await.unwrap();
            let mut near = client.connect(&listener.address()).await.unwrap();
            let mut far = listener.accept().await.unwrap();
            let ((stuck, is_stuck), (_release, released)) =
                (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
            server.detach(listener.lane(), async move {
                stuck.send(()).unwrap();
                let _ = released.recv();
            });
            is_stuck.recv().unwrap();

            let _echo = server.start(Lane::Search(0), async move {
                while let Ok(byte) = far.read_u8().await {
                    far.write_u8(byte).await.unwrap();
                }
            });
            for byte in 0..10 {
                near.write_u8(byte).await.unwrap();
                let echoed = client.timeout(std::time::Duration::from_secs(60), near.read_u8()).await;
                assert_eq!(echoed.unwrap().unwrap(), byte);
            }
        });
    }
}
