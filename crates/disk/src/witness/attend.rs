//! How the witness of a store or a server answers the first disk's roll call, for as long as its process runs.

use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc;
use shoal_env::{Lane, Task};
use shoal_format::VolumeId;
use shoal_format::release::Since;
use shoal_format::witness::{
    Line, Note, Notes, Phase, Report, Role, RollCall, Stance, WitnessId, why_other_line,
};

use super::{INTERVAL, Inner, Labelled, PAUSE, Witness};
use crate::{Disk, Error, Result, is_rbd};

/// What one attendance remembers from round to round.
#[derive(Default)]
struct Post {
    /// Where a server would lead from.
    address: Option<String>,
    /// A server's. Another volume's store may come to stand at the address.
    volume: Option<VolumeId>,
    /// Until the disk has opened.
    awaits_claim: Option<String>,
    /// The first disk's address.
    store: String,
    noted: Option<(Line, Note)>,
    /// The timeline and the boot's id of the last note that was made durable.
    signed: Option<(Line, u64, u64)>,
}

impl Inner {
    /// Whatever goes wrong is part of the report.
    fn report(&self, call: &RollCall, post: &mut Post) -> Report {
        post.awaits_claim.take_if(|_| call.phase == Phase::Open);
        let mut report = Report {
            round: call.round,
            id: WitnessId(0),
            member: self.member.clone(),
            address: post.address.clone(),
            copy: self.copy.clone(),
            awaits_claim: post.awaits_claim.clone(),
            stance: Stance::Unknown,
            timeline: 0,
            written: None,
            is_new_to_volume: Since(false),
            revoked: Since::default(),
        };
        if let Err(error) = self.fill_in(&mut report, call, post) {
            report.stance = Stance::Unable(error.to_string());
        }
        report
    }

    fn fill_in(&self, report: &mut Report, call: &RollCall, post: &mut Post) -> io::Result<()> {
        report.id = self.notebook.id()?;
        let (line, volume) = (call.next_line(), call.roster.volume);
        let notes = Notes::from_iter(self.notebook.read(line)?);
        let of_volume = match line.copy {
            Some(_) => Notes::from_iter(self.notebook.read(Line::of(volume, None))?),
            None => notes.clone(),
        };
        report.timeline = notes.timeline().max(of_volume.timeline());
        report.is_new_to_volume = Since(of_volume == Notes::default());
        let is_for_line = report.is_for(call.next_copy());
        if call.phase != Phase::Open {
            report.revoked.0 =
                self.recall_revocations(if is_for_line { line } else { Line::of(volume, None) })?;
        }
        if !is_for_line {
            return Ok(());
        }
        let former = || self.notebook.former_notes(volume, call.past.now.disk, &post.store);
        report.stance = match &call.phase {
            Phase::Signing(signing) if !signing.roster.members.contains_key(&report.id) => Stance::Unknown,
            Phase::Signing(_) | Phase::Open => self.sign(call, post)?,
            Phase::Vouching if call.upgrade.is_some() => {
                let former = former();
                let stance = former.amend(call.stance(&notes), &call.past);
                report.written = former.written().filter(|_| stance == Stance::Vouches);
                stance
            }
            Phase::Vouching
                if call.copy.is_none()
                    && !call.stance(&notes).objects()
                    && former().went_on_without(call.roster.timeline, &call.past) =>
            {
                Stance::Doubts
            }
            Phase::Vouching | Phase::Disproved => call.stance(&notes),
        };
        // Two stores of one line: one of them has a copy, and its word must not close the other.
        if report.stance == Stance::Vouches
            && self.member.role == Role::Store
            && self.notebook.is_in_use(line)
        {
            let why = "another store with the same state directory is serving this volume. Stop that, \
                       or if this disk is a copy: shoal claim copy NAME";
            report.stance = Stance::Busy(why.into());
        }
        if report.stance != Stance::SawMore && !call.phase.is_overruling() {
            report.written = notes.written(call.roster.timeline).or(report.written);
        }
        Ok(())
    }

    /// Brings our note up to date. The first of a boot is made durable at once.
    fn sign(&self, call: &RollCall, post: &mut Post) -> io::Result<Stance> {
        let (line, note) = (call.next_line(), call.note());
        self.share_revocations(line)?;
        if post.noted != Some((line, note)) {
            if let Some(objection) = self.write(line, note, |notes| call.objection(notes))? {
                return Ok(objection);
            }
            post.noted = Some((line, note));
        }
        let boot = Some((line, note.timeline, note.progress.boot_id));
        if post.signed != boot {
            self.notebook.sync()?;
            post.signed = boot;
        }
        Ok(Stance::Signed)
    }
}

