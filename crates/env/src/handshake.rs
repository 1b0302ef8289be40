//! The start of every connection with a server, in which its ends agree on a protocol.
//!
//! The client sends its [`Release`] and the server an [`Invitation`], neither waiting for the other. The server's
//! [`Agreement`] follows, so it costs no round trip of its own.

use std::io;

use shoal_format::codec;
use shoal_format::limits::PROTOCOL_VERSION;
use shoal_format::release::{Agreement, Release};
use shoal_format::wire::Invitation;
use tokio::io::AsyncReadExt;

use crate::frame::split_speaking;
use crate::{Env, FrameReader, Outbox, Stream, write_frame};

/// More than any of these messages takes. Only the hello of a release from before them can be longer.
const LONGEST: u32 = 512;

/// Inside the error that a client gets from a server with which it has no protocol in common.
#[derive(Debug, thiserror::Error)]
#[error(
    "it speaks protocol {server} and we speak {PROTOCOL_VERSION}; run the same release everywhere, or neighbouring ones"
)]
pub struct WrongVersion {
    pub server: u32,
}

impl WrongVersion {
    pub fn inside(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

/// Gives what [`split`](crate::split) does, once the server is ready for a hello.
pub async fn as_client(
    env: &Env,
    mut stream: Stream,
) -> io::Result<(FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send + use<>)> {
    let ours = env.release();
    write_frame(&mut stream, &ours).await?;
    let Invitation =
        codec::decode(&read_front(&mut stream).await?, "invitation").map_err(io::Error::other)?;
    match codec::decode(&read_front(&mut stream).await?, "agreement").map_err(io::Error::other)? {
        Agreement::Protocol(protocol) if ours.protocols().contains(&protocol) => {
            Ok(split_speaking(stream, protocol))
        }
        Agreement::Protocol(server) | Agreement::WrongVersion { server } => {
            Err(io::Error::other(WrongVersion { server }))
        }
    }
}

/// The same for the other end, with the client's release.
pub async fn as_server(
    env: &Env,
    stream: Stream,
) -> io::Result<(Release, (FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send + use<>))> {
    agree(env, stream, true).await
}

/// Likewise, but it only hangs up on a client of another protocol. An old mount that was told would give up, and lose its work.
pub async fn as_standby(
    env: &Env,
    stream: Stream,
) -> io::Result<(Release, (FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send + use<>))> {
    agree(env, stream, false).await
}

async fn agree(
    env: &Env,
    mut stream: Stream,
    says_why: bool,
) -> io::Result<(Release, (FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send + use<>))> {
    write_frame(&mut stream, &Invitation).await?;
    let said = read_front(&mut stream).await?;
    let theirs = codec::decode_front(&said, "release").map_or(Release::default(), |(release, _)| release);
    let Some(protocol) = env.release().common_protocol(&theirs) else {
        if says_why {
            write_frame(&mut stream, &Agreement::WrongVersion { server: PROTOCOL_VERSION }).await?;
        }
        return Err(io::Error::other("the client speaks none of our protocols"));
    };
    write_frame(&mut stream, &Agreement::Protocol(protocol)).await?;
    Ok((theirs, split_speaking(stream, protocol)))
}

/// The start of a message. With no buffer, so that nothing after the message is taken from the stream.
async fn read_front(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; stream.read_u32_le().await?.min(LONGEST) as usize];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}
