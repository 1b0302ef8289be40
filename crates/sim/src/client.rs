//! A node as an application uses it, with the model looking on. A wrong answer ends the run.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use shoal_env::Lane;
use shoal_format::{Ino, Tag};
use shoal_node::{
    Error, Existing, FileLock, FileType, Hit, Node, OuterCache, Query, Result, Revocation, Search,
};

use crate::model::{Answer, Blob, Model, Moment, NodeId, Op, Verdict};
use crate::plan::one_of;
use crate::world::{Process, World};

/// How long a search that was told to retry waits.
const RETRY: Duration = Duration::from_millis(100);

/// The model, and the world that it fails.
pub struct Judge {
    pub world: Arc<World>,
    pub model: Mutex<Model>,
}

impl Judge {
    pub fn rule(&self, ask: impl FnOnce(&mut Model) -> Verdict) {
        ask(&mut self.model.lock()).unwrap_or_else(|why| self.world.fail(why));
    }
}

#[derive(Clone)]
pub struct Client {
    pub node: Node,
    pub process: Arc<Process>,
    pub id: NodeId,
    pub judge: Arc<Judge>,
}

/// Tells the model of a call that is cancelled.
struct Pending<'a>(&'a Judge, Moment);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.model.lock().abandon(self.1);
    }
}

impl Client {
    /// Returns as a change takes effect, so that a scenario can strike before the waits that may follow.
    pub async fn call(&self, op: Op) -> Result<Answer> {
        self.perform(op, false).await
    }

    /// Returns when a program's call would: once other nodes' kernels and searches know of the change.
    pub async fn call_in_full(&self, op: Op) -> Result<Answer> {
        self.perform(op, true).await
    }

    async fn perform(&self, op: Op, in_full: bool) -> Result<Answer> {
        tracing::trace!("calling {op:?}");
        let pending = Pending(&self.judge, self.judge.model.lock().begin(self.id, op.clone()));
        // Others can see a rename while its call still waits for kernels and searches.
        let performing = async {
            match &op {
                // Only this gives its answer before the wait.
                &Op::Link { ino, at: (dir, ref name) } if !in_full => {
                    let linked =
                        self.node.link_as(shoal_node::Actor::ROOT, ino, dir, name.as_bytes()).await?;
                    Ok(Answer::Facts((&linked).into()))
                }
                op => op.perform(&self.node).await,
            }
        };
        let (mut performing, mut due) = (pin!(performing), None);
        let polling = poll_fn(|context| {
            self.judge.model.lock().took_effect = false;
            let polled = performing.as_mut().poll(context);
            if polled.is_pending() && self.judge.model.lock().took_effect {
                self.judge.rule(|model| model.end_early(pending.1).map(|answer| due = Some(answer)));
                if let Some(answer) = due.clone().filter(|_| !in_full) {
                    return Poll::Ready(Ok(answer));
                }
            }
            polled
        });
        let outcome = polling.await;
        tracing::debug!("{op:?} gives {outcome:?}");
        self.judge.rule(|model| match (due, &outcome) {
            (None, outcome) => model.end(pending.1, outcome.as_ref()),
            (Some(due), Ok(got)) if due == *got => Ok(()),
            (Some(due), Ok(got)) => Err(format!("{op:?} gave {got:?}; expected {due:?}")),
            (Some(_), Err(error)) => model.failed(self.id, error),
        });
        if in_full && outcome.is_ok() && op.is_change() {
            if let Op::Permit { ino, .. } = op {
                let known = self.node.searches_know(ino).await;
                known.inspect_err(|error| self.judge.rule(|model| model.failed(self.id, error)))?;
            }
            self.judge.rule(|model| model.returned(pending.1));
        }
        outcome
    }

    pub fn close(&self, ino: Ino) {
        tracing::debug!("closing {ino}");
        self.judge.model.lock().close(self.id, ino);
        self.node.close(ino);
    }

    pub async fn sync(&self) -> Result<()> {
        self.vouch("a sync", self.node.sync()).await
    }

    pub async fn leave(&self) -> Result<()> {
        self.vouch("leaving", self.node.leave()).await
    }

    async fn vouch(&self, what: &str, syncing: impl Future<Output = Result<()>>) -> Result<()> {
        let began = self.judge.model.lock().now();
        let outcome = syncing.await;
        tracing::debug!("{what} gives {outcome:?}");
        self.judge.rule(|model| match &outcome {
            Ok(()) => model.synced(self.id, began),
            Err(error) => model.failed(self.id, error).map_err(|why| format!("{what} {why}")),
        });
        outcome
    }

