//! Tries an array's fence, on a blank LUN, from two machines at once.
//!
//! They take turns. One keeps many long writes in flight. The other preempts it, reads what those writes aim at, and a while later
//! reads it again. Any difference is a write that landed after the array had said that none could.

use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shoal_env::Env;
use shoal_format::limits::SECTOR;

use super::lun::{Seizure, on};
use super::{INTERVAL, Key, Lun, Scsi, store_that_holds};
use crate::medium::{BlockDevice, Drive};

/// Each writer has a place of its own, after the first MiB, which stays blank.
const WRITERS: u64 = 16;
const WRITE_BYTES: u64 = 1 << 20;
const TURNS: usize = 3;
/// For a late write to land in.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// For the other machine to be started, or to take its turn.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct FenceReport {
    pub fences: usize,
    pub late_writes: usize,
    pub slowest_fence: Duration,
}

struct Test {
    env: Env,
    drive: Drive,
    lun: Arc<dyn Lun>,
}

/// Reports on this machine's fences of the other.
pub async fn test_fence(env: &Env, drive: &Drive) -> io::Result<FenceReport> {
    let lun: Arc<dyn Lun> = Arc::new(Scsi::on(drive)?);
    if !BlockDevice::is_blank(drive)? || drive.size()? < (WRITERS + 1) * WRITE_BYTES {
        let why = "the test overwrites it, so give a spare LUN of 32 MiB or more, whose first MiB is zeros";
        return Err(io::Error::new(ErrorKind::InvalidInput, why));
    }
    let test = Test { env: env.clone(), drive: drive.clone(), lun };
    let mut report = FenceReport { fences: 0, late_writes: 0, slowest_fence: Duration::ZERO };
    let mut key = Key::alone(env.random(), false);
    let is_first = store_that_holds(env, &test.lun).await?.is_none()
        && Seizure { key, holder: None, is_gone: false }.carry_out(env, &test.lun).await?;
    let taking_turns = async {
        for turn in 0..2 * TURNS {
            if turn.is_multiple_of(2) == is_first {
                test.write_until_deposed(key).await?;
            } else {
                key = Key::alone(env.random(), false);
                test.fence(key, &mut report).await?;
            }
        }
        Ok(())
    };
    let outcome: io::Result<()> = taking_turns.await;
    outcome.and(on(env, &test.lun, move |lun| lun.unregister(key)).await).map(|()| report)
}

impl Test {
    async fn write_until_deposed(&self, key: Key) -> io::Result<()> {
        let is_over = Arc::new(AtomicBool::new(false));
        let writers = (1..=WRITERS).map(|place| {
            let (drive, is_over, env) = (self.drive.clone(), is_over.clone(), self.env.clone());
            self.env.blocking(move || {
                let data = || env.random().to_le_bytes().repeat(WRITE_BYTES as usize / 8);
                while !is_over.load(SeqCst) && drive.write_all_at(&data(), place * WRITE_BYTES).is_ok() {}
            })
        });
        let watching = async {
            let deposed =
                self.until(async || Ok(on(&self.env, &self.lun, |lun| lun.holder()).await? != Some(key)));
            let deposed = deposed.await;
            // Writes go on for a moment, in case the array still takes them.
            self.env.sleep(SETTLING_TIME / 3).await;
            is_over.store(true, SeqCst);
            deposed
        };
        futures::join!(join_all(writers), watching).1
    }

    async fn fence(&self, key: Key, report: &mut FenceReport) -> io::Result<()> {
        let before = self.ends_of_places().await?;
        self.until(async || Ok(self.ends_of_places().await? != before)).await?;
        let (holder, began) = (store_that_holds(&self.env, &self.lun).await?, self.env.now());
        if !(Seizure { key, holder, is_gone: false }).carry_out(&self.env, &self.lun).await? {
            return Err(io::Error::other("the array didn't let this machine preempt the other"));
        }
        report.slowest_fence = report.slowest_fence.max(self.env.now() - began);
        let fenced = self.ends_of_places().await?;
        self.env.sleep(SETTLING_TIME).await;
        report.late_writes +=
            fenced.iter().zip(self.ends_of_places().await?).filter(|(old, new)| *old != new).count();
        report.fences += 1;
        Ok(())
    }

    async fn ends_of_places(&self) -> io::Result<Vec<[u8; 8]>> {
        let reads = (1..=WRITERS).map(|place| {
            let (drive, mut bytes) = (self.drive.clone(), [0; 8]);
            self.env.blocking(move || {
                drive.read_exact_at(&mut bytes, (place + 1) * WRITE_BYTES - SECTOR).map(|()| bytes)
            })
        });
        try_join_all(reads).await
    }

    async fn until(&self, holds: impl AsyncFn() -> io::Result<bool>) -> io::Result<()> {
        let until = self.env.now() + PATIENCE;
        while !holds().await? {
            if self.env.now() > until {
                let why = "no other machine is taking part; run the same command on a second one, within two minutes";
                return Err(io::Error::new(ErrorKind::TimedOut, why));
            }
            self.env.sleep(INTERVAL).await;
        }
        Ok(())
    }
}
