//! What the leader knows of the standbys that grant locks. `crate::spread` keeps it up to date.

use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::forfeit::Declaration;
use shoal_format::spread::Round;
use shoal_format::{Incarnation, Ino, KeyRange};
use tokio::sync::{mpsc, oneshot};

use super::Roster;

/// Each is sent as the [`Word`](shoal_format::spread::Word) of the same name.
pub enum Question {
    WhoHasOpen(Ino, oneshot::Sender<Vec<Incarnation>>),
    TakeFrom(Incarnation),
    StopTaking(Declaration, oneshot::Sender<Vec<(KeyRange, bool)>>),
}

#[derive(Default)]
pub struct LockServers {
    known: Mutex<Known>,
    lost: Signal,
}

#[derive(Default)]
struct Known {
    /// By place in the map: where to send it questions, and its last report.
    servers: Vec<(mpsc::UnboundedSender<Question>, Round)>,
    complaint: Option<String>,
}

impl LockServers {
    /// Forgets all that was known of the last map's.
    pub fn replace(&self, servers: Vec<(mpsc::UnboundedSender<Question>, Round)>) {
        *self.known.lock() = Known { servers, complaint: None };
    }

    pub fn note_round(&self, place: usize, mut round: Round) {
        round.awaited.sort_unstable();
        self.known.lock().servers[place].1 = round;
    }

    pub fn are_any(&self) -> bool {
        !self.known.lock().servers.is_empty()
    }

    pub fn rounds(&self) -> Vec<Round> {
        self.known.lock().servers.iter().map(|(_, round)| round.clone()).collect()
    }

    /// Whether a request at any of them is waiting for `who`.
    pub fn await_node(&self, who: Incarnation) -> bool {
        self.known.lock().servers.iter().any(|(_, round)| round.awaited.binary_search(&who).is_ok())
    }

    /// Whether that may be because it hasn't said what it holds.
    pub fn await_hello_of(&self, who: Incarnation) -> bool {
        let awaits = |round: &Round| round.status.recovering && round.awaited.binary_search(&who).is_ok();
        self.known.lock().servers.iter().any(|(_, round)| awaits(round))
    }

    pub fn take_from(&self, who: Incarnation) {
        self.known
            .lock()
            .servers
            .iter()
            .for_each(|(questions, _)| _ = questions.send(Question::TakeFrom(who)));
    }

    /// An answer is cancelled if its server fails.
    pub fn stop_taking(&self, declaration: &Declaration) -> Vec<oneshot::Receiver<Vec<(KeyRange, bool)>>> {
        let ask = |(questions, _): &(mpsc::UnboundedSender<_>, _)| {
            let (answer, answered) = oneshot::channel();
            let _ = questions.send(Question::StopTaking(declaration.clone(), answer));
            answered
        };
        self.known.lock().servers.iter().map(ask).collect()
    }

    /// The answer is cancelled if the server fails.
    pub fn ask_for_openers(&self, place: usize, ino: Ino) -> oneshot::Receiver<Vec<Incarnation>> {
        let (answer, answered) = oneshot::channel();
        self.known
            .lock()
            .servers
            .get(place)
            .map(|(questions, _)| questions.send(Question::WhoHasOpen(ino, answer)));
        answered
    }

    /// The roster has vouched that `who` was welcomed under the present map.
    pub fn note_lost(&self, roster: &Roster, place: usize, who: Incarnation) {
        if let Some(address) = roster.lock_map.as_ref().and_then(|map| map.servers.get(place)) {
            self.complain(format!("incarnation {who} can't reach {address}"));
        }
    }

    /// Has the locks taken back.
    pub fn complain(&self, why: String) {
        self.known.lock().complaint = Some(why);
        self.lost.raise();
    }

    /// Returns once a node has lost one of them.
    pub async fn complaint(&self) -> String {
        self.lost.until(|| self.known.lock().complaint.clone()).await
    }
}
