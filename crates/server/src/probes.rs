//! Tries each disk for whoever asks for the status.
//!
//! A heartbeat proves too little: a store answers those while the disk beneath it hangs. So a probe reads a sector
//! and flushes, as a sync would. It outlasts the question that started it, and a later question learns its age.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_disk::{Disk, Volume, read_label};
use shoal_env::{Env, Instant, Lane, Signal, Task};
use shoal_format::status::DiskStatus;

pub struct Probes {
    env: Env,
    volume: Volume,
    /// Between the tries of a probe that fails.
    interval: Duration,
    /// The latest, by the disk's number.
    probes: Mutex<BTreeMap<usize, Probe>>,
    answered: Arc<Signal>,
}

struct Probe {
    /// `None` once it has been answered.
    waiting_since: Arc<Mutex<Option<Instant>>>,
    _task: Task<()>,
}

impl Probes {
    pub fn new(env: &Env, volume: Volume, interval: Duration) -> Self {
        let (probes, answered) = Default::default();
        Self { env: env.clone(), volume, interval, probes, answered }
    }

    /// Probes each disk that isn't being probed already.
    pub fn start(&self) {
        let mut probes = self.probes.lock();
        for (index, disk) in self.volume.disks().enumerate() {
            if probes.get(&index).is_none_or(|probe| probe.waiting_since.lock().is_none()) {
                probes.insert(index, self.probe(disk.clone()));
            }
        }
    }

    fn probe(&self, disk: Arc<dyn Disk>) -> Probe {
        let waiting_since = Arc::new(Mutex::new(Some(self.env.now())));
        let (env, interval, since, answered) =
            (self.env.clone(), self.interval, waiting_since.clone(), self.answered.clone());
        let _task = self.env.start(Lane::Prompt, async move {
            while !matches!(futures::join!(read_label(&*disk), disk.flush()), (Ok(Ok(_)), Ok(()))) {
                env.sleep(interval).await;
            }
            *since.lock() = None;
            answered.raise();
        });
        Probe { waiting_since, _task }
    }

    pub async fn until_answered(&self) {
        self.answered.when(|| self.report().iter().all(|disk| disk.silent_s.is_none())).await;
    }

    pub fn report(&self) -> Vec<DiskStatus> {
        let probes = self.probes.lock();
        let report = |(index, disk): (usize, &Arc<dyn Disk>)| {
            let since = probes.get(&index).and_then(|probe| *probe.waiting_since.lock());
            let silent_s = since.map(|since| (self.env.now() - since).as_secs_f64());
            DiskStatus { address: disk.name().into(), silent_s }
        };
        self.volume.disks().enumerate().map(report).collect()
    }
}
