//! How a store comes to have its disk for itself: at once, or as a standby that takes over.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use shoal_cluster::{Original, state_dir};
use shoal_env::Env;
use shoal_store::takeover::{self, Door, Lun, Reservation, Scsi, Tenure};
use shoal_store::{BlockDevice, Drive, Files, Forgetful, Medium};

use super::Store;

/// How often a standby tries the lock on a directory.
const LOCK_PAUSE: Duration = Duration::from_millis(20);

pub struct Taken {
    pub medium: Arc<dyn Medium>,
    pub hold: Hold,
    /// It may be half a copy.
    pub is_end_in_doubt: bool,
}

/// What keeps other machines' stores away.
pub enum Hold {
    /// A directory, or a device without reservations.
    None,
    Alone(Reservation),
    Paired(Tenure),
}

impl Hold {
    pub fn tenure(&self) -> Option<Tenure> {
        if let Self::Paired(tenure) = self { Some(tenure.clone()) } else { None }
    }

    /// `store` is the one that has served the disk, if any has.
    pub async fn give_up(self, store: Option<&shoal_store::Store>) {
        match self {
            Self::None => {}
            Self::Paired(tenure) => tenure.resign().await,
            Self::Alone(reservation) => {
                if let Some(store) = store {
                    store.halt().await;
                }
                if let Err(error) = reservation.release() {
                    tracing::warn!("can't release the device: {error}");
                }
            }
        }
    }
}

impl Store {
    /// With `--standby`, it keeps `door` ready while it could take over.
    pub(super) async fn take_disk(&self, env: &Env, door: &Door) -> Result<Taken> {
        if !BlockDevice::is_at(&self.disk) {
            if self.take_over {
                bail!("--take-over is for a LUN, and {} is no block device", self.disk.display());
            }
            let files =
                self.or_make(self.open_directory(env, door).await, |size| Files::create(&self.disk, size))?;
            return Ok(Taken { medium: self.shared(env, files), hold: Hold::None, is_end_in_doubt: false });
        }
        let drive = Drive::claim(&self.disk, self.standby)?;
        // Nothing is reserved that is somebody else's, or that we would make no disk on.
        if let Err(error) = BlockDevice::look_for_disk(&drive) {
            self.or_make(Err(error), |_| BlockDevice::refuse_used(&drive))?;
        }
        let hold = self
            .hold(env, &drive, door)
            .await
            .with_context(|| format!("can't serve {}", self.disk.display()))?;
        let opened = self.or_make(BlockDevice::open_on(&drive), |size| BlockDevice::create_on(&drive, size));
        match opened.and_then(|device| Ok((Original::is_end_in_doubt(&device, &self.disk)?, device))) {
            Ok((is_end_in_doubt, device)) => {
                Ok(Taken { medium: self.shared(env, device), hold, is_end_in_doubt })
            }
            Err(error) => {
                hold.give_up(None).await;
                Err(error)
            }
        }
    }

    /// Its lock is free only once the process that had it has exited, and all its writes have returned.
    async fn open_directory(&self, env: &Env, door: &Door) -> io::Result<Files> {
        loop {
            match Files::open(&self.disk) {
                Err(error) if self.standby && error.kind() == ErrorKind::ResourceBusy => door.set_ready(),
                opened => return opened,
            }
            env.sleep(LOCK_PAUSE).await;
        }
    }

    async fn hold(&self, env: &Env, drive: &Drive, door: &Door) -> Result<Hold> {
        let unreserved = |why: io::Error| {
            tracing::warn!(
                "can't reserve {}, so nothing keeps another machine's store off it: {why}",
                self.disk.display()
            );
            Hold::None
        };
        let lun: Arc<dyn Lun> = match Scsi::on(drive) {
            Ok(scsi) => Arc::new(scsi),
            Err(why) if self.standby => bail!("a standby must be able to fence the other machine, but {why}"),
            Err(why) if why.kind() == ErrorKind::Unsupported => {
                tracing::info!("not reserving {}: {why}", self.disk.display());
                return Ok(Hold::None);
            }
            Err(why) => return Ok(unreserved(why)),
        };
        let keyring = state_dir::keyring(self.state_dir.clone());
        Ok(if self.standby {
            let witness = state_dir::stores_witness_id(self.state_dir.clone())?;
            Hold::Paired(takeover::stand_by(env, &lun, &keyring, witness, door).await?)
        } else {
            match takeover::reserve(env, &lun, &keyring, self.take_over).await {
                // Some arrays tell of reservations, but take none that outlasts a loss of power.
                Err(why) if why.kind() != ErrorKind::ResourceBusy && matches!(lun.holder(), Ok(None)) => {
                    unreserved(why)
                }
                reserved => Hold::Alone(reserved?),
            }
        })
    }

    fn shared(&self, env: &Env, medium: impl Medium + 'static) -> Arc<dyn Medium> {
        if self.power_loss { Arc::new(Forgetful::new(medium, env.random())) } else { Arc::new(medium) }
    }

    /// With `--size`, makes a disk if there is none.
    fn or_make<M>(&self, opened: io::Result<M>, make: impl FnOnce(u64) -> io::Result<M>) -> Result<M> {
        match (opened, self.size) {
            (Err(error), Some(size)) if error.kind() == ErrorKind::NotFound => Ok(make(size.0)?),
            (Err(error), None) if error.kind() == ErrorKind::NotFound => {
                bail!(
                    "there is no disk in {}; put it back, or give --size to make a new one",
                    self.disk.display()
                )
            }
            (opened, _) => Ok(opened?),
        }
    }
}

/// `shoal store --test-fence`.
pub async fn test_fence(env: &Env, path: &Path) -> Result<()> {
    let testing = async { takeover::test_fence(env, &Drive::claim(path, true)?).await };
    let report = testing.await.with_context(|| format!("can't test {}", path.display()))?;
    let (fences, slowest) = (report.fences, report.slowest_fence);
    if report.late_writes > 0 {
        bail!(
            "the fence doesn't hold: {} writes landed after {fences} fences. Don't use --standby on this array",
            report.late_writes
        );
    }
    crate::print(&format!(
        "The fence held: no write landed after {fences} fences. The slowest took {slowest:.1?}\n"
    ))
}
