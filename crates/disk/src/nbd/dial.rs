//! Connects to a store, and takes it through NBD's handshake.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use shoal_env::{Side, Stream};
use shoal_format::codec;
use shoal_format::nbd::{self, option, reply};
use shoal_format::release::speaking;
use shoal_format::reservation::{Hello, Unwelcome, Welcome};
use shoal_format::witness::advice_for;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::pair::{Duty, Lookout};
use super::{Route, Store};
use crate::{Access, Error, Result};

/// The kernel of a machine that is up answers at once. This allows for two lost packets.
pub const CONNECT_TIME: Duration = Duration::from_secs(4);
/// The store itself may have a thousand handshakes to do, on a machine that is overloaded.
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(15);
/// More than a store gives just as it stops or goes on.
const MANY_ANSWERS: usize = 8;
/// The pause between attempts doubles from the first to the second. A store that is back is in use
/// again well within a leader's timeout.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(400)];

pub struct Dialler {
    pub store: Arc<Store>,
    hello: Hello,
    /// Which of a pair the latest connection is to.
    reached: usize,
}

impl Dialler {
    pub fn new(store: &Arc<Store>, access: Access) -> Self {
        let (link, is_witness) = (store.env.random(), store.is_witness);
        Self {
            store: store.clone(),
            hello: Hello { access, link, attempt: 0, seen: None, written: None, is_witness },
            reached: 0,
        }
    }

    /// For the latest connection, if the disk has two addresses.
    pub fn lookout(&self) -> Option<Lookout> {
        if let Route::Pair(pair) = &self.store.route { Some(Lookout::new(pair, self.reached)) } else { None }
    }

    pub async fn dial_once(&mut self) -> Result<(Stream, Welcome)> {
        self.attempt().await.unwrap_or_else(|error| {
            let disk = self.store.name.clone();
            Err(match error.kind() {
                ErrorKind::PermissionDenied => {
                    Error::Volume(format!("can't use the store at {disk}: {error}"))
                }
                _ => Error::Unreachable { disk, why: error.to_string() },
            })
        })
    }

    /// Gives up only if the store itself refuses us. Whoever else has its port may go away again.
    pub async fn dial(&mut self) -> Result<(Stream, Welcome)> {
        self.dial_and_watch(|| ()).await
    }

    /// The same. It calls `on_clog` if a handshake takes all its time while the store keeps answering our other links.
    pub async fn dial_and_watch(&mut self, mut on_clog: impl FnMut()) -> Result<(Stream, Welcome)> {
        let (mut pause, mut reported) = (PAUSES[0], None);
        loop {
            let (began, answers) = (self.store.env.now(), self.store.clogs.answers());
            let attempt = self.attempt().await;
            let is_late = attempt.is_err() && self.store.env.now() - began >= HANDSHAKE_TIME;
            if is_late && self.store.clogs.answers() - answers >= MANY_ANSWERS {
                on_clog();
            }
            match attempt {
                Ok(verdict) => return verdict,
                Err(error) if reported.replace(error.kind()) != Some(error.kind()) => {
                    tracing::warn!("waiting for the store at {}: {error}", self.store.name);
                }
                Err(_) => {}
            }
            let share = 0.5 + (self.store.env.random() % 512) as f64 / 1024.0;
            self.store.env.sleep(pause.mul_f64(share)).await;
            pause = PAUSES[1].min(pause * 2);
        }
    }

