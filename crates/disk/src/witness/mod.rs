//! A witness at work: it keeps its notes, vouches and signs. [`shoal_format::witness`] has the rules.
//!
//! Several processes may share a notebook, and any may be paused at any point, so none ever waits for another. Each writes
//! a note of its own between two looks at all of them. Of two that go on with different disks, one at least then sees the other.

mod attend;
mod claim;
mod first;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Env;
use shoal_format::VolumeId;
use shoal_format::machine_keys::KeyId;
use shoal_format::witness::{
    FormerNotes, Line, Member, Note, Notes, Phase, Report, Role, RollCall, Stance, WitnessId,
};

pub use self::claim::{claim, claim_after, unproven_volume};
pub use self::first::Labelled;
use crate::{Disk, Error, Result};

/// How often notes are made durable, if no commit waits for them.
const INTERVAL: Duration = Duration::from_secs(1);
/// How often a disk that is closed is asked again.
const PAUSE: Duration = Duration::from_millis(100);
/// A leader resigns if a note takes so many pauses. They are counted, so that a process that was stopped doesn't blame its disk.
const MOST_PAUSES: u32 = 50;

/// Where a witness keeps its notes. Every call may block.
pub trait Notebook: Send + Sync {
    /// Drawn, durably, when it is first asked for.
    fn id(&self) -> io::Result<WitnessId>;

    /// Those of every process that has used the notebook. Some that were replaced may be among them.
    fn read(&self, line: Line) -> io::Result<Vec<Note>>;

    /// Replaces this process's note. That outlasts the process, but not yet its machine.
    fn write(&self, line: Line, note: &Note) -> io::Result<()>;

    /// Makes all that this process has written durable.
    fn sync(&self) -> io::Result<()>;

    /// The keys that any process has noted as revoked in this line. No claim overrules those.
    fn revoked(&self, line: Line) -> io::Result<Vec<KeyId>>;

    /// Adds to them, durably.
    fn note_revoked(&self, line: Line, keys: &[KeyId]) -> io::Result<()>;

    /// Whether another running process has written a note of this line.
    fn is_in_use(&self, _: Line) -> bool {
        false
    }

