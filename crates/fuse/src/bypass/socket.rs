//! The rings' socket, on a kernel that can't be told to refuse descriptors there.
//!
//! Whoever has a stranger's connection may be the last to close what that has sent, and such a close can wait for ever
//! where no signal reaches. So the `peeker` listens, for which nobody waits. For each connection it gives the node one of
//! its own, and passes on only the ring's file and the two hang-ups.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg, sockopt,
};
use rustix::process::Pid;
use shoal_node::Owner;

use super::private_fds;
use crate::caller::peeker;

/// Who has connected.
pub type Peer = (Pid, Owner);

pub fn peer_of(stream: &UnixStream) -> io::Result<Peer> {
    let peer = sockopt::socket_peercred(stream)?;
    Ok((peer.pid, Owner { uid: peer.uid.as_raw(), gid: peer.gid.as_raw() }))
}

pub fn name(number: u64) -> String {
    format!("shoal-{number:016x}")
}

/// Returns once the peeker listens at that [`name`], which it does until the result is shut.
pub fn open(number: u64) -> io::Result<UnixStream> {
    let mut line = peeker::keep_door(number)?;
    line.read_exact(&mut [0]).map(|()| line)
}

/// `None` once the door has closed.
pub fn accept(line: &UnixStream) -> Option<io::Result<(Peer, UnixStream)>> {
    let (words, stream) = receive::<12>(line).ok()?;
    let [pid, uid, gid] = std::array::from_fn(|at| u32::from_ne_bytes(words.as_chunks().0[at]));
    let found = Pid::from_raw(pid as i32).zip(stream).ok_or(io::ErrorKind::InvalidData.into());
    Some(found.map(|(pid, stream)| ((pid, Owner { uid, gid }), stream.into())))
}

/// The peeker's end.
pub fn keep(mut line: UnixStream, number: u64) -> io::Result<()> {
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name(number))?)?;
    line.write_all(&[0])?;
    while !wait_for_either(&listener, &line)? {
        let Ok((stranger, _)) = listener.accept() else { continue };
        let Ok(node) = introduce(&stranger, &line) else {
            hang_up(stranger);
            continue;
        };
        let _ = std::thread::Builder::new().spawn(move || {
            let _ = relay(&stranger, node);
            hang_up(stranger);
        });
    }
    Ok(())
}

fn introduce(stranger: &UnixStream, line: &UnixStream) -> io::Result<UnixStream> {
    let ((pid, user), (ours, nodes)) = (peer_of(stranger)?, UnixStream::pair()?);
    let words = [pid.as_raw_nonzero().get() as u32, user.uid, user.gid].map(u32::to_ne_bytes);
    send(line, words.as_flattened(), nodes, SendFlags::empty()).map(|()| ours)
}

/// It never reads from the stranger, since that would close what has come along.
fn relay(stranger: &UnixStream, mut node: UnixStream) -> io::Result<()> {
    let (time, Some(file)) = receive::<8>(&node)? else { return Ok(()) };
    send(stranger, &time, file, SendFlags::DONTWAIT)?;
    wait_for_either(stranger, &node)?;
    node.shutdown(Shutdown::Write)?;
    node.read(&mut [0]).map(drop)
}

/// The close alone might not be heard, since a thread that is stuck can have a copy.
fn hang_up(stranger: UnixStream) {
    let _ = stranger.shutdown(Shutdown::Both);
    private_fds::discard(stranger);
}

/// True if the second has something to read, or has ended.
fn wait_for_either(first: &impl AsFd, second: &impl AsFd) -> io::Result<bool> {
    let mut both = [PollFd::new(first, PollFlags::IN), PollFd::new(second, PollFlags::IN)];
    retry_on_intr(|| poll(&mut both, None))?;
    Ok(!both[1].revents().is_empty())
}

pub fn send(stream: &UnixStream, bytes: &[u8], file: impl AsFd, how: SendFlags) -> io::Result<()> {
    let (files, mut space) = ([file.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    sendmsg(stream, &[IoSlice::new(bytes)], &mut control, how | SendFlags::NOSIGNAL)?;
    Ok(())
}

/// The file is missing if we have no number left for it.
fn receive<const N: usize>(stream: &UnixStream) -> io::Result<([u8; N], Option<OwnedFd>)> {
    let (mut bytes, mut space) = ([0; N], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let receive =
        || recvmsg(stream, &mut [IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::CMSG_CLOEXEC);
    if retry_on_intr(receive)?.bytes < N {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() else {
        return Ok((bytes, None));
    };
    Ok((bytes, files.next()))
}
