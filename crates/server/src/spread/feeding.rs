//! The leader's end of its connection to a lock server.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::{FrameReader, Outbox};
use shoal_format::record::Record;
use shoal_format::spread::{LockMap, Report, Word};
use tokio::sync::{mpsc, oneshot};

use super::Spreader;
use crate::locks::broken;
use crate::members::Question;
use crate::view::Subscription;

/// One that has our state, but for the batches since.
pub struct Standby {
    pub address: String,
    reader: FrameReader,
    outbox: Outbox,
    batches: Subscription<Arc<[Record]>>,
}

fn pass_on<T>(answer: T, askers: &Mutex<VecDeque<oneshot::Sender<T>>>) -> io::Result<()> {
    let _ = askers.lock().pop_front().ok_or_else(|| broken("an answer to no question"))?.send(answer);
    Ok(())
}

fn too_far_behind() -> io::Error {
    io::Error::other("it has fallen too far behind")
}

impl Standby {
    /// This is the slow part, and the locks are still ours meanwhile.
    pub async fn prepare(
        spreader: &Spreader,
        address: String,
        (mut reader, outbox): (FrameReader, Outbox),
    ) -> io::Result<Self> {
        let (batches, state) = {
            let published = spreader.published.read();
            (published.batches.subscribe(), Box::new(published.state.clone()))
        };
        outbox.draft(move |_| Word::State(state));
        outbox.flush();
        let Report::Ready = reader.read().await? else { return Err(broken("it reports too soon")) };
        Ok(Self { address, reader, outbox, batches })
    }

    /// To be run once `map` is the present one. Gives what went wrong.
    pub async fn feed(
        mut self,
        spreader: &Spreader,
        map: &LockMap,
        place: usize,
        questions: mpsc::UnboundedReceiver<Question>,
    ) -> String {
        let Err(why) = self.converse(spreader, map, place, questions).await;
        format!("{}: {why}", self.address)
    }

    async fn converse(
        &mut self,
        spreader: &Spreader,
        map: &LockMap,
        place: usize,
        mut questions: mpsc::UnboundedReceiver<Question>,
    ) -> io::Result<Infallible> {
        let Self { reader, outbox, batches, .. } = self;
        let Spreader { env, settings, members, .. } = spreader;
        for batch in batches.drain().ok_or_else(too_far_behind)? {
            outbox.queue(&Word::Batch(batch));
        }
        outbox.send(&Word::Begin { map: map.clone(), place });

        let (outbox, asked) = (&*outbox, Mutex::new(VecDeque::new()));
        let stopped = Mutex::new(VecDeque::new());
        let put = |question| match question {
            Question::WhoHasOpen(ino, answer) => {
                asked.lock().push_back(answer);
                Word::WhoHasOpen(ino)
            }
            Question::TakeFrom(who) => Word::TakeFrom(who),
            Question::StopTaking(declaration, answer) => {
                stopped.lock().push_back(answer);
                Word::StopTaking(declaration)
            }
        };
        let (rounds, mut reported) = mpsc::channel(1);
        let sending = async {
            loop {
                tokio::select! {
                    biased;
                    batch = batches.next() => outbox.queue(&Word::Batch(batch.ok_or_else(too_far_behind)?)),
                    Some(question) = questions.recv() => outbox.queue(&put(question)),
                }
                outbox.write_here();
            }
        };
        let reading = async {
            loop {
                match reader.read().await? {
                    Report::Round(round) => {
                        rounds.try_send(round).map_err(|_| broken("a report that wasn't asked for"))?
                    }
                    Report::Openers(openers) => pass_on(openers, &asked)?,
                    Report::Forfeited(locks) => pass_on(locks, &stopped)?,
                    Report::Ready => return Err(broken("it is ready twice")),
                }
            }
        };
        let asking = async {
            loop {
                outbox.send(&Word::Round {
                    silent: spreader.silent(),
                    last_disk: spreader.backlog.news().last_disk,
                });
                let round = tokio::select! {
                    biased;
                    round = reported.recv() => round,
                    () = run_out_of_patience(spreader, outbox) => return Err(io::ErrorKind::TimedOut.into()),
                };
                members.lock_servers.note_round(place, round.expect("the sender is still here"));
                futures::join!(env.sleep(settings.heartbeat), spreader.heartbeat.confirm());
            }
        };
        tokio::select! {
            biased;
            failed = sending => failed,
            failed = reading => failed,
            failed = asking => failed,
        }
    }
}

/// A lock server reports only once it has heard every disk. So its time begins again after we have lacked one ourselves,
/// and it gets longer, since it may not dial that store again as soon as we did.
async fn run_out_of_patience(spreader: &Spreader, outbox: &Outbox) {
    let Spreader { env, settings, members, .. } = spreader;
    let mut deadline = env.now() + settings.leader_timeout;
    while env.now() < deadline {
        env.sleep(settings.heartbeat / 2).await;
        let mut asking = std::pin::pin!(members.hear_every_disk());
        while env.timeout(settings.heartbeat, &mut asking).await.is_err() {
            // Or it would take our silence for our end.
            outbox.send(&Word::Batch(Default::default()));
            deadline = env.now() + settings.leader_timeout.max(settings.lease / 2);
        }
    }
}