    async fn attempt(&mut self) -> io::Result<Result<(Stream, Welcome)>> {
        self.hello.attempt += 1;
        if !self.store.is_witness {
            self.hello.seen = *self.store.seen.lock();
            self.hello.written = *self.store.written.lock();
        }
        let stream = self.connect().await?;
        let env = &self.store.env;
        // Searches read as observers.
        if self.hello.access == Access::Observer {
            shoal_env::Delivery::of(&stream).retransmit_soon();
        }
        let (stream, verdict) = env.timeout(HANDSHAKE_TIME, self.handshake(stream)).await??;
        Ok(match verdict {
            Ok(welcome) => {
                self.store.saw(welcome.progress);
                self.store.release.lock().clone_from(&welcome.release);
                *self.store.key.lock() = shoal_env::peer_key(&stream);
                Ok((stream, welcome))
            }
            Err(Unwelcome::Fenced) => Err(Error::Fenced),
            Err(why @ (Unwelcome::Closed | Unwelcome::UnclaimedCopy | Unwelcome::AwaitsRevocations)) => {
                return Err(io::Error::new(ErrorKind::ResourceBusy, why));
            }
            // Only a witness is told whether the disk is a copy's, for which the advice differs.
            Err(why @ Unwelcome::RolledBack) if !self.store.is_witness => {
                let mut witness = Self::new(&self.store.afresh(true), Access::Observer);
                let asking = async {
                    let stream = witness.connect().await?;
                    witness.handshake(stream).await
                };
                let welcome = env.timeout(HANDSHAKE_TIME, asking).await??.1.map_err(io::Error::other)?;
                Err(self.store.failed(advice_for(welcome.copy.as_ref(), why.to_string())))
            }
            Err(why) => {
                env.revocations().add(env.own_key().filter(|_| why == Unwelcome::Revoked));
                Err(self.store.failed(why))
            }
        })
    }

    /// A pair's store has greeted by then.
    async fn connect(&mut self) -> io::Result<Stream> {
        let Store { env, name, route, .. } = &*self.store;
        match route {
            Route::Single(connect) => {
                // The resolver has limits of its own. If it fails, connecting says so.
                let _ = env.look_up(name).await;
                env.timeout(CONNECT_TIME, connect()).await?
            }
            Route::Pair(pair) => {
                let (stream, which) = pair.reach().await?;
                self.reached = which;
                Ok(stream)
            }
        }
    }

    async fn handshake(&self, mut stream: Stream) -> io::Result<(Stream, Result<Welcome, Unwelcome>)> {
        let denied = |why| io::Error::new(ErrorKind::PermissionDenied, why);
        if matches!(self.store.route, Route::Single(_)) && Duty::read(&mut stream).await? != Duty::Serving {
            return Err(io::Error::other(
                "it is a standby; name both stores of the pair, as HOST:PORT+HOST:PORT",
            ));
        }
        stream.write_u32(nbd::FIXED_NEWSTYLE).await?;
        if self.store.env.has_keys() {
            if negotiate(&mut stream, option::STARTTLS, &[]).await?.0 != reply::ACK {
                return Err(denied(
                    "it runs without TLS, but we have keys; use them on both ends or on neither",
                ));
            }
            stream = self.store.env.secure(stream, Side::Client).await?;
        }
        for protocol in self.store.env.release().protocols().rev() {
            let hello = speaking(protocol, || codec::encode(&self.hello));
            match negotiate(&mut stream, option::hello_in(protocol), &hello).await? {
                (reply::ACK, data) => {
                    let verdict = speaking(protocol, || codec::decode(&data, "welcome"));
                    return Ok((stream, verdict.map_err(io::Error::other)?));
                }
                (reply::TLS_REQUIRED, _) => return Err(denied("it requires TLS; give the cluster's keys")),
                _ => {}
            }
        }
        Err(denied(
            "it speaks NBD, but not this version of Shoal's protocol; run the same release everywhere, or neighbouring ones",
        ))
    }
}

/// Sends an option, and returns the kind of reply and its data.
async fn negotiate(stream: &mut Stream, option: u32, data: &[u8]) -> io::Result<(u32, Vec<u8>)> {
    stream.write_all(&nbd::encode_option(option, data)).await?;
    stream.flush().await?;
    let mut header = [0; nbd::OPTION_REPLY_BYTES];
    stream.read_exact(&mut header).await?;
    let (kind, len) = nbd::decode_option_reply(&header).map_err(io::Error::other)?;
    let mut data = vec![0; len];
    stream.read_exact(&mut data).await?;
    Ok((kind, data))
}
