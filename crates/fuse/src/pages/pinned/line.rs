//! Messages between the node and a tester.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use shoal_format::codec;

/// In one message.
pub const MOST_FILES: usize = 32;

pub fn send(line: &mut impl Write, message: &impl serde::Serialize) -> io::Result<()> {
    let bytes = codec::encode(message);
    line.write_all(&[&bytes.len().to_ne_bytes(), &bytes[..]].concat())
}

pub fn receive<T: serde::de::DeserializeOwned>(line: &mut impl Read) -> io::Result<T> {
    let mut len = [0; size_of::<usize>()];
    line.read_exact(&mut len)?;
    let mut bytes = vec![0; usize::from_ne_bytes(len)];
    line.read_exact(&mut bytes)?;
    codec::decode(&bytes, "test of pages").map_err(io::Error::other)
}

pub fn send_files(line: &UnixStream, files: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(files)));
    rustix::io::retry_on_intr(|| sendmsg(line, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

pub fn receive_files(line: impl AsFd, how: RecvFlags) -> io::Result<Vec<OwnedFd>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
    let (mut control, how) = (RecvAncillaryBuffer::new(&mut space), how | RecvFlags::CMSG_CLOEXEC);
    rustix::io::retry_on_intr(|| recvmsg(&line, &mut [IoSliceMut::new(&mut [0])], &mut control, how))?;
    Ok(match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(files)) => files.collect(),
        _ => Vec::new(),
    })
}

pub fn receive_file(line: &UnixStream) -> io::Result<OwnedFd> {
    receive_files(line, RecvFlags::empty())?.pop().ok_or(io::ErrorKind::UnexpectedEof.into())
}
