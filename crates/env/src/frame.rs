//! Messages over a stream: each is its length (`u32`, little-endian), then its encoding.

use std::cell::Cell;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_format::codec;
use shoal_format::limits::{MAX_MESSAGE, PROTOCOL_VERSION};
use shoal_format::release::speaking;
use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadHalf, WriteHalf,
};
use tokio::sync::mpsc;

use crate::Stream;

const PIECE: usize = 64 << 10;

/// Hears of any bytes that arrive, and is shown as much of their message as there is.
type Listener = Box<dyn FnMut(&[u8]) + Send + Sync>;

/// With the protocol that it decodes.
pub struct FrameReader<R = ReadHalf<Stream>>(BufReader<R>, u32, Option<Listener>);

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(stream: R) -> Self {
        Self(BufReader::new(stream), PROTOCOL_VERSION, None)
    }

    pub async fn read_bytes(&mut self) -> io::Result<Vec<u8>> {
        self.read_up_to(MAX_MESSAGE).await
    }

    /// Returns once there is something to read, or the stream has ended. It is safe to cancel.
    pub async fn stirs(&mut self) {
        let _ = self.0.fill_buf().await;
    }

    /// It replaces any earlier listener.
    pub fn on_bytes(&mut self, listener: impl FnMut(&[u8]) + Send + Sync + 'static) {
        self.2 = Some(Box::new(listener));
    }

    async fn read_up_to(&mut self, most: usize) -> io::Result<Vec<u8>> {
        let len = self.0.read_u32_le().await? as usize;
        if len > most {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a message of {len} bytes")));
        }
        // The buffer grows as bytes arrive, so announcing a long message costs us nothing.
        let mut bytes = Vec::with_capacity(len.min(PIECE));
        while bytes.len() < len {
            let left = len - bytes.len();
            bytes.reserve(left.min(PIECE));
            if (&mut self.0).take(left as u64).read_buf(&mut bytes).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.2.iter_mut().for_each(|listener| listener(&bytes));
        }
        Ok(bytes)
    }

    /// Not safe to cancel: the stream is useless afterwards.
    pub async fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode(&self.read_bytes().await?, self.1)
    }

    /// The same for a standby that reads the leader's state, which grows with the backlog.
    pub async fn read_long<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode(&self.read_up_to(usize::MAX).await?, self.1)
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8], protocol: u32) -> io::Result<T> {
    speaking(protocol, || codec::decode(bytes, "message"))
        .map_err(|e| io::Error::new(io::ErrorKind::InvalidData, e))
}

pub fn frame_onto<T: Serialize>(message: &T, mut bytes: Vec<u8>) -> Vec<u8> {
    let start = bytes.len() + 4;
    bytes.extend([0; 4]);
    let mut bytes = codec::encode_onto(message, bytes);
    let len = (bytes.len() - start) as u32;
    bytes[start - 4..start].copy_from_slice(&len.to_le_bytes());
    bytes
}

pub async fn write_frame<T: Serialize>(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &T,
) -> io::Result<()> {
    stream.write_all(&frame_onto(message, Vec::new())).await?;
    stream.flush().await
}

/// Queues messages without waiting, so that they can be sent in the order in which a mutex decided them.
#[derive(Clone)]
pub struct Outbox {
    unsent: Arc<Mutex<Vec<Piece>>>,
    bell: mpsc::Sender<()>,
    writer: Weak<Mutex<Writer>>,
    protocol: u32,
}

thread_local! {
    static HOLDS_WRITES: Cell<bool> = const { Cell::new(false) };
}

enum Piece {
    Frames(Vec<u8>),
    /// Appends its frame.
    Draft(Draft),
}

type Draft = Box<dyn FnOnce(Vec<u8>, &mut u64) -> Vec<u8> + Send>;

struct Writer {
    stream: WriteHalf<Stream>,
    bytes: Vec<u8>,
    written: usize,
    /// See [`Outbox::draft`].
    note: u64,
    /// The stream has the waker of the writing task, which nobody may replace.
    is_awaited: bool,
}

