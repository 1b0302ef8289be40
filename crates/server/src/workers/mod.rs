//! The servers that merge and compact: the leader, and the standbys that help it.
//!
//! A helping server is an incarnation, as a node is. It writes only into space that was granted to it in the
//! journal, and nothing that it writes counts until the leader has checked and published it. So whatever goes
//! wrong with one has a single cure: it is *dismissed*. Its jobs are done again by the leader at once, it is fenced,
//! and its space is taken back. It may then join again, as a new incarnation.
//!
//! [`hiring`] is the leader's end of the connection, and [`helping`] the standby's. [`vetting`] checks what comes back.

pub mod helping;
pub mod hiring;
mod misdeeds;
mod stock;
mod vetting;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::{Access, Result, Space, Volume};
use shoal_env::{Env, Lane, Mark};
use shoal_format::status::ServerStatus;
use shoal_format::work::{CompactJob, Job, Product};
use shoal_format::{Incarnation, Settings};
use tracing::debug;

use self::hiring::Helper;
use crate::space::Loan;

/// A helping server is slow if a job takes it this many times as long as the longest of late.
const SLOWER: u32 = 4;

pub struct Workers {
    env: Env,
    settings: Settings,
    leader: Arc<Worker>,
    helpers: Mutex<Vec<Arc<Worker>>>,
    helpers_changed: shoal_env::Signal,
    /// The longest that jobs have taken, fading with each.
    longest: Mutex<Duration>,
    /// For each [`Role`], the addresses of the standbys that have it.
    roles: Mutex<[Vec<String>; 2]>,
    assigning: Mutex<()>,
}

/// Work that a standby has taken over from the leader. Nodes wait for it, so a job's bursts should not share its link.
#[derive(Clone, Copy)]
pub enum Role {
    Searching,
    Locking,
}

struct Worker {
    address: Arc<str>,
    /// It is given as many merges at once. Each is several tasks, so some compute while others wait for the disks.
    threads: u64,
    jobs: AtomicU64,
    jobs_done: AtomicU64,
    /// `None` for the leader.
    helper: Option<Arc<Helper>>,
}

/// One job's place at a worker.
pub struct Slot {
    workers: Arc<Workers>,
    worker: Arc<Worker>,
}

pub struct Done {
    /// The leader's own is not yet flushed.
    pub product: Product,
    pub receipt: Receipt,
}

/// A helping server takes a product's space for spent. So if the product isn't published, the server must be
/// dismissed to get the space back, and dropping this does that.
pub struct Receipt(Option<Arc<Helper>>);

/// The threads that this server has for merging and compacting.
pub fn threads(settings: &Settings) -> u64 {
    if settings.server_threads == 0 { 2 } else { settings.server_threads }
}

/// The same disks and cache over several sets of connections, which jobs take in turn. One thread can't encrypt
/// all that a server merges, and a job's flush then waits for fewer of the others' writes.
pub struct Links {
    volumes: Vec<Volume>,
    turn: AtomicUsize,
}

impl Links {
    pub async fn open(env: &Env, volume: &Volume, access: Access, settings: &Settings) -> Result<Self> {
        let open = |place| {
            let volume = volume.clone();
            env.start(Lane::Transfer(place), async move { volume.open_all_beside(access).await })
        };
        let volumes = try_join_all((0..threads(settings).div_ceil(3) as usize).map(open)).await?;
        Ok(Self { volumes, turn: AtomicUsize::new(0) })
    }

    pub fn next(&self) -> &Volume {
        &self.volumes[self.turn.fetch_add(1, Relaxed) % self.volumes.len()]
    }
}

/// The same on every server. What it writes is not yet flushed.
async fn do_job(
    env: &Env,
    volume: &Volume,
    space: Arc<dyn Space>,
    job: &Job,
    settings: &Settings,
) -> Result<Product> {
    match job {
        Job::Merge(job) => shoal_tree::merge(env, volume, space, job).await.map(Product::Merged),
        Job::Compact(CompactJob { inputs, entries }) => {
            // The leader's limit holds, on what is stored. Long tags that share prefixes take far more to read.
            let compact_slice_entries = Settings::default().compact_slice_entries.max(*entries);
            let settings = Settings { compact_slice_entries, ..settings.clone() };
            shoal_tags::compact_slice_within(volume, space, inputs, &settings, *entries)
                .await
                .map(Product::Sliced)
        }
    }
}

