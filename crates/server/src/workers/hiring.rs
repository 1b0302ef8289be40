//! The leader's end of a helping server's connection. The incarnation lasts as long as the connection does.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_disk::{Result, Volume};
use shoal_env::{Env, FrameReader, Mark, Outbox, Signal};
use shoal_format::Incarnation;
use shoal_format::record::Record;
use shoal_format::wire::Greeting;
use shoal_format::work::{FromHelper, Job, Product, ToHelper};
use tracing::{info, warn};

use super::{Worker, Workers};
use crate::journal::{Journal, Notes};
use crate::space::{self, Allocator};

/// What hiring is given to work with.
pub struct Hiring {
    pub volume: Volume,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
    pub allocator: Arc<Allocator>,
    pub workers: Arc<Workers>,
}

pub struct Helper {
    pub env: Env,
    pub who: Incarnation,
    outbox: Outbox,
    state: Mutex<State>,
    dismissed: Signal,
}

#[derive(Default)]
struct State {
    /// It has opened the disks.
    is_ready: bool,
    has_space: bool,
    dismissal: Option<String>,
    last_id: u64,
    calls: BTreeMap<u64, oneshot::Sender<Result<Product, String>>>,
}

impl Helper {
    pub fn is_at_work(&self) -> bool {
        let state = self.state.lock();
        state.is_ready && state.dismissal.is_none()
    }

    pub fn has_space(&self) -> bool {
        self.state.lock().has_space
    }

    pub fn dismiss(&self, why: &str) {
        let state = &mut *self.state.lock();
        state.dismissal.get_or_insert_with(|| why.into());
        state.calls.clear();
        self.dismissed.raise();
    }

    pub async fn call(&self, job: Arc<Job>) -> Result<Product, String> {
        let (caller, answer) = oneshot::channel();
        let id = {
            let state = &mut *self.state.lock();
            state.last_id += 1;
            state.calls.extend(state.dismissal.is_none().then_some((state.last_id, caller)));
            state.last_id
        };
        self.outbox.send(&ToHelper::Job { id, job });
        answer.await.unwrap_or_else(|_| Err("it has been dismissed".into()))
    }
}

/// Ends the employment however the connection ends.
struct Employment<'a>(&'a Workers, Arc<Helper>, &'a str);

impl Drop for Employment<'_> {
    fn drop(&mut self) {
        let Self(workers, helper, server) = self;
        helper.dismiss("its connection has ended");
        workers.helpers.lock().retain(|worker| worker.helper.as_ref().is_some_and(|it| it.who != helper.who));
        workers.helpers_changed.raise();
        let why = helper.state.lock().dismissal.clone().unwrap_or_default();
        warn!(
            event = "helper_dismissed",
            server,
            incarnation = helper.who.0,
            "a server no longer helps: {why}"
        );
        helper.env.mark(Mark::HelperDismissed);
    }
}

impl Hiring {
    /// Takes on the server that has offered to help, until it is dismissed.
    pub async fn employ(
        &self,
        mut name: String,
        threads: u64,
        reader: FrameReader,
        outbox: Outbox,
    ) -> io::Result<()> {
        let Workers { env, settings, helpers, .. } = &*self.workers;
        name.truncate(name.floor_char_boundary(shoal_format::limits::MAX_ADDRESS));
        let joined =
            self.journal.enqueue(Record::HelperJoined { name: name.clone() }, |it| it.next_incarnation);
        let (next, ticket) = joined.await.map_err(io::Error::other)?;
        let (who, (state, dismissed)) = (Incarnation(next.0 - 1), Default::default());
        let helper = Arc::new(Helper { env: env.clone(), who, outbox, state, dismissed });
        helpers.lock().push(Worker::new(&name, threads, Some(helper.clone())));
        self.workers.helpers_changed.raise();
        let _employment = Employment(&self.workers, helper.clone(), &name);

        self.journal.durable(ticket).await;
        let admitted = [who];
        try_join_all(self.volume.disks().map(|disk| disk.admit(&admitted)))
            .await
            .map_err(io::Error::other)?;
        helper.outbox.send(&Greeting::Hired(who));
        info!(event = "helper_hired", server = name, incarnation = who.0, threads, "a server is helping");
        env.mark(Mark::HelperHired);

        let beating = async {
            loop {
                helper.outbox.send(&ToHelper::Beat);
                env.sleep(settings.heartbeat).await;
            }
        };
        tokio::select! {
            biased;
            () = helper.dismissed.when(|| helper.state.lock().dismissal.is_some()) => {}
            Err(why) = self.listen(&helper, reader) => helper.dismiss(&why.to_string()),
            () = beating => {}
        }
        // An error, so that the connection ends now, even if what we have sent is stuck in it.
        Err(io::ErrorKind::ConnectionAborted.into())
    }

    async fn listen(&self, helper: &Helper, mut reader: FrameReader) -> io::Result<()> {
        let Workers { env, settings, .. } = &*self.workers;
        loop {
            let silent = |_| io::Error::other("it has fallen silent");
            match env.timeout(settings.leader_timeout, reader.read()).await.map_err(silent)?? {
                FromHelper::Beat => helper.state.lock().is_ready = true,
                FromHelper::Done { id, product, progress } => {
                    self.notes.depend_on(&progress).await.map_err(io::Error::other)?;
                    let caller = helper.state.lock().calls.remove(&id);
                    let answered = caller.and_then(|caller| caller.send(product).ok());
                    answered.ok_or_else(|| io::Error::other("it returned a job that it doesn't have"))?;
                }
                FromHelper::WantSpace { bytes, excess } => {
                    helper.state.lock().has_space = true;
                    let space = space::restock(&self.allocator, helper.who, bytes, excess).await;
                    helper.outbox.send(&ToHelper::Space(space.map_err(io::Error::other)?));
                }
            }
        }
    }

    /// Closes the incarnations of servers that no longer help, those of earlier leaders too. They are then fenced,
    /// and their space taken back, as a node's is.
    pub async fn close_former_helpers(self: Arc<Self>) -> Result<()> {
        let Workers { env, settings, helpers, .. } = &*self.workers;
        loop {
            let (mut former, _) = self.journal.ahead(|accounts| {
                Vec::from_iter(
                    accounts.open_members().filter(|(_, member)| member.is_helper).map(|(who, _)| who),
                )
            });
            let employed =
                Vec::from_iter(helpers.lock().iter().filter_map(|it| Some(it.helper.as_ref()?.who)));
            former.retain(|who| !employed.contains(who));
            for who in former {
                // Refused only if it has been closed meanwhile.
                let _ = self.journal.append(Record::Closed { who, has_orphans: false }).await;
            }
            env.sleep(settings.heartbeat).await;
        }
    }
}
