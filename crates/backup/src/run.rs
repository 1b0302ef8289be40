//! The steps of one run, and what the marker says between them.

use std::io::{self, ErrorKind};

use crate::complaints::{Complaints, is_lack_of_room, is_of_damage};
use crate::copy::Copier;
use crate::exceptions::{Exceptions, Reason};
use crate::marker::{Marker, Run};
use crate::read_back::{ReadBack, TURNS};
use crate::source::Source;
use crate::staging::Staging;
use crate::succession::Succession;
use crate::tree::Tree;
use crate::update::Update;
use crate::{Done, Options, Progress};

pub struct Backup<'a> {
    pub source: &'a Source,
    pub copy: &'a Tree,
    pub staging: &'a Staging<'a>,
    pub marker: Marker,
    pub progress: &'a Progress,
}

impl Backup<'_> {
    /// Fails at its end if it leaves exceptions.
    pub fn run(mut self, &Options { quick, repair, .. }: &Options) -> io::Result<Done> {
        self.marker.own_unfinished_run(self.copy)?;
        let snapshots = self.source.snapshots()?;
        let Marker { equals, run, .. } = &self.marker;
        let needed = || equals.iter().chain(run.iter().map(|run| &run.snapshot));
        let are_kept = needed().all(|name| snapshots.contains(name));
        let mut can_go_on = !repair && are_kept && needed().all(|name| self.source.tree(name).is_ok());
        let is_first = !self.marker.has_had_a_run();
        if can_go_on && run.is_some() {
            // What it can't do is tried again below, and reported then.
            match self.finish(false, false) {
                // It would meet the same obstacle each time.
                Err(error)
                    if is_lack_of_room(error.kind())
                        || is_of_damage(&error)
                        || self.is_stuck_at_a_move(&error) =>
                {
                    can_go_on = false
                }
                outcome => drop(outcome?),
            }
        }

        let began = self.marker.next_tick(self.copy)?;
        let mut exceptions = if repair { Exceptions::default() } else { self.exceptions()? };
        let is_due = self.marker.is_survey_due() || exceptions.unread().next().is_some();
        let is_surveyed = !quick || !can_go_on || is_first || is_due;
        let had_kept = exceptions.paths.values().any(Reason::keeps);
        let read_back = ReadBack::default();
        if is_surveyed && !repair {
            exceptions = self.survey(exceptions, can_go_on, &read_back)?;
            self.marker.turn = (self.marker.turn + 1) % TURNS;
        }

        // The marker changes only once there is a snapshot, so a run that fails before that leaves no trace.
        self.source.delete_snapshots(&self.marker)?;
        let history = self.source.history()?;
        let snapshot = self.source.create_snapshot(&self.marker)?;
        let (now, earlier) = (self.source.history()?, self.marker.history.as_ref());
        let latest = self.marker.run.as_ref().and_then(|run| run.history.as_ref()).or(earlier);
        let may_be_restored = !are_kept && now.may_be_restored_since(latest);
        let may_have_lost =
            !repair && !is_first && (may_be_restored || now.is_harmed_since(earlier.or(latest)));
        // A run that is given up may have moved the files that are kept.
        let has_moved = self.marker.run.as_ref().is_some_and(|run| run.has_detached);
        if may_have_lost || has_moved && had_kept {
            exceptions.suspect_losses(self.marker.last_time());
        }
        if may_have_lost || !can_go_on {
            self.marker.equals = None;
        }
        self.marker.forget_run();
        self.marker.run = Some(Run {
            snapshot: snapshot.clone(),
            has_detached: false,
            began: Some(began),
            history: Some(history),
        });
        self.marker.may_remove = !is_first;
        self.marker.home = self.source.home.clone().or(self.marker.home.take());
        self.staging.tidy(self.marker.exceptions.as_deref())?;
        self.marker.exceptions = exceptions.save(self.staging)?;
        self.marker.save(self.copy)?;
        let compares_all = self.marker.equals.is_none();
        self.finish(is_surveyed, repair)?.into_result()?;
        let is_all_checked = compares_all || is_surveyed && !read_back.has_skipped.into_inner();
        Ok(Done { snapshot, read_back: read_back.files.into_inner(), is_all_checked })
    }

    fn is_stuck_at_a_move(&self, error: &io::Error) -> bool {
        use ErrorKind::{CrossesDevices, InvalidInput, PermissionDenied, ResourceBusy};
        self.marker.run.as_ref().is_some_and(|run| !run.has_detached)
            && matches!(error.kind(), CrossesDevices | InvalidInput | PermissionDenied | ResourceBusy)
    }

    fn exceptions(&self) -> io::Result<Exceptions> {
        Exceptions::load(self.staging, self.marker.exceptions.as_deref())
    }

    /// Adds what others have changed to the `known` exceptions.
    fn survey(&self, known: Exceptions, has_snapshot: bool, read_back: &ReadBack) -> io::Result<Exceptions> {
        let snapshot = self.marker.equals.as_ref().filter(|_| has_snapshot);
        let original =
            snapshot.map_or_else(|| Tree::open(&self.copy.top()?.path()), |name| self.source.tree(name))?;
        let copier = Copier::new(self, original, known)?;
        copier.survey(snapshot.is_some(), read_back)?;
        let mut all = copier.known;
        all.add_survey(copier.found.into_inner(), self.marker.attempts());
        Ok(all)
    }

    /// `None` if everything must be compared instead.
    fn changes(&mut self, until: &str) -> io::Result<Option<Vec<shoal_node::Changed>>> {
        let Some(since) = &self.marker.equals else { return Ok(None) };
        match self.source.changes(since, until, self.progress) {
            Ok(Some(changes)) => return Ok(Some(changes)),
            Ok(None) => {}
            Err(error) if matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock) => {
                return Err(error);
            }
            Err(_) => {
                // Unless the mount itself has failed, that is damage.
                self.source.history()?;
                let mut exceptions = self.exceptions()?;
                exceptions.suspect_losses(self.marker.last_time());
                self.marker.exceptions = exceptions.save(self.staging)?;
            }
        }
        (self.marker.equals, self.marker.may_remove) = (None, true);
        self.marker.save(self.copy).map(|_| None)
    }

    /// Completes the marker's run. `is_surveyed` says that the exceptions had all that others had changed as it began.
    fn finish(&mut self, is_surveyed: bool, is_repair: bool) -> io::Result<Complaints> {
        let Self { source, copy, staging, .. } = *self;
        let run = self.marker.run.clone().expect("one has begun");
        let changes = self.changes(&run.snapshot)?;
        let before = self.exceptions()?;
        if changes.is_none() && matches!(before.covering(b"."), Some(Reason::Lost(_))) {
            staging.keep_all()?;
        }
        let update = changes.as_deref().map(|changes| Update::new(changes, &before));
        let known = update.as_ref().map_or_else(|| before.clone(), |update| update.carry_over(&before));
        let mut copier = Copier::new(self, source.tree(&run.snapshot)?, known)?;
        (copier.has_changes, copier.removes_kept) = (update.is_some(), is_repair);
        if update.is_none() || !before.paths.is_empty() {
            // Without it more is kept.
            copier.succession = Succession::find(source, &self.marker, &run.snapshot).unwrap_or(None);
            copier.known.forget_inodes(|ino| copier.succession.as_ref().is_some_and(|it| it.has_spared(ino)));
        }
        if let Some(update) = update.as_ref().filter(|_| !run.has_detached) {
            copier.detach(update, &before)?;
            self.marker.run = Some(Run { has_detached: true, ..run.clone() });
        }
        let shows_flags = copier.original.top()?.flags()?.is_some();
        let lacks_flags = shows_flags && update.is_some() && !self.marker.has_flags;
        self.marker.syncing(copy, || {
            let (mut has_removed, mut failed) = (pass(&copier, update.as_ref())?, usize::MAX);
            // What was removed has made room, in which more files may be replaced.
            while has_removed
                && copier.complaints.lock().lack_room()
                && copier.found.lock().paths.len() < failed
            {
                copier.begin_again();
                failed = copier.known.paths.len();
                has_removed = pass(&copier, Some(&Update::new(&[], &before)))?;
            }
            if lacks_flags && source.history()?.has_flags { copier.add_flags() } else { Ok(()) }
        })?;

        let mut complaints = copier.complaints.into_inner();
        for (path, reason) in before.paths.iter().filter(|(_, reason)| **reason == Reason::Removed) {
            complaints.add(path, &reason.error());
        }
        if staging.holds_kept()? {
            complaints.add(".shoal-kept-…".as_bytes(), &Reason::Lost(self.marker.last_time()).error());
        }
        let marker = &mut self.marker;
        marker.has_flags = shows_flags;
        if is_surveyed || changes.is_none() {
            marker.verified = marker.next_tick(copy)?;
        }
        marker.exceptions =
            Exceptions { attempts: before.attempts, ..copier.found.into_inner() }.save(staging)?;
        (marker.equals, marker.history, marker.may_remove) = (Some(run.snapshot), run.history, false);
        marker.run = None;
        marker.top_mtime = copier.original.top()?.mtime();
        let list = marker.exceptions.clone();
        let clear_up = || {
            staging.tidy(list.as_deref())?;
            if list.is_none() { staging.remove_former().map(drop) } else { Ok(()) }
        };
        if staging.holds_files()? {
            // Those may be further names of files that stay, whose `ctime` then moves.
            marker.prolonging_attempt(copy, clear_up)?;
        } else {
            marker.save(copy).and_then(|_| clear_up())?;
        }
        source.delete_snapshots(marker).map(|()| complaints)
    }
}

/// Applies the `update` and compares the known exceptions, or else compares everything. True if anything was to be removed.
fn pass(copier: &Copier, update: Option<&Update>) -> io::Result<bool> {
    if copier.original.find(&copier.staging.path)?.is_some() {
        let why = io::Error::other("a backup needs this name for itself; rename the original");
        copier.fail(&copier.staging.path, Reason::Unfinished, why);
    }
    copier.known.unread().for_each(|(path, reason)| copier.fail(path, *reason, reason.error()));
    update.map(|update| copier.attach(update)).transpose()?;
    let mut roots = if update.is_some() { copier.known.topmost() } else { vec![b".".into()] };
    roots.retain(|path| *path != copier.staging.path && copier.known.unread_since(path).is_none());
    copier.copy_all(roots)?;
    copier.put_linked()?;
    let has_removed =
        copier.remove_spent(update.map(|update| update.deleted(&copier.known)).unwrap_or_default())?;
    copier.name_kept_files()?;
    copier.finish_later(b".");
    copier.finish_directories().map(|()| has_removed)
}
