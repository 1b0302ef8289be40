//! What a store asks of an array, and the steps by which it becomes the holder.

use std::fmt;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_env::Env;

/// A reservation key. Each start of a store draws its own, and its top bits tell other stores how to treat it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub u64);

impl Key {
    /// "SH".
    const SIGNATURE: u64 = 0x5348 << 48;
    const BEATS: u64 = 1 << 47;
    const KEPT: u64 = 1 << 46;

    pub(super) fn alone(random: u64, is_kept: bool) -> Self {
        Self(Self::SIGNATURE | if is_kept { Self::KEPT } else { 0 } | (random % Self::KEPT))
    }

    pub(super) fn paired(random: u64) -> Self {
        Self(Self::alone(random, true).0 | Self::BEATS)
    }

    pub(super) fn is_a_stores(self) -> bool {
        self.0 >> 48 == Self::SIGNATURE >> 48
    }

    /// Whether its store beats, and answers only under a lease.
    pub(super) fn beats(self) -> bool {
        self.0 & Self::BEATS != 0
    }

    /// Whether the reservation must never be released, since a deposed store may yet wake up and write.
    pub(super) fn is_kept(self) -> bool {
        self.0 & Self::KEPT != 0
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One machine's way to a LUN. Its reservation lets everybody read, and only registered machines write. Every call may block.
pub trait Lun: Send + Sync {
    fn holder(&self) -> io::Result<Option<Key>>;

    /// Gives this machine that key, in place of any that it has. If it is the holder, it stays so.
    fn register(&self, key: Key) -> io::Result<()>;

    /// That releases the reservation too. It does nothing unless this machine has that key.
    fn unregister(&self, key: Key) -> io::Result<()>;

    /// It does nothing if there is a holder.
    fn reserve(&self, key: Key) -> io::Result<()>;

    /// Takes the registration of `victim`, and its reservation if it has that. Returns once none of its writes can still land.
    /// It does nothing unless both keys are registered.
    fn preempt_and_abort(&self, key: Key, victim: Key) -> io::Result<()>;

    /// The sector that is kept for beats, past any cache.
    fn read_beat(&self) -> io::Result<Vec<u8>>;

    fn write_beat(&self, sector: &[u8]) -> io::Result<()>;
}

/// The keys that this machine's stores have drawn.
pub trait Keyring: Send + Sync {
    /// Durably, as this process's.
    fn note(&self, key: Key) -> io::Result<()>;

    /// Whether it was noted here, by a process that has ended.
    fn has_exited(&self, key: Key) -> bool;

    fn forget(&self, key: Key);
}

pub async fn on<T: Send + 'static>(
    env: &Env,
    lun: &Arc<dyn Lun>,
    call: impl FnOnce(&dyn Lun) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let lun = lun.clone();
    env.blocking(move || call(&*lun)).await
}

/// A compare-and-swap of the holder: of any number that replace the same one, one wins.
pub struct Seizure {
    pub key: Key,
    pub holder: Option<Key>,
    /// That store can't be running, so it need not be on a machine that the array can tell from ours.
    pub is_gone: bool,
}

impl Seizure {
    /// Whether `key` is now the holder. If not, this machine isn't registered.
    pub async fn carry_out(self, env: &Env, lun: &Arc<dyn Lun>) -> io::Result<bool> {
        let Self { key, holder, is_gone } = self;
        on(env, lun, move |lun| lun.register(key)).await?;
        let is_ours = async || Ok::<_, io::Error>(on(env, lun, |lun| lun.holder()).await? == Some(key));
        match holder {
            None => on(env, lun, move |lun| lun.reserve(key)).await?,
            Some(holder) if !is_gone && is_ours().await? => {
                on(env, lun, move |lun| lun.register(holder)).await?;
                return Err(io::Error::other(
                    "the array can't tell this machine from the one that has reserved it, and so can't fence that. \
                     Give each its own initiator. If that store has exited, start this one once with --take-over",
                ));
            }
            Some(holder) => on(env, lun, move |lun| lun.preempt_and_abort(key, holder)).await?,
        }
        let has_won = is_ours().await?;
        if !has_won {
            on(env, lun, move |lun| lun.unregister(key)).await?;
        }
        Ok(has_won)
    }
}
