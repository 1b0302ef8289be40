//! Whether a silent node's kernel may still answer from what it has cached.
//!
//! A kernel keeps mapped pages, ACLs and the ends of open files for ever. Its mount's warden takes them away as the lease
//! ends, but it may be stopped too, or have more to do than time allows. So each warden keeps a connection with us, and
//! its node *lingers* until it says that it is done. That puts off the node's fence, and notices of larger sizes.
//!
//! A machine that has lost power must cost no more than a lease. One whose processes are stopped differs from it in this:
//! its kernel acknowledges what we send. So a node lingers only while that goes on, and while the connection is open.
//! A warden that exits closes it once its last drop has ended.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use shoal_env::{Delivery, FrameReader, Instant, Outbox};
use shoal_format::Incarnation;
use shoal_format::warden::{Cleared, ToWarden};
use tracing::warn;

use super::{LONGEST_DEAFNESS, Members, Seat};

/// Each one's latest connection.
#[derive(Default)]
pub struct Wardens(Mutex<BTreeMap<Incarnation, Arc<Line>>>);

#[derive(Default)]
struct Line {
    /// The last question that was answered.
    cleared: AtomicU64,
    /// Its machine has long owed us an acknowledgement.
    is_unreachable: AtomicBool,
}

/// Names a node's present silence. An answer holds until it is heard again, and so gets another lease.
fn question(seat: &Seat) -> u64 {
    (seat.last_heard - Instant::default()).as_nanos() as u64 + 1
}

impl Wardens {
    /// For a node whose lease is over.
    pub fn lingers(&self, who: Incarnation, seat: &Seat) -> bool {
        let lingers = |line: &Arc<Line>| {
            line.cleared.load(Ordering::Relaxed) != question(seat)
                && !line.is_unreachable.load(Ordering::Relaxed)
        };
        self.0.lock().get(&who).is_some_and(lingers)
    }
}

struct Listed<'a>(&'a Wardens, Incarnation, Arc<Line>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let Self(Wardens(lines), who, ours) = self;
        lines.lock().extract_if(*who..=*who, |_, line| Arc::ptr_eq(line, ours)).for_each(drop);
    }
}

impl Members {
    /// Returns when the connection breaks or is replaced, or the node is fenced.
    pub async fn hear_warden(
        &self,
        who: Incarnation,
        mut reader: FrameReader,
        outbox: Outbox,
        delivery: Delivery,
    ) -> io::Result<()> {
        let listed = Listed(&self.wardens, who, Arc::default());
        let line = &listed.2;
        self.wardens.0.lock().insert(who, line.clone());
        outbox.send(&ToWarden::Welcome);
        let listening = async {
            loop {
                let Cleared(question) = reader.read().await?;
                line.cleared.store(question, Ordering::Relaxed);
            }
        };
        tokio::select! {
            biased;
            broken = listening => broken,
            () = self.ask_warden(who, line, &outbox, delivery) => Ok(()),
        }
    }

    async fn ask_warden(&self, who: Incarnation, line: &Arc<Line>, outbox: &Outbox, delivery: Delivery) {
        // A machine that has gone is known to be so before its node is missed.
        let (env, patience) = (&self.env, self.settings.lease.min(LONGEST_DEAFNESS));
        let (mut last_sent, mut warned) = (env.now(), 0);
        while self.wardens.0.lock().get(&who).is_some_and(|latest| Arc::ptr_eq(latest, line)) {
            let Some((heard, lease_ends, question)) = self.with_roster(|roster| {
                let seat = roster.seats.get(&who)?;
                Some((
                    seat.last_heard,
                    roster.leases.end(who, seat.last_heard, |lease| lease),
                    question(seat),
                ))
            }) else {
                return;
            };
            let (now, is_delivered) = (env.now(), delivery.is_complete());
            line.is_unreachable.store(!is_delivered && now - last_sent > patience / 2, Ordering::Relaxed);
            let silence = now - heard;
            if silence < patience / 4 {
                env.sleep_until(heard + patience / 4).await;
                continue;
            }
            // Ever more seldom, or a stopped warden's socket would fill up, and acknowledge no more.
            let is_due = now - last_sent >= (now - lease_ends) / 8;
            let is_owed = line.cleared.load(Ordering::Relaxed) != question;
            if is_delivered && is_due && is_owed {
                outbox.send(&if now < lease_ends { ToWarden::Probe } else { ToWarden::Ask(question) });
                last_sent = now;
            }
            if is_delivered
                && is_owed
                && now - lease_ends > patience / 2
                && std::mem::replace(&mut warned, question) != question
            {
                warn!(
                    event = "node_lingers",
                    incarnation = who.0,
                    "a silent node's warden is stopped or busy; its locks stay until that is done, or the node is evicted"
                );
            }
            let next = now + self.settings.heartbeat.min(patience / 16);
            env.sleep_until(if now < lease_ends { next.min(lease_ends) } else { next }).await;
        }
    }
}
