//! Which machine's store serves a LUN that several can reach. `docs/standby-stores.md` is for operators.
//!
//! The *holder* is the store that has the LUN's persistent reservation. One that is alone just [reserves](reserve) it. One of a
//! pair [stands by](stand_by) until it may take over, and then has a [`Tenure`]: it writes a *beat* to the LUN ten times a
//! second, and each beat renews its lease.
//!
//! Invariants:
//!
//! 1. **Only the holder writes.** A store registers just before it reserves or preempts, and writes nothing until the array says
//!    that it is the holder. It preempts with abort, so no write of its predecessor lands afterwards. A store that has held the LUN
//!    never registers again, and nobody releases a LUN that a deposed store might still write to.
//! 2. **Only one store answers.** The holder of a pair answers only under its lease, which counts from before a beat that the
//!    array took. Its successor answers only once the lease of the last such beat has run out, or was given up.
//! 3. **A timeout decides only when to take over.** If it is wrong, the first two still hold. A holder that doesn't beat has no
//!    lease, so it is preempted only if it is known to have exited, or on the operator's word.
//! 4. **A pair keeps nothing in a machine's cache.** It uses direct I/O, so it never reads what the other has since replaced.
//! 5. **Only proof replaces a witness.** A first disk opens without its last store's witness only if the successor has watched that
//!    store to its end with no gap, and finds the disk as far on as the last beat said. `succession` has the rest.

mod beat;
mod door;
mod fence_test;
mod lun;
mod scsi;
mod succession;
mod tenure;
mod watch;

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use shoal_env::Env;
use shoal_format::witness::WitnessId;

use self::beat::Beat;
pub use self::door::Door;
pub use self::fence_test::{FenceReport, test_fence};
pub use self::lun::{Key, Keyring, Lun};
use self::lun::{Seizure, on};
pub use self::scsi::Scsi;
pub use self::tenure::Tenure;
use self::watch::Watch;

/// The pause between two beats, and between two looks at them.
const INTERVAL: Duration = Duration::from_millis(100);
/// A holder may answer for this long from the start of a beat.
const LEASE: Duration = Duration::from_millis(800);
/// What its successor waits for, since their clocks may run at different rates.
const LEASE_AND_MARGIN: Duration = Duration::from_millis(900);

/// The hold of a store that has no standby. It costs nothing while it lasts.
pub struct Reservation {
    lun: Arc<dyn Lun>,
    keyring: Arc<dyn Keyring>,
    key: Key,
}

impl Reservation {
    /// For a store that has stopped writing. Another machine's store may then start, unless one was ever deposed.
    pub fn release(self) -> io::Result<()> {
        if !self.key.is_kept() {
            self.lun.unregister(self.key)?;
            self.keyring.forget(self.key);
        }
        Ok(())
    }
}

/// Fails with [`ErrorKind::ResourceBusy`] if another store may be serving, unless the operator says that its machine `is_off`.
pub async fn reserve(
    env: &Env,
    lun: &Arc<dyn Lun>,
    keyring: &Arc<dyn Keyring>,
    is_off: bool,
) -> io::Result<Reservation> {
    let busy = || {
        let why = "a store on another machine has reserved it. Stop that store, or give both --standby. \
                   If that machine is off: --take-over";
        io::Error::new(ErrorKind::ResourceBusy, why)
    };
    let holder = store_that_holds(env, lun).await?;
    let rival = holder.filter(|holder| !keyring.has_exited(*holder));
    if rival.is_some() && !is_off {
        return Err(busy());
    }
    let key = Key::alone(env.random(), rival.is_some() || holder.is_some_and(Key::is_kept));
    if let Err(error) = keyring.note(key) {
        tracing::warn!("{error}; if this store crashes, it will need --take-over");
    }
    if !(Seizure { key, holder, is_gone: true }).carry_out(env, lun).await? {
        keyring.forget(key);
        return Err(busy());
    }
    holder.filter(|_| rival.is_none()).inspect(|former| keyring.forget(*former));
    // One of a pair may have been deposed only a moment ago, even by a store that has since exited.
    if holder.is_some_and(Key::is_kept) {
        env.sleep(LEASE_AND_MARGIN).await;
    }
    Ok(Reservation { lun: lun.clone(), keyring: keyring.clone(), key })
}

