//! The time for which one store of a pair is the holder: its beats, and the lease that they renew.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use shoal_env::{Env, Instant, Lane, Mark, Signal};
use shoal_format::reservation::Progress;

use super::beat::{Beat, Standing};
use super::lun::on;
use super::{INTERVAL, Key, LEASE, Lun};
use crate::gate::Gate;

/// Cheap to clone. It beats until it [resigns](Self::resign) or is deposed.
#[derive(Clone)]
pub struct Tenure(Arc<Inner>);

struct Inner {
    env: Env,
    proof: Option<Progress>,
    gate: OnceLock<Weak<Gate>>,
    heard: AtomicU64,
    /// When the lease runs out. `None` once it is given up.
    lease: Mutex<Option<Instant>>,
    /// Why the beats have ended.
    end: OnceLock<io::Error>,
    changed: Signal,
}

impl Tenure {
    pub(super) fn begin(env: &Env, lun: &Arc<dyn Lun>, key: Key, proof: Option<Progress>) -> Self {
        let (gate, heard, end, changed) = Default::default();
        let lease = Mutex::new(Some(env.now()));
        let inner = Arc::new(Inner { env: env.clone(), proof, gate, heard, lease, end, changed });
        let (beating, lun) = (inner.clone(), lun.clone());
        env.detach(Lane::Prompt, async move {
            let why = beating.beat(&lun, key).await;
            *beating.lease.lock() = None;
            beating.end.get_or_init(|| why);
            beating.changed.raise();
        });
        Self(inner)
    }

    /// See [`Watch::proof`](super::Watch::proof).
    pub(crate) fn proof(&self) -> Option<Progress> {
        self.0.proof
    }

    pub(crate) fn report_on(&self, gate: &Arc<Gate>) {
        self.0.gate.get_or_init(|| Arc::downgrade(gate));
    }

    /// A client on another machine has got through.
    pub(crate) fn hear(&self) {
        self.0.heard.fetch_add(1, SeqCst);
    }

    /// If so, no successor has answered anybody yet. So what was worked out before this call may be sent, however much later.
    pub(crate) fn has_lease(&self) -> bool {
        self.0.lease.lock().is_some_and(|end| self.0.env.now() < end)
    }

    pub(crate) async fn until_leased(self) {
        if !self.has_lease() {
            self.0.env.mark(Mark::StoreLeaseLapsed);
            self.0.changed.when(|| self.has_lease()).await;
        }
    }

    /// Waits for a beat that begins after this call.
    pub(crate) async fn until_next_beat(&self) {
        let later = self.0.env.now() + LEASE;
        self.0.changed.when(|| self.0.lease.lock().is_some_and(|end| end > later)).await;
    }

    pub(crate) async fn until_ended(&self) -> io::Error {
        let why = self.0.changed.until(|| self.0.end.get()).await;
        io::Error::new(why.kind(), why.to_string())
    }

    /// The store answers no more, and a standby takes over at once. The reservation stays, until that preempts it.
    pub async fn resign(&self) {
        *self.0.lease.lock() = None;
        self.0.changed.raise();
        let _ = self.0.env.timeout(LEASE, self.until_ended()).await;
    }
}

impl Inner {
    async fn beat(&self, lun: &Arc<dyn Lun>, key: Key) -> io::Error {
        let is_resigning = || self.lease.lock().is_none();
        for count in 0.. {
            let (began, has_resigned) = (self.env.now(), is_resigning());
            let gate = self.gate.get().and_then(Weak::upgrade);
            let disk = gate.map_or(Standing::Closed, |gate| gate.standing());
            let sector = Beat { key, count, heard: self.heard.load(SeqCst), disk, has_resigned }.encode();
            // A write also succeeds once somebody has cleared the reservation.
            match on(&self.env, lun, move |lun| lun.write_beat(&sector).and_then(|()| lun.holder())).await {
                Err(error) => return error,
                Ok(holder) if holder != Some(key) => {
                    return io::Error::new(
                        io::ErrorKind::ResourceBusy,
                        "it has lost its reservation of the device",
                    );
                }
                Ok(_) if has_resigned => break,
                Ok(_) => self.lease.lock().iter_mut().for_each(|end| *end = began + LEASE),
            }
            self.changed.raise();
            let _ = self.env.timeout(INTERVAL, self.changed.when(is_resigning)).await;
        }
        io::Error::other("it has resigned")
    }
}
