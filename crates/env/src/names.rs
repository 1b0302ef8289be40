//! Looks up host names, so that a slow name server costs time and no more.
//!
//! With one name server down, each lookup takes five seconds, which is longer than an attempt to connect may.
//! So a lookup outlasts whoever asked for it, and an answer that came slowly serves the next attempts.
//! One that came quickly is never used again, so a name that moves is followed at once.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::pool::Pool;
use crate::{Instant, RealHost};

/// An answer that took longer than this is kept,
const SLOW: Duration = Duration::from_millis(200);
/// for this long.
const KEPT: Duration = Duration::from_secs(20);

type Answer = Result<Vec<SocketAddr>, Arc<io::Error>>;

struct Lookup {
    answer: Shared<BoxFuture<'static, Answer>>,
    /// Set once it has ended.
    good_until: Arc<OnceLock<Instant>>,
}

#[derive(Default)]
pub struct Names(Mutex<HashMap<String, Lookup>>);

impl Names {
    /// Whether a lookup is under way, or one was slow of late.
    pub fn are_slow(&self) -> bool {
        let now = RealHost::now();
        self.0.lock().values().any(|lookup| lookup.is_good(now))
    }

    /// The addresses of `HOST:PORT`.
    pub async fn look_up(&self, pool: &Pool, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let answer = {
            let (mut lookups, now) = (self.0.lock(), RealHost::now());
            lookups.retain(|_, lookup| lookup.is_good(now));
            lookups.entry(name.into()).or_insert_with(|| Lookup::start(pool, name.into())).answer.clone()
        };
        answer.await.map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }
}

impl Lookup {
    fn is_good(&self, now: Instant) -> bool {
        self.good_until.get().is_none_or(|end| now < *end)
    }

    fn start(pool: &Pool, name: String) -> Self {
        let good_until = Arc::new(OnceLock::new());
        let (ending, (tell, looking)) = (good_until.clone(), oneshot::channel());
        pool.spawn(Box::new(move || {
            let began = RealHost::now();
            let answer = name.to_socket_addrs().map(Vec::from_iter);
            let now = RealHost::now();
            let _ = ending.set(if answer.is_ok() && now - began > SLOW { now + KEPT } else { began });
            let _ = tell.send(answer);
        }));
        let answer =
            async { looking.await.unwrap_or_else(|error| Err(io::Error::other(error))).map_err(Arc::new) };
        Self { answer: answer.boxed().shared(), good_until }
    }
}
