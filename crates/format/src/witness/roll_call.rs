//! What a first disk's store makes of its witnesses: when it opens, what a claim allows, and who may lead.
//!
//! Opening takes two rounds. In the first every member vouches, and nothing is written, so a disk that is refused leaves no
//! trace. In the second the store records a new boot, and each member notes that durably. After that no other copy of the
//! disk can get their word.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Claim, ClaimKind, Fork, Line, Member, Note, Notes, Past, Role, Roster, Stance, WitnessId, advice_for,
    old_disk, why_other_line,
};
use crate::machine_keys::KeyId;
use crate::release::Since;
use crate::reservation::{Progress, Written};

/// The first formats whose servers, and whose stores, kept notes.
const SERVERS_NOTE_SINCE: u32 = 8;
const STORES_NOTE_SINCE: u32 = 9;

/// In [`Claim::without`], all the witnesses of a copy's original, if the copy doesn't know them.
const UNKNOWN_ORIGINALS: &str = "the-original";

/// What a store tells whoever asks about its first disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// Drawn whenever the phase changes. Only reports that answer it count.
    pub round: u64,
    pub phase: Phase,
    pub roster: Roster,
    /// For a disk that has never had a member: its format.
    pub upgrade: Option<u32>,
    pub copy: Option<Fork>,
    pub past: Past,
    pub written: Option<Written>,
    /// From the processes that are attending.
    pub reports: Vec<Report>,
    /// For a copy: the members that the volume had. A claim that puts the copy in its place needs those.
    pub originals: Since<17, BTreeMap<WitnessId, Member>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Vouching,
    Signing(Signing),
    Open,
    /// A client has seen the disk further on, or a leader has found its journal short. Only a claim that overrules helps.
    Disproved,
}