impl Worker {
    fn new(address: &str, threads: u64, helper: Option<Arc<Helper>>) -> Arc<Self> {
        let (jobs, jobs_done) = Default::default();
        Arc::new(Self { address: address.into(), threads: threads.clamp(1, 1024), jobs, jobs_done, helper })
    }

    /// In thousandths. The leader has the locks and the journal to see to, so it counts as half busy already.
    fn load(&self) -> u64 {
        self.jobs.load(Relaxed) * 1000 / self.threads + if self.helper.is_none() { 500 } else { 0 }
    }

    fn has_room(&self) -> bool {
        self.jobs.load(Relaxed) < self.threads
    }
}

impl Workers {
    pub fn new(env: &Env, settings: &Settings, address: &str) -> Self {
        let (leader, (helpers, helpers_changed, longest, roles, assigning)) =
            (Worker::new(address, threads(settings), None), Default::default());
        Self {
            env: env.clone(),
            settings: settings.clone(),
            leader,
            helpers,
            helpers_changed,
            longest,
            roles,
            assigning,
        }
    }

    pub fn assign(&self, role: Role, addresses: impl FnOnce() -> Vec<String>) {
        let _alone = self.assigning.lock();
        let addresses = addresses();
        self.roles.lock()[role as usize] = addresses;
    }

    pub fn in_role(&self, role: Role) -> Vec<String> {
        self.roles.lock()[role as usize].clone()
    }

    /// Those with a role, and then the leader too, get a job only if it `is_late` or there is no other server. Lock servers are
    /// then the ones, if there are any: they have less to do than the leader and those that search.
    fn candidates(&self, is_late: bool) -> Vec<Arc<Worker>> {
        let (all, spared) = (self.all(), self.roles.lock().concat());
        let is_free = |worker: &&Arc<Worker>| {
            !spared.iter().any(|it| worker.helper.is_none() || **it == *worker.address)
        };
        let free = Vec::from_iter(all.iter().filter(is_free).cloned());
        if free.iter().any(|worker| !is_late || worker.has_room()) {
            return free;
        }
        let locking = self.in_role(Role::Locking);
        let next = Vec::from_iter(
            all.iter().filter(|worker| locking.iter().any(|it| **it == *worker.address)).cloned(),
        );
        if next.is_empty() || free.is_empty() { all } else { [free, next].concat() }
    }

    /// The leader first.
    fn all(&self) -> Vec<Arc<Worker>> {
        let helpers = self.helpers.lock();
        let at_work =
            helpers.iter().filter(|worker| worker.helper.as_ref().is_some_and(|it| it.is_at_work()));
        [&self.leader].into_iter().chain(at_work).cloned().collect()
    }

    /// The leader, and the servers that are helping it.
    /// Gives `tell` the helping servers' addresses, whenever those change.
    pub async fn follow_helpers(&self, tell: impl Fn(Vec<String>)) -> std::convert::Infallible {
        let addresses = || Vec::from_iter(self.helpers.lock().iter().map(|it| it.address.to_string()));
        let mut told = Vec::new();
        loop {
            told = self.helpers_changed.until(|| Some(addresses()).filter(|all| *all != told)).await;
            tell(told.clone());
        }
    }

    pub fn count(&self) -> usize {
        self.all().len()
    }

    pub fn has_room(&self, is_late: bool) -> bool {
        self.candidates(is_late).iter().any(|worker| worker.has_room())
    }

    /// One that has room, if any has. The `usual` one has the pages cached, and is kept unless it is much busier.
    pub fn take_least_busy(self: &Arc<Self>, usual: Option<&str>, is_late: bool) -> Slot {
        let rank = |worker: &Arc<Worker>| {
            let load = worker.load() + if usual == Some(&*worker.address) { 0 } else { 250 };
            (!worker.has_room(), load, worker.jobs_done.load(Relaxed))
        };
        self.take(self.candidates(is_late).into_iter().min_by_key(rank).expect("there is the leader"))
    }