/// Returns once this store is the holder, and nobody else answers. `witness` is its own.
pub async fn stand_by(
    env: &Env,
    lun: &Arc<dyn Lun>,
    keyring: &Arc<dyn Keyring>,
    witness: WitnessId,
    door: &Door,
) -> io::Result<Tenure> {
    let key = Key::paired(env.random());
    keyring.note(key)?;
    let (mut watch, mut has_complained) = (Watch::new(witness, env.now()), false);
    loop {
        let began = env.now();
        match look(env, lun).await {
            Ok((holder, beat)) => {
                let is_gone = holder.is_some_and(|holder| keyring.has_exited(holder));
                if holder.is_some_and(|holder| !holder.beats()) && !is_gone {
                    keyring.forget(key);
                    let why = "a store that has no --standby has reserved it; restart that store with --standby. \
                               If its machine is off, start this one once with --take-over instead";
                    return Err(io::Error::new(ErrorKind::ResourceBusy, why));
                }
                has_complained = false;
                watch.see(began..env.now(), holder, beat, door.knocks());
                if let Some(reason) = watch.reason_to_take_over() {
                    tracing::info!("taking the device: {reason}");
                    let has_won = tokio::select! {
                        biased;
                        has_won = Seizure { key, holder, is_gone }.carry_out(env, lun) => has_won?,
                        never = keep_looking(env, lun, &mut watch) => never,
                    };
                    if has_won {
                        holder.filter(|_| is_gone).inspect(|former| keyring.forget(*former));
                        return succeed(env, lun, key, watch).await;
                    }
                    tracing::info!("another store was quicker");
                    watch = Watch::new(witness, env.now());
                } else if watch.is_holder_alive() {
                    door.set_ready();
                }
            }
            Err(error) if error.kind() == ErrorKind::ResourceBusy => return Err(error),
            Err(error) if !std::mem::replace(&mut has_complained, true) => {
                tracing::warn!("can't take over, since the device doesn't answer: {error}");
            }
            Err(_) => {}
        }
        env.sleep(INTERVAL).await;
    }
}

/// For a store that has just become the holder.
async fn succeed(env: &Env, lun: &Arc<dyn Lun>, key: Key, mut watch: Watch) -> io::Result<Tenure> {
    // The predecessor may have beaten once more since our last look. It can't any more.
    look_again(env, lun, &mut watch).await?;
    env.sleep_until(watch.end_of_lease()).await;
    // Not sooner: our own successor goes by our beats, and knows nothing of the lease before ours.
    Ok(Tenure::begin(env, lun, key, watch.proof()))
}

/// A preempt waits for the slowest write in flight, and that must leave no gap in the watch.
async fn keep_looking(env: &Env, lun: &Arc<dyn Lun>, watch: &mut Watch) -> ! {
    loop {
        env.sleep(INTERVAL).await;
        let _ = look_again(env, lun, watch).await;
    }
}

/// At the beats of the holder that is being replaced.
async fn look_again(env: &Env, lun: &Arc<dyn Lun>, watch: &mut Watch) -> io::Result<()> {
    let began = env.now();
    let beat = Beat::decode(&on(env, lun, |lun| lun.read_beat()).await?);
    watch.see(began..env.now(), watch.holder(), beat, 0);
    Ok(())
}

async fn look(env: &Env, lun: &Arc<dyn Lun>) -> io::Result<(Option<Key>, Option<Beat>)> {
    Ok((store_that_holds(env, lun).await?, Beat::decode(&on(env, lun, |lun| lun.read_beat()).await?)))
}

async fn store_that_holds(env: &Env, lun: &Arc<dyn Lun>) -> io::Result<Option<Key>> {
    match on(env, lun, |lun| lun.holder()).await? {
        Some(key) if !key.is_a_stores() => {
            let why = format!("another program has reserved it, with the key 0x{key}; have that release it");
            Err(io::Error::new(ErrorKind::ResourceBusy, why))
        }
        holder => Ok(holder),
    }
}