impl Phase {
    /// Whether a claim is under way that nothing can disprove.
    pub fn is_overruling(&self) -> bool {
        matches!(self, Self::Signing(signing) if signing.overrules())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signing {
    pub claim: Option<ClaimKind>,
    /// What the disk will have once it is open. All its members must sign.
    pub roster: Roster,
}

impl Signing {
    pub fn overrules(&self) -> bool {
        self.claim.as_ref().is_some_and(ClaimKind::overrules)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub round: u64,
    pub id: WitnessId,
    pub member: Member,
    /// Where a server would lead from. It also tells apart servers that share a directory.
    pub address: Option<String>,
    /// The process's `--copy`.
    pub copy: Option<String>,
    /// Why the disk must not open by itself, whoever vouches for it.
    pub awaits_claim: Option<String>,
    pub stance: Stance,
    /// The highest that it has noted, of the disk's line or of the volume's own.
    pub timeline: u64,
    /// How far the journal must reach, by its notes.
    pub written: Option<Written>,
    /// It has no notes of the volume itself, whichever line the disk is of.
    pub is_new_to_volume: Since<17, bool>,
    /// While the disk is closed, since it may be a backup that lacks them: the keys that are revoked.
    pub revoked: Since<17, Vec<KeyId>>,
}

impl Report {
    /// A store that wasn't told of a copy serves whichever its disk is.
    pub fn is_for(&self, copy: Option<&Fork>) -> bool {
        self.member.role == Role::Store && self.copy.is_none()
            || why_other_line(self.copy.as_deref(), copy).is_none()
    }
}

/// What a store is to do next. Each is durable before anybody hears of it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Record a new boot, and ask for signatures.
    Start(Signing),
    Open(Signing),
    Enrol(WitnessId, Member),
}

impl RollCall {
    pub fn line(&self) -> Line {
        Line::of(self.roster.volume, self.copy.as_ref())
    }

    /// The copy that the disk is, or is becoming.
    pub fn next_copy(&self) -> Option<&Fork> {
        match &self.phase {
            Phase::Signing(Signing { claim: Some(claim), .. }) => claim.copy(self.copy.as_ref()),
            _ => self.copy.as_ref(),
        }
    }

    pub fn next_line(&self) -> Line {
        Line::of(self.roster.volume, self.next_copy())
    }

    /// What a witness with these notes makes of the disk as it is.
    pub fn stance(&self, notes: &Notes) -> Stance {
        self.stance_on(self.roster.timeline, notes)
    }

    fn stance_on(&self, timeline: u64, notes: &Notes) -> Stance {
        if !matches!(self.phase, Phase::Open | Phase::Signing(_)) {
            return notes.stance(timeline, self.roster.opened, &self.past);
        }
        // This boot is still running, and may have gone on since the call.
        let now = Progress { flushes: u64::MAX, saves: u64::MAX, ..self.past.now };
        notes.stance(timeline, self.roster.opened, &Past { now, boots: self.past.boots.clone() })
    }

    /// What a witness is to write, of [`Self::next_line`], while the disk is being signed for or is open.
    pub fn note(&self) -> Note {
        let (timeline, progress) = (self.roster.timeline, self.past.now);
        match &self.phase {
            Phase::Signing(signing) => {
                let written = self.written.filter(|_| !signing.overrules());
                Note { timeline: signing.roster.timeline, progress, written }
            }
            _ => Note { timeline, progress, written: self.written },
        }
    }

    /// Why a witness with these notes, of that line, must not write it.
    pub fn objection(&self, notes: &[Note]) -> Option<Stance> {
        let timeline = self.note().timeline;
        if matches!(self.phase, Phase::Signing(Signing { claim: Some(ClaimKind::Latest), .. })) {
            // A signature of this very claim must not hide what another process has seen meanwhile.
            let earlier = Notes::from_iter(notes.iter().copied().filter(|note| note.timeline < timeline));
            if self.stance(&earlier) == Stance::SawMore {
                return Some(Stance::SawMore);
            }
        }
        Some(self.stance_on(timeline, &notes.iter().copied().collect())).filter(Stance::objects)
    }

    fn present<'a>(&'a self, copy: Option<&'a Fork>) -> impl Iterator<Item = &'a Report> + Clone {
        self.reports.iter().filter(move |report| report.round == self.round && report.is_for(copy))
    }

    fn says(&self, id: WitnessId, stance: &Stance) -> bool {
        self.present(self.next_copy()).any(|report| report.id == id && report.stance == *stance)
    }

    pub fn next_step(&self) -> Option<Step> {
        let all_say = |roster: &Roster, stance| roster.members.keys().all(|id| self.says(*id, &stance));
        match &self.phase {
            Phase::Vouching if self.awaits_claim().is_some() => None,
            Phase::Vouching => {
                let roster = match self.upgrade {
                    Some(format) => self.first_roster(format)?,
                    None => self.roster.clone(),
                };
                // A crash may have come before `mkfs` enrolled the store. It had written no label then.
                (self.upgrade.is_some() || all_say(&roster, Stance::Vouches))
                    .then_some(Step::Start(Signing { claim: None, roster }))
            }
            Phase::Signing(signing) => {
                all_say(&signing.roster, Stance::Signed).then(|| Step::Open(signing.clone()))
            }
            Phase::Open => self
                .present(self.copy.as_ref())
                .find(|report| {
                    report.stance == Stance::Signed && !self.roster.members.contains_key(&report.id)
                })
                .map(|report| Step::Enrol(report.id, report.member.clone())),
            Phase::Disproved => None,
        }
    }

    fn awaits_claim(&self) -> Option<&str> {
        self.present(self.copy.as_ref()).find_map(|report| report.awaits_claim.as_deref())
    }

    /// Whether the disk is of a format that nobody kept notes of.
    pub fn has_no_notes(&self) -> bool {
        self.upgrade.is_some_and(|format| format < SERVERS_NOTE_SINCE)
    }

    /// Whether the disk stays closed until another witness comes, or a claim.
    pub fn is_stuck(&self) -> bool {
        matches!(self.phase, Phase::Vouching | Phase::Disproved) && self.next_step().is_none()
    }

    /// A disk of an earlier release needs the word of its store and of one server, where that release kept their notes.
    /// If it kept neither's, only the operator can tell the disk from a backup.
    fn first_roster(&self, format: u32) -> Option<Roster> {
        (!self.has_no_notes()).then_some(())?;
        let present = self.present(None);
        let is_calm = |report: &Report| matches!(report.stance, Stance::Vouches | Stance::Unknown);
        present.clone().all(is_calm).then_some(())?;
        let pick = |role, since| {
            let is_enough = |report: &&Report| format < since || report.stance == Stance::Vouches;
            let report = present.clone().filter(|report| report.member.role == role).find(is_enough)?;
            Some((report.id, report.member.clone()))
        };
        let members = [pick(Role::Store, STORES_NOTE_SINCE)?, pick(Role::Server, SERVERS_NOTE_SINCE)?];
        Some(Roster { members: members.into(), ..self.roster.clone() })
    }

    /// Whether the store's own witness and a server have answered, and so could sign a claim of this kind.
    pub fn can_sign(&self, kind: &ClaimKind) -> bool {
        let has = |role| self.present(kind.copy(self.copy.as_ref())).any(|report| report.member.role == role);
        has(Role::Store) && has(Role::Server)
    }

    /// The members that haven't answered.
    pub fn absent(&self) -> impl Iterator<Item = (WitnessId, &Member)> {
        self.absent_among(&self.roster.members, self.next_copy())
    }

    fn absent_among<'a>(
        &'a self,
        members: &'a BTreeMap<WitnessId, Member>,
        copy: Option<&'a Fork>,
    ) -> impl Iterator<Item = (WitnessId, &'a Member)> {
        let is_present = move |id| self.present(copy).any(|report| report.id == id);
        members.iter().map(|(id, member)| (*id, member)).filter(move |(id, _)| !is_present(*id))
    }

    /// What is to be signed for `claim`, or why it is refused. Those who are present become the roster.
    pub fn allow(&self, Claim { kind, without }: &Claim) -> Result<Signing, String> {
        if self.phase == Phase::Open {
            return Err("the volume is open, and needs no claim. To claim it all the same, stop its servers, restart its \
                        first store, and start a server with --await-claim"
                .into());
        }
        let copy = kind.copy(self.copy.as_ref());
        if !self.can_sign(kind) {
            let flag = copy.map_or("no --copy".into(), |copy| format!("--copy {}", copy.name));
            return Err(format!(
                "a claim needs a server to witness it; start `shoal server` with {flag} first"
            ));
        }
        let present = self.present(copy);
        let counts =
            |report: &&Report| !matches!((kind, &report.stance), (ClaimKind::Copy(_), Stance::Busy(_)));
        if let Some(why) = present.clone().filter(counts).find_map(why_unable) {
            return Err(why);
        }
        if !kind.overrules() {
            let objector = present.clone().find(|report| report.stance == Stance::SawMore);
            if let Some(why) = self.why_disproved().or_else(|| objector.and_then(why_old)) {
                return Err(advice_for(copy, why));
            }
        }
        let absent = match copy {
            _ if Line::of(self.roster.volume, copy) == self.line() => Vec::from_iter(self.absent()),
            None => Vec::from_iter(self.absent_among(&self.originals.0, None)),
            // Nobody knows anything of a new copy.
            Some(_) => Vec::new(),
        };
        let is_named = |(id, member): &(WitnessId, &Member)| {
            without.iter().any(|name| *name == member.name || *name == id.to_string())
        };
        let replaces_unknown_original = self.copy.is_some() && copy.is_none() && self.originals.0.is_empty();
        if replaces_unknown_original
            && present.clone().any(|report| report.is_new_to_volume.0)
            && !without.iter().any(|name| name == UNKNOWN_ORIGINALS)
        {
            return Err(format!(
                "release 0.2.0 didn't record the witnesses of this copy's original, which can open again unless they take part. \
                 If that is stopped for good: shoal claim restore --without {}",
                [&without[..], &[UNKNOWN_ORIGINALS.into()]].concat().join(" --without ")
            ));
        }
        if !absent.iter().all(is_named) {
            let verb = if kind.overrules() { "restore" } else { "latest" };
            return Err(advice_for(copy, waiting_for(&absent, verb)));
        }
        let timelines = present.clone().map(|report| report.timeline);
        let timeline = timelines.fold(self.roster.timeline, u64::max).saturating_add(1);
        let members = BTreeMap::from_iter(present.map(|report| (report.id, report.member.clone())));
        let roster = Roster { timeline, members, ..Roster::empty(self.roster.volume, self.roster.opened) };
        Ok(Signing { claim: Some(kind.clone()), roster })
    }

    /// Whether the server at `address` has answered this round, as the member that last took the lead.
    pub fn is_leader_present(&self, address: &str) -> bool {
        let is_leader =
            |it: &Report| Some(it.id) == self.roster.leader && it.address.as_deref() == Some(address);
        self.present(self.copy.as_ref()).any(is_leader)
    }

    /// Whether the process at `address` may take the lead, and as which member. Until a server has joined, `mkfs` may.
    pub fn may_lead(&self, address: &str) -> Option<Option<WitnessId>> {
        (self.phase == Phase::Open).then_some(())?;
        let members = &self.roster.members;
        let mut there = self.present(self.copy.as_ref()).filter(|it| it.address.as_deref() == Some(address));
        match there.find(|report| report.stance == Stance::Signed && members.contains_key(&report.id)) {
            Some(report) => Some(Some(report.id)),
            None => members.values().all(|member| member.role != Role::Server).then_some(None),
        }
    }

    /// Whether a member that has left, or has long been silent, may be dropped: another leads, and has noted all that it can know.
    pub fn may_drop(&self, id: WitnessId) -> bool {
        self.phase == Phase::Open
            && self.roster.members.get(&id).is_some_and(|member| member.role == Role::Server)
            && self.roster.leader.is_some_and(|leader| leader != id && self.says(leader, &Stance::Signed))
    }

    /// For the operator. `None` if the disk is open.
    pub fn why_closed(&self) -> Option<String> {
        let present = self.present(self.next_copy());
        let members = match &self.phase {
            Phase::Open => return None,
            Phase::Signing(signing) => &signing.roster.members,
            Phase::Vouching | Phase::Disproved => &self.roster.members,
        };
        let mut counted =
            present.clone().filter(|report| self.upgrade.is_some() || members.contains_key(&report.id));
        let why = present.clone().find_map(why_old).or_else(|| self.why_disproved());
        let why = why.map(|why| advice_for(self.next_copy(), why));
        let why = why.or_else(|| counted.clone().find_map(why_doubted));
        let why = why.or_else(|| counted.clone().find_map(why_unable));
        let closed = |why: &str| format!("the volume is closed: {why}");
        let if_latest = |why: &str| closed(&format!("{why}. If this is the latest disk: shoal claim latest"));
        Some(why.unwrap_or_else(|| match &self.phase {
            Phase::Signing(_) => {
                let late = members.iter().filter(|(id, _)| !self.says(**id, &Stance::Signed));
                closed(&format!("waiting for {} to sign", list(late.map(|(id, member)| (*id, member)))))
            }
            _ if self.absent().next().is_some() => {
                closed(&waiting_for(&Vec::from_iter(self.absent()), "latest"))
            }
            _ if self.awaits_claim().is_some() => closed(self.awaits_claim().unwrap_or_default()),
            _ if self.upgrade.is_some() && !self.can_sign(&ClaimKind::Latest) => {
                closed("it is from an earlier release, and waits for a server of this one")
            }
            _ if self.has_no_notes() => if_latest("format 7 kept nothing that tells a disk from its backup"),
            _ => match counted.find(|report| report.stance != Stance::Vouches) {
                Some(report) => {
                    if_latest(&format!("{} has no note of this disk's last use", report.member.name))
                }
                None => closed("its store is starting"),
            },
        }))
    }

    fn why_disproved(&self) -> Option<String> {
        (self.phase == Phase::Disproved)
            .then(|| old_disk("it was rolled back, and lacks writes that were acknowledged"))
    }
}

fn waiting_for(absent: &[(WitnessId, &Member)], verb: &str) -> String {
    let flags = String::from_iter(absent.iter().map(|(_, member)| format!(" --without {}", member.name)));
    let (them, they_are) = if absent.len() > 1 { ("them", "they are") } else { ("it", "it is") };
    let proviso = if verb == "latest" { " and this is the latest disk" } else { "" };
    format!(
        "waiting for {}. Start {them}. If {they_are} gone for good{proviso}: shoal claim {verb}{flags}",
        list(absent.iter().copied())
    )
}

fn list<'a>(members: impl Iterator<Item = (WitnessId, &'a Member)>) -> String {
    Vec::from_iter(members.map(|(id, member)| format!("{} ({id})", member.name))).join(" and ")
}

fn why_old(Report { member, stance, .. }: &Report) -> Option<String> {
    stance.objection(&member.name)
}

/// Those notes don't tell the volume from its copies, so they prove nothing.
fn why_doubted(Report { member, stance, .. }: &Report) -> Option<String> {
    (*stance == Stance::Doubts).then(|| {
        format!(
            "this disk is old, by the notes of an earlier release: {} has seen it further on, or another in its place. \
             Put the latest back. Only if that other disk was a copy, or is to be given up: shoal claim latest",
            member.name
        )
    })
}

fn why_unable(Report { member, stance, .. }: &Report) -> Option<String> {
    let (Stance::Unable(why) | Stance::Busy(why)) = stance else { return None };
    Some(format!("{} can't be a witness: {why}", member.name))
}