impl Witness {
    /// For a store, whose disk has a roster. It ends only if the store does.
    pub async fn attend_own(&self, disk: &dyn Disk) -> Error {
        let mut said = None;
        let tell = |call: &RollCall, _: &Report| {
            let why = call.why_closed().filter(|_| call.is_stuck());
            if why.is_some() && why != said {
                said = why.inspect(|why| tracing::warn!("{why}"));
            }
            Ok(())
        };
        self.attend(disk, Post::default(), tell).await
    }

    /// For a server at `address`. Returns once the disk is open, and has us on its roster. Until then `on_closed` is told of
    /// each new reason. The task goes on attending, and ends if this server must. With `awaits_claim`, a reason, only a claim opens the disk.
    pub async fn join(
        &self,
        first: &Labelled,
        address: &str,
        awaits_claim: Option<String>,
        mut on_closed: impl FnMut(&str),
    ) -> Result<Task<Error>> {
        let env = &self.0.env;
        if first.disk.attend(None).await?.is_none() {
            if !is_rbd(first.disk.name()) {
                return Err(Error::Volume(format!(
                    "the store at {} must be started again",
                    first.disk.name()
                )));
            }
            first.until_open(env, None, on_closed).await?;
            return Ok(env.start(Lane::Prompt, std::future::pending()));
        }
        // Why the disk is closed, or nothing once we have joined.
        let ((tell, mut news), witness) = (mpsc::unbounded(), self.clone());
        let judge = move |call: &RollCall, ours: &Report| {
            if let Stance::Unable(why) = &ours.stance
                && !tell.is_closed()
            {
                return Err(witness.0.unable(why));
            }
            if call.phase != Phase::Open {
                let why =
                    why_other_line(ours.copy.as_deref(), call.next_copy()).or_else(|| call.why_closed());
                let _ = call.is_stuck().then(|| tell.unbounded_send(why));
            } else if let Some(why) = why_other_line(ours.copy.as_deref(), call.copy.as_ref()) {
                return Err(Error::Volume(why));
            } else if ours.stance.objects() {
                return Err(witness.0.refusal(&ours.stance));
            } else if call.roster.members.contains_key(&ours.id) {
                let _ = tell.unbounded_send(None);
            }
            Ok(())
        };
        let (address, volume) = (Some(address.into()), Some(first.label.volume));
        let post = Post { address, volume, awaits_claim, store: first.disk.name().into(), ..Post::default() };
        let (witness, disk) = (self.clone(), first.disk.clone());
        let attending = env.start(Lane::Prompt, async move { witness.attend(&*disk, post, judge).await });
        let mut said = String::new();
        loop {
            match news.next().await {
                Some(Some(why)) if why != said => {
                    on_closed(&why);
                    said = why;
                }
                Some(Some(_)) => {}
                Some(None) => return Ok(attending),
                None => return Err(attending.await),
            }
        }
    }

    /// `judge` is given each report that the store has taken, with the roll call that followed in the same round.
    async fn attend(
        &self,
        disk: &dyn Disk,
        mut post: Post,
        mut judge: impl FnMut(&RollCall, &Report) -> Result<()> + Send,
    ) -> Error {
        let reporting = async {
            let mut report: Option<Report> = None;
            loop {
                let call = disk.attend(report.clone()).await?;
                let Some(call) = call.filter(|it| post.volume.is_none_or(|ours| ours == it.roster.volume))
                else {
                    report = None;
                    self.0.env.sleep(PAUSE).await;
                    continue;
                };
                if let Some(ours) = report.filter(|ours| ours.round == call.round) {
                    judge(&call, &ours)?;
                }
                let call = Arc::new(call);
                let asked = call.clone();
                let ours;
                (ours, post) = self.blocking(move |inner| (inner.report(&asked, &mut post), post)).await;
                if call.phase == Phase::Open && ours.stance == Stance::Signed {
                    *self.0.open_call.lock() = Some(call);
                }
                *self.0.report.lock() = ours.address.is_some().then(|| ours.clone());
                report = Some(ours);
            }
        };
        let syncing = async {
            let mut has_failed = false;
            loop {
                self.0.env.sleep(INTERVAL).await;
                if let Err(error) = self.sync().await
                    && !std::mem::replace(&mut has_failed, true)
                {
                    tracing::warn!("{error}");
                }
            }
        };
        tokio::select! {
            biased;
            Err::<(), _>(error) = reporting => error,
            never = syncing => never,
        }
    }
}