    pub fn take_leader(self: &Arc<Self>) -> Slot {
        self.take(self.leader.clone())
    }

    fn take(self: &Arc<Self>, worker: Arc<Worker>) -> Slot {
        worker.jobs.fetch_add(1, Relaxed);
        Slot { workers: self.clone(), worker }
    }

    /// For a volume that is nearly full. The helping servers join again, and hold nothing until they get a job.
    pub fn take_space_back(&self, why: &str) {
        let helpers = self.all().into_iter().filter_map(|worker| worker.helper.clone());
        helpers.filter(|helper| helper.has_space()).for_each(|helper| helper.dismiss(why));
    }

    pub fn report(&self) -> Vec<ServerStatus> {
        let describe = |worker: &Arc<Worker>| ServerStatus {
            address: worker.address.to_string(),
            threads: worker.threads,
            jobs: worker.jobs.load(Relaxed),
            jobs_done: worker.jobs_done.load(Relaxed),
        };
        self.all().iter().map(describe).collect()
    }
}

impl Slot {
    pub fn address(&self) -> Arc<str> {
        self.worker.address.clone()
    }

    pub fn is_leader(&self) -> bool {
        self.worker.helper.is_none()
    }

    /// If a helping server can't do the job, the slot becomes the leader's, which uses `volume` and `loan`. So an
    /// error is always the leader's own, and a product is always of the job's kind.
    pub async fn run(&mut self, job: Job, volume: &Volume, loan: &Arc<Loan>) -> Result<Done> {
        let (workers, job) = (self.workers.clone(), Arc::new(job));
        let Workers { env, settings, longest, .. } = &*workers;
        if let Some(helper) = self.worker.helper.clone() {
            let patience = settings.lease.max(SLOWER * *longest.lock());
            let (receipt, started) = (Receipt(Some(helper.clone())), env.now());
            match env.timeout(patience, helper.call(job.clone())).await {
                Ok(Ok(product)) => {
                    match vetting::vet(volume, &job, &product, workers.in_role(Role::Locking).is_empty())
                        .await
                    {
                        Ok(()) => {
                            self.note_done(env.now() - started);
                            return Ok(Done { product, receipt });
                        }
                        Err(why) => receipt.reject(why),
                    }
                }
                Ok(Err(why)) => {
                    debug!(server = %self.worker.address, "a helping server didn't do its job: {why}");
                    receipt.forget();
                }
                Err(_) => {
                    env.mark(Mark::HelperTooSlow);
                    helper.dismiss("it is too slow");
                }
            }
            env.mark(Mark::HelperJobRedone);
            *self = workers.take_leader();
        }
        let started = env.now();
        let doing = {
            let (env, volume, loan, settings) = (env.clone(), volume.clone(), loan.clone(), settings.clone());
            async move { do_job(&env, &volume, loan, &job, &settings).await }
        };
        let product = env.start(Lane::Bulk, doing).await?;
        self.note_done(env.now() - started);
        Ok(Done { product, receipt: Receipt(None) })
    }

    fn note_done(&self, took: Duration) {
        let longest = &mut *self.workers.longest.lock();
        *longest = took.max(*longest - *longest / 16);
        self.worker.jobs_done.fetch_add(1, Relaxed);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.worker.jobs.fetch_sub(1, Relaxed);
    }
}

impl Receipt {
    /// Out of whose grant the product's space comes, if not out of the caller's loan.
    pub fn helper(&self) -> Option<Incarnation> {
        self.0.as_ref().map(|helper| helper.who)
    }

    /// The product's record is in the journal.
    pub fn accept(mut self) {
        self.0.take().inspect(|helper| helper.env.mark(Mark::HelperJobDone));
    }

    /// The product is wrong.
    pub fn reject(mut self, why: &str) {
        if let Some(helper) = self.0.take() {
            helper.env.mark(Mark::HelperRefused);
            helper.dismiss(why);
        }
    }

    /// There was no product after all.
    fn forget(mut self) {
        self.0 = None;
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.0.take().inspect(|helper| helper.dismiss("its work was not used"));
    }
}
