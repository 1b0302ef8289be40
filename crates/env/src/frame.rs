//! Messages over a stream: each is its length (`u32`, little-endian), then its encoding.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_format::codec;
use shoal_format::limits::MAX_MESSAGE;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadHalf};
use tokio::sync::mpsc;

use crate::Stream;

pub struct FrameReader<R = ReadHalf<Stream>>(BufReader<R>);

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(stream: R) -> Self {
        Self(BufReader::new(stream))
    }

    pub async fn read_bytes(&mut self) -> io::Result<Vec<u8>> {
        let len = self.0.read_u32_le().await? as usize;
        if len > MAX_MESSAGE {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("a message of {len} bytes")));
        }
        // The buffer grows as bytes arrive, so announcing a long message costs us nothing.
        let mut bytes = Vec::with_capacity(len.min(64 << 10));
        if (&mut self.0).take(len as u64).read_to_end(&mut bytes).await? < len {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(bytes)
    }

    /// Not safe to cancel: the stream is useless afterwards.
    pub async fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        codec::decode(&self.read_bytes().await?, "message")
            .map_err(|e| io::Error::new(io::ErrorKind::InvalidData, e))
    }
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
    unsent: Arc<Mutex<Vec<u8>>>,
    bell: mpsc::Sender<()>,
}

impl Outbox {
    /// Does nothing once the connection has ended.
    pub fn send<T: Serialize>(&self, message: &T) {
        self.send_with_next(message);
        let _ = self.bell.try_send(());
    }

    /// It takes its place in the order now, but nothing is written, and nobody woken, for its sake.
    pub fn send_with_next<T: Serialize>(&self, message: &T) {
        if !self.bell.is_closed() {
            let unsent = &mut *self.unsent.lock();
            *unsent = frame_onto(message, std::mem::take(unsent));
        }
    }
}

/// A stream's two directions. The future does the writing, and ends on an error, or once every
/// [`Outbox`] is dropped and all is sent.
pub fn split(stream: Stream) -> (FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send) {
    const KEPT_BYTES: usize = 8 << 10;
    let (reader, mut writer) = tokio::io::split(stream);
    let (bell, mut rung) = mpsc::channel(1);
    let outbox = Outbox { unsent: Arc::default(), bell };
    let unsent = outbox.unsent.clone();
    let writing = async move {
        let mut bytes = Vec::new();
        while rung.recv().await.is_some() {
            std::mem::swap(&mut bytes, &mut unsent.lock());
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            bytes.clear();
            bytes.shrink_to(KEPT_BYTES);
        }
        Ok(())
    };
    (FrameReader::new(reader), outbox, writing)
}
