//! A real process whose clock and connections are in a *conductor's* hands, so that `shoal bench costs` can stop time
//! and pass messages on one hop at a time. `docs/internals/costs.md` says why.
//!
//! A clock that stands still would let a lease last for ever, so only a build with assertions, as tests use, has this.
//! Only [`Host::now`](crate::Host::now) and the sleeps that go by it are affected.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Instant, frame_onto, write_frame};

pub const IS_BUILT: bool = cfg!(debug_assertions);
/// Holds the conductor's address.
const VARIABLE: &str = "SHOAL_TEST_CONDUCTOR";

static CONDUCTOR: OnceLock<Option<Conductor>> = OnceLock::new();

/// The first message on each connection to the conductor.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub process: u32,
    /// Where the rest is to be passed on to. With none, the conductor sends the time whenever that changes: nanoseconds,
    /// as a little-endian `u64`.
    pub to: Option<SocketAddr>,
}

pub(crate) struct Conductor {
    address: SocketAddr,
    now: AtomicU64,
    sleepers: Mutex<BTreeMap<Instant, Vec<oneshot::Sender<()>>>>,
}

/// Puts all processes that this one starts from now on, but not this one, under the conductor at `address`.
///
/// # Safety
///
/// No other thread may be reading the environment.
pub unsafe fn conduct_children(address: SocketAddr) {
    assert!(CONDUCTOR.set(None).is_ok(), "this comes before any host is started");
    // SAFETY: the caller has seen to that.
    unsafe { std::env::set_var(VARIABLE, address.to_string()) };
}

impl Conductor {
    /// This process's, once [`Conductor::join`] has found one.
    #[inline]
    pub fn get() -> Option<&'static Self> {
        if IS_BUILT { CONDUCTOR.get()?.as_ref() } else { None }
    }

    /// Does nothing unless the environment names a conductor, or if it has been called before.
    pub fn join() -> io::Result<()> {
        let Some(address) = std::env::var(VARIABLE).ok().filter(|_| IS_BUILT && CONDUCTOR.get().is_none())
        else {
            return Ok(());
        };
        let address = address.parse().map_err(io::Error::other)?;
        let mut clock = TcpStream::connect(address)?;
        clock.write_all(&frame_onto(&Request { process: std::process::id(), to: None }, Vec::new()))?;
        let mut hear_time = move || {
            let mut nanos = [0; 8];
            clock.read_exact(&mut nanos).map(|()| u64::from_le_bytes(nanos))
        };
        if CONDUCTOR.set(Some(Self { address, now: hear_time()?.into(), sleepers: Mutex::default() })).is_ok()
        {
            std::thread::Builder::new().name("conducted".into()).spawn(move || {
                while let Ok(nanos) = hear_time() {
                    Self::get().expect("it was set").advance(nanos);
                }
                // Time would never move again.
                std::process::exit(1)
            })?;
        }
        Ok(())
    }

    pub fn now(&self) -> Instant {
        Instant::from_nanos(self.now.load(SeqCst))
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let ((wake, woken), mut sleepers) = (oneshot::channel(), self.sleepers.lock());
        if deadline > self.now() {
            sleepers.entry(deadline).or_default().push(wake);
        }
        woken.map(drop).boxed()
    }

    /// Dropping its sender wakes a sleeper.
    fn advance(&self, nanos: u64) {
        self.now.store(nanos, SeqCst);
        let due = Vec::from_iter(self.sleepers.lock().extract_if(..=self.now(), |_, _| true));
        drop(due);
    }

    pub async fn connect(&self, to: Option<SocketAddr>) -> io::Result<tokio::net::TcpStream> {
        let to = to.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let mut socket = tokio::net::TcpStream::connect(self.address).await?;
        write_frame(&mut socket, &Request { process: std::process::id(), to: Some(to) }).await?;
        Ok(socket)
    }
}