    /// Says whether it got the lock. With no `patience` it only tries.
    pub async fn lock(&self, lock: FileLock, patience: Option<Duration>) -> Result<bool> {
        let outcome = match patience {
            Some(time) => self.node.lock(lock.clone(), 0, self.node.env().sleep(time)).await,
            None => self.node.try_lock(lock.clone(), 0).await,
        };
        tracing::debug!("{lock:?} gives {outcome:?}");
        match &outcome {
            Ok(()) => self.judge.rule(|model| model.locked(self.id, &lock)),
            Err(Error::Locked | Error::Interrupted) => return Ok(false),
            Err(error) => self.judge.rule(|model| model.failed(self.id, error)),
        }
        outcome.map(|()| true)
    }

    pub async fn unlock(&self, lock: FileLock) -> Result<()> {
        self.judge.model.lock().unlocking(&lock);
        let outcome = self.node.unlock(lock.owner, lock.bytes).await;
        outcome.inspect_err(|error| self.judge.rule(|model| model.failed(self.id, error)))
    }

    pub fn begin_search(&self, query: Query) -> Searching<'_> {
        tracing::trace!("searching {query:?}");
        let began = self.judge.model.lock().now();
        Searching {
            client: self,
            search: self.node.search_after(query.clone(), Ino(0)),
            query,
            began,
            hits: Vec::new(),
        }
    }

    /// Has the node make promises to a kernel, which is slow to drop some things and never drops others.
    pub fn mount(&self) {
        self.node.attach_cache(Kernel { judge: self.judge.clone(), env: self.node.env().clone() });
    }
}

struct Kernel {
    judge: Arc<Judge>,
    env: shoal_env::Env,
}

impl OuterCache for Kernel {
    fn revoke(&self, revocation: Revocation) {
        let millis = one_of(&mut self.judge.world.random(), &[0, 0, 1, 1, 20, 200, 5000]);
        let dropping = self.env.sleep(Duration::from_millis(millis)).map(move |()| revocation.done());
        self.env.detach(Lane::Prompt, dropping);
    }

    fn prune(&self, _: Vec<Ino>) {}

    fn refresh(&self, _: Vec<Ino>) -> futures::future::BoxFuture<'static, bool> {
        self.env.sleep(Duration::from_millis(1)).map(|()| true).boxed()
    }
}

/// Short forms, for scenarios.
impl Client {
    pub async fn create(&self, dir: Ino, name: &str, kind: FileType) -> Result<Ino> {
        match self.call(Op::Create { at: (dir, name.into()), kind, mode: 0o755, uid: 0, open: false }).await?
        {
            Answer::Facts(facts) => Ok(facts.ino),
            other => unreachable!("a create gave {other:?}"),
        }
    }

    pub async fn write(&self, ino: Ino, offset: u64, data: Blob) -> Result<()> {
        self.call(Op::Write { ino, offset: Some(offset), data }).await.map(drop)
    }

    pub async fn tag(&self, ino: Ino, key: &str, value: &str) -> Result<()> {
        let (name, value) = (format!("user.tag.{key}"), value.into());
        self.call(Op::SetXattr { ino, name, value, existing: Existing::Either }).await.map(drop)
    }

    pub async fn search(&self, tag: Tag) -> Result<Vec<Hit>> {
        self.begin_search(Query::tags([tag])).finish().await
    }
}

pub struct Searching<'a> {
    client: &'a Client,
    search: Search,
    query: Query,
    began: Moment,
    hits: Vec<Hit>,
}

impl Searching<'_> {
    /// Takes a batch, and says whether there may be more. It can be cancelled, and called again.
    pub async fn step(&mut self) -> Result<bool> {
        let Client { judge, id, .. } = self.client;
        let batch = self.search.next().await;
        tracing::debug!(
            "{:?} gives {:?}",
            self.query,
            batch.as_ref().map(|hits| hits.as_ref().map(Vec::len))
        );
        if let Some(error) = batch.as_ref().err().filter(|error| **error != Error::Retry) {
            judge.rule(|model| model.failed(*id, error).map_err(|why| format!("{:?} {why}", self.query)));
        }
        let has_more = batch?.map(|hits| self.hits.extend(hits)).is_some();
        judge.rule(|model| model.searched(*id, self.began, &self.query, &self.hits, !has_more));
        Ok(has_more)
    }

    pub async fn finish(mut self) -> Result<Vec<Hit>> {
        loop {
            match self.step().await {
                Ok(true) => {}
                Ok(false) => return Ok(self.hits),
                Err(Error::Retry) => self.client.node.env().sleep(RETRY).await,
                Err(error) => return Err(error),
            }
        }
    }
}
