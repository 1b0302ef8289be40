//! A netfilter queue: the kernel holds each packet until it is given a verdict, and shows us only its headers.
//!
//! The messages are those of `linux/netfilter/nfnetlink_queue.h`. The `nfq` crate can't wait with a timeout.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use nix::libc;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

/// `nlmsghdr` and `nfgenmsg`.
const HEAD: usize = 20;
/// Of IPv4 with no options, and of TCP.
const HEADERS: u8 = 40;

pub struct Queue {
    socket: OwnedFd,
    number: u16,
}

pub struct Packet {
    id: [u8; 4],
    pub len: u32,
    pub mark: u32,
    /// The source's, and the destination's.
    pub ports: [u16; 2],
    pub is_syn: bool,
}

impl Queue {
    pub fn bind(number: u16) -> io::Result<Self> {
        let (kind, protocol) = (SocketType::RAW, Some(net::netlink::NETFILTER));
        let socket = net::socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol)?;
        net::sockopt::set_socket_recv_buffer_size_force(&socket, 64 << 20)?;
        let (queue, whole) = (Self { socket, number }, libc::NFQA_CFG_F_GSO.to_be_bytes());
        let attributes: [(_, &[u8]); _] = [
            (libc::NFQA_CFG_CMD, &[libc::NFQNL_CFG_CMD_BIND as u8, 0, 0, 0]),
            (libc::NFQA_CFG_PARAMS, &[0, 0, 0, HEADERS, libc::NFQNL_COPY_PACKET as u8]),
            (libc::NFQA_CFG_QUEUE_MAXLEN, &(1u32 << 20).to_be_bytes()),
            (libc::NFQA_CFG_MASK, &whole),
            (libc::NFQA_CFG_FLAGS, &whole),
        ];
        queue.send(libc::NFQNL_MSG_CONFIG, &attributes).map(|()| queue)
    }

    pub fn decide(&self, packet: &Packet, delivers: bool) -> io::Result<()> {
        let verdict = if delivers { libc::NF_ACCEPT } else { libc::NF_DROP };
        let header = [verdict.to_be_bytes(), packet.id];
        self.send(libc::NFQNL_MSG_VERDICT, &[(libc::NFQA_VERDICT_HDR, header.as_flattened())])
    }

    fn send(&self, kind: i32, attributes: &[(i32, &[u8])]) -> io::Result<()> {
        let mut message = vec![0; HEAD];
        message[4..6].copy_from_slice(&((libc::NFNL_SUBSYS_QUEUE << 8 | kind) as u16).to_ne_bytes());
        message[6..8].copy_from_slice(&(libc::NLM_F_REQUEST as u16).to_ne_bytes());
        message[18..].copy_from_slice(&self.number.to_be_bytes());
        for (kind, value) in attributes {
            message.extend([4 + value.len() as u16, *kind as u16].map(u16::to_ne_bytes).as_flattened());
            message.extend(*value);
            message.resize(message.len().next_multiple_of(4), 0);
        }
        let len = message.len() as u32;
        message[..4].copy_from_slice(&len.to_ne_bytes());
        Ok(net::send(&self.socket, &message, SendFlags::empty()).map(drop)?)
    }

    /// The next packet. If there is none, this waits for one, at most for `patience`, and gives `None`.
    pub fn take(&self, patience: Duration) -> io::Result<Option<Packet>> {
        let mut buffer = [0; 512];
        match net::recv(&self.socket, &mut buffer, RecvFlags::DONTWAIT) {
            Ok((len, _)) => {
                parse(&buffer[..len]).map(Some).ok_or_else(|| io::Error::other("netfilter refuses"))
            }
            Err(Errno::AGAIN) => {
                let _ =
                    poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], patience.try_into().ok().as_ref());
                Ok(None)
            }
            Err(error) => Err(error.into()),
        }
    }
}

fn parse(message: &[u8]) -> Option<Packet> {
    let mut values = [None; libc::NFQA_CAP_LEN as usize + 1];
    let is_packet = message.get(4..6)? == ((libc::NFNL_SUBSYS_QUEUE << 8) as u16).to_ne_bytes();
    let mut rest = message.get(HEAD..).filter(|_| is_packet)?;
    while let Some(&[a, b, c, d]) = rest.first_chunk() {
        let [len, kind] = [[a, b], [c, d]].map(|bytes| usize::from(u16::from_ne_bytes(bytes)));
        let value = rest.get(4..len)?;
        values.get_mut(kind).into_iter().for_each(|place| *place = Some(value));
        rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
    }
    let word = |kind: i32| values[kind as usize]?.first_chunk::<4>().copied();
    let headers = values[libc::NFQA_PAYLOAD as usize]?.get(..HEADERS.into())?;
    Some(Packet {
        id: word(libc::NFQA_PACKET_HDR)?,
        len: word(libc::NFQA_CAP_LEN).map_or(HEADERS.into(), u32::from_be_bytes),
        mark: word(libc::NFQA_MARK).map_or(0, u32::from_be_bytes),
        ports: [20, 22].map(|at| u16::from_be_bytes([headers[at], headers[at + 1]])),
        is_syn: headers[33] & 2 != 0,
    })
}