impl Writer {
    fn poll_drain(&mut self, unsent: &Mutex<Vec<Piece>>, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            while self.written < self.bytes.len() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.bytes[self.written..]))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => self.written += written,
                }
            }
            let pieces = std::mem::take(&mut *unsent.lock());
            self.written = 0;
            self.bytes = pieces.into_iter().fold(Vec::new(), |mut bytes, piece| match piece {
                Piece::Frames(frames) if bytes.is_empty() => frames,
                Piece::Frames(frames) => {
                    bytes.extend(frames);
                    bytes
                }
                Piece::Draft(append) => append(bytes, &mut self.note),
            });
            if self.bytes.is_empty() {
                return Pin::new(&mut self.stream).poll_flush(context);
            }
        }
    }
}

impl Outbox {
    /// That of the connection. A kind of message from a later one must not be sent.
    pub fn protocol(&self) -> u32 {
        self.protocol
    }

    /// Does nothing once the connection has ended.
    pub fn send<T: Serialize>(&self, message: &T) {
        self.queue(message);
        self.flush();
    }

    /// Takes its place in the order now, and is written along with the next, or when the outbox is told to.
    pub fn queue<T: Serialize>(&self, message: &T) {
        if !self.bell.is_closed() {
            let unsent = &mut *self.unsent.lock();
            speaking(self.protocol, || match unsent.last_mut() {
                Some(Piece::Frames(bytes)) => *bytes = frame_onto(message, std::mem::take(bytes)),
                _ => unsent.push(Piece::Frames(frame_onto(message, Vec::with_capacity(256)))),
            })
        }
    }

    /// Takes a place in the order now, for a message that is made when it is written, and so under no
    /// mutex. That is along with the next message, or at [`Outbox::flush`].
    ///
    /// The drafts of a connection share one number, which starts at zero. They are made in the order in which
    /// they are sent, so each can note there what the peer will have been told.
    pub fn draft<T: Serialize>(&self, message: impl FnOnce(&mut u64) -> T + Send + 'static) {
        if !self.bell.is_closed() {
            let protocol = self.protocol;
            let draft = move |bytes, note: &mut u64| speaking(protocol, || frame_onto(&message(note), bytes));
            self.unsent.lock().push(Piece::Draft(Box::new(draft)));
        }
    }

    pub fn flush(&self) {
        let _ = self.bell.try_send(());
    }

    /// Within `work`, [`Outbox::write_here`] does nothing on this thread. The caller must do it afterwards.
    pub fn holding_writes<T>(work: impl FnOnce() -> T) -> T {
        let before = HOLDS_WRITES.replace(true);
        let output = work();
        HOLDS_WRITES.set(before);
        output
    }

    /// A flush that wakes nobody, but writes on this thread, if that takes no waiting.
    pub fn write_here(&self) {
        if HOLDS_WRITES.get() {
            return;
        }
        let written = self.writer.upgrade().and_then(|writer| {
            let mut writer = writer.try_lock().filter(|writer| !writer.is_awaited)?;
            Some(writer.poll_drain(&self.unsent, &mut Context::from_waker(Waker::noop())))
        });
        if !matches!(written, Some(Poll::Ready(Ok(())))) {
            self.flush();
        }
    }
}

/// A stream's two directions. The future does the writing, and ends on an error, or once every
/// [`Outbox`] is dropped and all is sent.
pub fn split(stream: Stream) -> (FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send) {
    split_speaking(stream, PROTOCOL_VERSION)
}

pub(crate) fn split_speaking(
    stream: Stream,
    protocol: u32,
) -> (FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send) {
    let (reader, stream) = tokio::io::split(stream);
    let writer =
        Arc::new(Mutex::new(Writer { stream, bytes: Vec::new(), written: 0, note: 0, is_awaited: false }));
    let (bell, mut rung) = mpsc::channel(1);
    let outbox = Outbox { unsent: Arc::default(), bell, writer: Arc::downgrade(&writer), protocol };
    let unsent = outbox.unsent.clone();
    let writing = async move {
        while rung.recv().await.is_some() {
            let draining = std::future::poll_fn(|context| {
                let writer = &mut *writer.lock();
                let drained = writer.poll_drain(&unsent, context);
                writer.is_awaited = drained.is_pending();
                drained
            });
            draining.await?;
        }
        Ok(())
    };
    (FrameReader(BufReader::new(reader), protocol, None), outbox, writing)
}
