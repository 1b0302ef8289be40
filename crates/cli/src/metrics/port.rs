//! As much HTTP as a scrape needs, on a port where nobody proves who they are.
//!
//! Connections are taken at a fixed pace, and each gets one answer within a fixed time. Those two bound
//! all that a stranger can cost the process: 20 pages a second, and 100 sockets. The pace leaves a flood
//! waiting in the kernel, so its queue is kept short too. A flood can keep Prometheus waiting, but no member.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use shoal_env::{Env, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tracing::{debug, info, warn};

const PACE: Duration = Duration::from_millis(50);
const TIME: Duration = Duration::from_secs(5);
/// A request must come in so many reads of so many bytes, so one that trickles in is cut off early.
const READS: usize = 8;
const READ_BYTES: usize = 1024;
/// Connections that wait to be taken. A full queue drains in about the time of one scrape.
const QUEUE: u16 = 128;

/// A port that is taken is tried again, for ever. It is no reason to keep a volume from being mounted.
pub async fn serve(env: Env, address: String, render: impl Fn() -> String + Sync) {
    let mut warned = false;
    let mut listener = loop {
        match env.listen(&address).await {
            Ok(listener) => break listener,
            Err(error) if !std::mem::replace(&mut warned, true) => {
                warn!("can't serve metrics at {address}: {error}; trying on")
            }
            Err(_) => env.sleep(TIME).await,
        }
    };
    listener.ration(QUEUE, (READS * READ_BYTES) as u16);
    info!("metrics are at http://{}/metrics", listener.address());
    let (env, render) = (&env, &render);
    let accepted = futures::stream::unfold(listener, async |mut listener| {
        env.sleep(PACE).await;
        Some((listener.accept().await, listener))
    });
    let answered = accepted.for_each_concurrent(None, |stream| async move {
        if let Ok(Err(error)) = env.timeout(TIME, async { answer(stream?, render).await }).await {
            debug!("a scrape failed: {error}");
        }
    });
    answered.await
}

async fn answer(mut stream: Stream, render: impl Fn() -> String) -> io::Result<()> {
    let request = read_request(&mut stream).await?;
    let mut words = request.split(|byte| b" ?".contains(byte));
    let (status, kind, body) = match (words.next(), words.next()) {
        (Some(b"GET"), Some(b"/metrics")) => {
            ("200 OK", "application/openmetrics-text; version=1.0.0", render())
        }
        _ => ("404 Not Found", "text/plain", "There is only GET /metrics.\n".to_owned()),
    };
    let head = format!("Content-Type: {kind}; charset=utf-8\r\nContent-Length: {}", body.len());
    stream
        .write_all(format!("HTTP/1.1 {status}\r\n{head}\r\nConnection: close\r\n\r\n{body}").as_bytes())
        .await
}

/// To its end, since closing a socket with unread bytes would reset it, and lose the answer.
async fn read_request(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let (mut request, mut piece) = (Vec::new(), [0; READ_BYTES]);
    for _ in 0..READS {
        let len = stream.read(&mut piece).await?;
        request.extend(&piece[..len]);
        if request.ends_with(b"\r\n\r\n") {
            return Ok(request);
        }
    }
    Err(io::Error::other("the request has no end"))
}