    /// About the first disk with this id, which this process reaches at `address`.
    fn former_notes(&self, _: VolumeId, _disk: u64, _address: &str) -> FormerNotes {
        FormerNotes::default()
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Witness(Arc<Inner>);

struct Inner {
    env: Env,
    notebook: Arc<dyn Notebook>,
    member: Member,
    /// The process's `--copy`.
    copy: Option<String>,
    /// Held from the first look to the second, so that our note never goes back.
    writing: Mutex<()>,
    is_dirty: AtomicBool,
    /// The last in which the disk was open.
    open_call: Mutex<Option<Arc<RollCall>>>,
    /// A server's last.
    report: Mutex<Option<Report>>,
    /// The line whose revoked keys were last shared with the notebook, and how many there were.
    revoked: Mutex<Option<(Line, usize)>>,
}

impl Inner {
    /// Has this process refuse all the keys that the notebook does, and gives them. A copy refuses the volume's too.
    fn recall_revocations(&self, line: Line) -> io::Result<Vec<KeyId>> {
        let mut keys = self.notebook.revoked(line)?;
        if line.copy.is_some() {
            keys.extend(self.notebook.revoked(Line::of(line.volume, None))?);
        }
        self.env.revocations().add(keys.iter().copied());
        Ok(keys)
    }

    /// The same, and the reverse.
    fn share_revocations(&self, line: Line) -> io::Result<()> {
        let (shared, revocations) = (&mut *self.revoked.lock(), self.env.revocations());
        if shared.is_none_or(|(last, _)| last != line) {
            self.recall_revocations(line)?;
            *shared = Some((line, 0));
        }
        if *shared != Some((line, revocations.count())) {
            let keys = revocations.all();
            self.notebook.note_revoked(line, &keys)?;
            *shared = Some((line, keys.len()));
        }
        Ok(())
    }

    /// Writes `note`, unless `objection` finds one in the notes. It looks again afterwards.
    fn write(
        &self,
        line: Line,
        note: Note,
        objection: impl Fn(&[Note]) -> Option<Stance>,
    ) -> io::Result<Option<Stance>> {
        let _alone = self.writing.lock();
        let notes = self.notebook.read(line)?;
        if let Some(objection) = objection(&notes) {
            return Ok(Some(objection));
        }
        self.share_revocations(line)?;
        self.notebook.write(line, &Notes::from_iter(notes).extend(note))?;
        self.is_dirty.store(true, SeqCst);
        Ok(objection(&self.notebook.read(line)?))
    }

    fn refusal(&self, stance: &Stance) -> Error {
        Error::Volume(stance.objection(&self.member.name).unwrap_or_default())
    }

    fn unable(&self, why: impl std::fmt::Display) -> Error {
        Error::Notes(why.to_string())
    }
}

impl Witness {
    pub fn new(env: &Env, notebook: Arc<dyn Notebook>, member: Member, copy: Option<String>) -> Self {
        let (writing, is_dirty, open_call, report, revoked) = Default::default();
        Self(Arc::new(Inner {
            env: env.clone(),
            notebook,
            member,
            copy,
            writing,
            is_dirty,
            open_call,
            report,
            revoked,
        }))
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce(&Inner) -> T + Send + 'static) -> T {
        let inner = self.0.clone();
        self.0.env.blocking(move || work(&inner)).await
    }

    /// Fails if it objects to `first`. If not, it gives its notes. It writes nothing.
    async fn judge(&self, first: &dyn Disk) -> Result<Option<(RollCall, Notes)>> {
        let Some(mut call) = first.attend(None).await? else { return Ok(None) };
        loop {
            let line = call.line();
            let reading =
                move |inner: &Inner| inner.recall_revocations(line).and_then(|_| inner.notebook.read(line));
            let notes = self.blocking(reading).await;
            let notes = Notes::from_iter(notes.map_err(|error| self.0.unable(error))?);
            let stance = call.stance(&notes);
            if !stance.objects() {
                return Ok(Some((call, notes)));
            }
            // Another process may have noted a later round than we knew of.
            match first.attend(None).await? {
                Some(later) if later.round != call.round => call = later,
                _ => return Err(self.0.refusal(&stance)),
            }
        }
    }

    /// Fails if it objects to `first`. If not, the disk is told how far its journal must reach.
    pub async fn refuse_old_disk(&self, first: &dyn Disk) -> Result<()> {
        match self.judge(first).await?.and_then(|(call, notes)| notes.written(call.roster.timeline)) {
            Some(written) => first.tell(written).await,
            None => Ok(()),
        }
    }

    /// Notes the furthest that this process has known `first` to be. A leader does so durably, and acknowledges nothing before that.
    pub async fn note(&self, first: &dyn Disk) -> Result<()> {
        let mut doubt = None;
        loop {
            // In this order, so that a disk with that progress has the journal so far.
            let (written, progress) = (first.written(), first.progress());
            let known =
                self.0.open_call.lock().clone().filter(|call| call.past.now.boot_id == progress.boot_id);
            if let Some(call) = known {
                if let Some((_, stance)) = doubt.take_if(|(round, _)| *round == call.round) {
                    return Err(self.0.refusal(&stance));
                }
                let (round, note) = (call.round, Note { timeline: call.roster.timeline, progress, written });
                let writing = self.blocking(move |inner| {
                    let objection = inner.write(call.line(), note, |it| call.objection(it))?;
                    if inner.member.role == Role::Server {
                        inner.notebook.sync()?;
                    }
                    Ok(objection)
                });
                let Some(stance) = self.unless_stuck(writing).await? else { return Ok(()) };
                doubt = Some((round, stance));
            }
            let Some(call) = first.attend(None).await? else { return Ok(()) };
            let is_open = call.phase == Phase::Open;
            *self.0.open_call.lock() = is_open.then(|| Arc::new(call));
            if !is_open {
                self.0.env.sleep(PAUSE).await;
            }
        }
    }

    async fn unless_stuck<T>(&self, work: impl Future<Output = io::Result<T>>) -> Result<T> {
        let mut work = std::pin::pin!(work);
        for _ in 0..MOST_PAUSES {
            if let Ok(done) = self.0.env.timeout(PAUSE, &mut work).await {
                return done.map_err(|error| self.0.unable(error));
            }
        }
        Err(self.0.unable("the state directory doesn't answer"))
    }

    /// Notes, durably, all the keys that this process refuses.
    pub async fn note_revocations(&self, line: Line) -> Result<()> {
        self.unless_stuck(self.blocking(move |inner| inner.share_revocations(line))).await
    }

    /// Makes the notes durable, if any is new.
    async fn sync(&self) -> Result<()> {
        if self.0.is_dirty.swap(false, SeqCst) {
            self.blocking(|inner| inner.notebook.sync()).await.map_err(|error| self.0.unable(error))?;
        }
        Ok(())
    }

    /// For a node that has joined. It may never flush `first` itself, so it asks for the progress when the journal has grown.
    pub async fn follow(&self, first: &dyn Disk) -> Error {
        let mut noted = None;
        loop {
            let known = Some((first.written(), self.0.env.revocations().count()));
            if std::mem::replace(&mut noted, known) != known {
                let noting = async {
                    first.lead().await?;
                    self.note(first).await?;
                    self.sync().await
                };
                if let Err(error) = noting.await {
                    return error;
                }
            }
            self.0.env.sleep(INTERVAL).await;
        }
    }

    /// For a process that is stopping: a last note, if that is quickly done. A server also takes its leave of the roster.
    pub async fn finish(&self, first: &dyn Disk) {
        let noting = async {
            let leave = self.0.report.lock().take().map(|last| Report { stance: Stance::Leaving, ..last });
            let patience = if leave.is_some() { INTERVAL / 2 } else { PAUSE };
            let asking = self.0.env.timeout(patience, first.attend(leave));
            if let Ok(Ok(Some(call))) = asking.await
                && self.0.open_call.lock().as_ref().is_some_and(|known| known.round == call.round)
            {
                let _ = self
                    .blocking(move |inner| inner.write(call.line(), call.note(), |it| call.objection(it)))
                    .await;
            }
            self.sync().await
        };
        let _ = self.0.env.timeout(INTERVAL, noting).await;
    }
}
