//! Gives an operator's claim to a volume's disks, named or not. It is judged whole before any has it. The first disk has
//! it last, since it then opens.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture, try_join_all};
use shoal_env::Env;
use shoal_format::witness::{Claim, ClaimKind, Phase, why_other_line};

use super::{Labelled, PAUSE};
use crate::added::{copy_id, may_be_anothers};
use crate::recover::refuse_old_among;
use crate::{
    Access, Device, Disk, Error, Progress, Result, Volume, device, is_rbd, is_same, notes, read_signpost,
};

/// Several of a leader's beats.
const BEATS: Duration = Duration::from_secs(1);
/// How long a claim waits for another to end.
const TURN_TIME: Duration = Duration::from_secs(30);
/// A disk that was left behind may well be gone, so it is waited for no longer.
const FORMER_TIME: Duration = Duration::from_secs(20);
/// For a volume that is read whole.
const CACHE_BYTES: u64 = 512 << 20;

/// Returns once the volume is open. If it is refused, nothing has changed. One that is interrupted must be given again.
/// With the name of a `copy`, it changes no disk but that copy's.
pub async fn claim(env: &Env, devices: &[Arc<dyn Device>], claim: &Claim, copy: Option<&str>) -> Result<()> {
    claim_after(env, devices, claim, copy, &|_| Box::pin(async { Ok(()) })).await
}

/// The same. If a disk [may be half a copy](crate::Lineage::may_be_cut_short), `inspect` is given the volume once nothing
/// else stands in the way, and may refuse the claim. A claim of a copy is exempt, since that is how one is salvaged.
pub async fn claim_after<'a>(
    env: &Env,
    devices: &[Arc<dyn Device>],
    claim: &Claim,
    copy: Option<&str>,
    inspect: &(dyn Fn(Volume) -> BoxFuture<'a, Result<()>> + Sync),
) -> Result<()> {
    let _turn = take_turn(env, devices).await?;
    let named = Labelled::open_all(devices).await?;
    let first = named[0].clone();
    let claim = &Claim { kind: within_copy(&claim.kind, copy, &first)?, ..claim.clone() };
    let disks = Disks::find(env, named, &claim.kind).await?;
    let further = Vec::from_iter(disks.all().skip(1).filter(|it| !it.is_removed()));

    let unproven = disks.if_unproven().await?.filter(|_| !matches!(claim.kind, ClaimKind::Copy(_)));
    let refuse_unless_whole = || OptionFuture::from(unproven.clone().map(inspect));

    let stays_in_line = claim.kind.copy(first.disk.copy().as_ref()).map(|it| it.id) == copy_id(&*first.disk);
    if claim.kind.overrules() && stays_in_line {
        let mut rolled_back = Vec::new();
        for disk in &further {
            let opened = disk.device.open(Access::Observer).await;
            rolled_back.extend(matches!(opened, Err(Error::Failed { .. })).then_some(*disk));
        }
        // The first disk opens by itself if only others have gone back.
        if !rolled_back.is_empty() && first.why_closed().await?.is_none() {
            refuse_disks_in_use(env, &Vec::from_iter(&disks.formers), &claim.kind).await?;
            disks.judge(&rolled_back, claim).await?;
            refuse_unless_whole().await.transpose()?;
            disks.give(env, &rolled_back, claim).await?;
            return disks.close_formers(env).await;
        }
    }

    first.disk.check_claim(&first.label, claim).await?;
    let mut idle = Vec::new();
    for disk in &disks.unnamed {
        if claim.kind.overrules() || !is_led_by_survivor(disk, &first).await? {
            idle.push(disk);
        }
    }
    match claim.kind {
        ClaimKind::Copy(_) => idle.clone_from(&further),
        // On Ceph the claim closes the former first image too, and so ends its leader.
        _ if is_rbd(first.device.name()) => {}
        _ => idle.extend(&disks.formers),
    }
    refuse_disks_in_use(env, &idle, &claim.kind).await?;
    disks.judge(&further, claim).await?;
    refuse_unless_whole().await.transpose()?;
    disks.give(env, &further, claim).await?;
    if is_rbd(first.device.name()) {
        // A rival, or the former leader, can still have it refused here. They need the former disks until then.
        first.disk.claim(&first.label, claim).await?;
        return disks.close_formers(env).await;
    }
    disks.close_formers(env).await?;
    first.disk.claim(&first.label, claim).await
}

/// The volume, for reading, if `first` is closed, would open without a claim, and has a disk that may be half a copy.
pub async fn unproven_volume(
    env: &Env,
    devices: &[Arc<dyn Device>],
    first: &Labelled,
) -> Result<Option<Volume>> {
    if first.disk.attend(None).await?.is_none_or(|call| call.phase != Phase::Vouching) {
        return Ok(None);
    }
    let finding = async { Disks::find(env, Labelled::open_all(devices).await?, &ClaimKind::Latest).await };
    // A first disk that is beyond doubt doesn't wait for the others.
    let disks = match first.disk.may_be_cut_short().await? {
        true => Some(finding.await?),
        false => env.timeout(BEATS, finding).await.ok().and_then(Result::ok),
    };
    OptionFuture::from(disks.as_ref().map(Disks::if_unproven)).await.unwrap_or(Ok(None))
}

/// Waits for other claims to end, and holds off later ones until the result is dropped. Two could each get some of the disks.
async fn take_turn(env: &Env, devices: &[Arc<dyn Device>]) -> Result<Labelled> {
    let (first, until) = (Labelled::first(devices).await?, env.now() + TURN_TIME);
    while !first.disk.take_turn_to_claim().await? {
        if env.now() >= until {
            return Err(Error::Volume("another claim is under way; nothing was changed".into()));
        }
        env.sleep(PAUSE).await;
    }
    Ok(first)
}

/// What a claim comes to for a process that was given `--copy`. A copy is restored by being claimed as itself.
fn within_copy(kind: &ClaimKind, copy: Option<&str>, first: &Labelled) -> Result<ClaimKind> {
    let Some(name) = copy else { return Ok(kind.clone()) };
    let present = first.disk.copy();
    match (kind, why_other_line(copy, present.as_ref()), present) {
        (ClaimKind::Copy(new), ..) if new.name != name => {
            Err(Error::Volume(format!("the claim is of the copy `{}`, but --copy says `{name}`", new.name)))
        }
        (ClaimKind::Latest | ClaimKind::Restore, Some(why), _) => Err(Error::Volume(why)),
        (ClaimKind::Restore, _, Some(present)) => Ok(ClaimKind::Copy(present)),
        _ => Ok(kind.clone()),
    }
}

/// All that a claim is about.
struct Disks {
    /// The founders, and those that signposts lead to, by index.
    chain: Vec<Labelled>,
    /// Named, though no signpost leads to them.
    strays: Vec<Labelled>,
    /// Those of the chain that only signposts lead to.
    unnamed: Vec<Labelled>,
    /// What a signpost leads to, where the disk was named at another address. It may be the same disk.
    formers: Vec<Labelled>,
}

impl Disks {
    async fn find(env: &Env, mut chain: Vec<Labelled>, kind: &ClaimKind) -> Result<Self> {
        let (first, mut unnamed, mut formers) = (chain[0].clone(), Vec::new(), Vec::new());
        let mut strays = chain.split_off(first.label.disks);
        let (before, after) = (copy_id(&*first.disk), kind.copy(first.disk.copy().as_ref()).map(|it| it.id));
        // Its signposts lead to its original's disks.
        let is_new_copy = after.is_some() && after != before;
        while let Some(last) = chain.last()
            && let Some(signpost) = read_signpost(&*last.disk, &last.label).await?
        {
            let there = first.device.neighbour(&signpost).filter(|_| !is_new_copy);
            let Some(place) = strays.iter().position(|disk| disk.label == signpost.label) else {
                let disk = Labelled::open(there.ok_or_else(|| may_be_anothers(&signpost))?).await?;
                if disk.label != signpost.label || copy_id(&*disk.disk) != before {
                    return Err(may_be_anothers(&signpost));
                }
                unnamed.push(disk.clone());
                chain.push(disk);
                continue;
            };
            let disk = strays.remove(place);
            let has_moved = disk.device.name() != signpost.address;
            if is_new_copy && !has_moved && disk.disk.copy().is_none() {
                return Err(Error::Volume(format!(
                    "the volume's own disk {} was added at {}, so that is no copy; serve its copy at another address, and name that",
                    signpost.label.index, signpost.address
                )));
            }
            if let Some(there) = there.filter(|_| has_moved && !disk.is_removed())
                && let Ok(Ok(former)) = env.timeout(FORMER_TIME, Labelled::open(there)).await
                && (former.label, copy_id(&*former.disk)) == (disk.label, after)
            {
                formers.push(former);
            }
            chain.push(disk);
        }
        Ok(Self { chain, strays, unnamed, formers })
    }

    fn all(&self) -> impl Iterator<Item = &Labelled> {
        self.chain.iter().chain(&self.strays)
    }

    /// Fails unless these `further` disks would take the claim, and a server would then take all the disks.
    async fn judge(&self, further: &[&Labelled], claim: &Claim) -> Result<()> {
        try_join_all(further.iter().map(|it| it.disk.check_claim(&it.label, claim))).await?;
        if further.is_empty() {
            return Ok(());
        }
        notes::require_together(&Vec::from_iter(self.all().map(|it| (&*it.disk, &it.label)))).await?;
        refuse_old_among(&self.volume(0)).await.map(drop)
    }

    fn volume(&self, cache_bytes: u64) -> Volume {
        Volume::new(self.chain.iter().map(|it| (it.disk.clone(), it.label)).collect(), cache_bytes)
    }

    /// Their volume, if any of them may be half a copy.
    async fn if_unproven(&self) -> Result<Option<Volume>> {
        let doubts = try_join_all(self.chain.iter().map(|it| it.disk.may_be_cut_short())).await?;
        Ok(doubts.contains(&true).then(|| self.volume(CACHE_BYTES)))
    }

    /// Gives it to them, and has the first disk note which were taken. A disk that they replace may be out of reach, or
    /// at an address that only some server knows.
    async fn give(&self, env: &Env, further: &[&Labelled], claim: &Claim) -> Result<()> {
        // In order, so that a claim which loses the first of them to a rival takes no other.
        for it in further {
            it.disk.claim(&it.label, claim).await?;
        }
        let (first, mut progress) = (&self.chain[0], vec![Progress::default(); self.chain.len()]);
        for it in self.chain[1..].iter().filter(|it| !it.is_removed()) {
            progress[it.label.index] = open_anew(env, it).await?.progress();
        }
        let note = notes::of_claim(&*first.disk, &first.label, progress).await?;
        first.disk.note_of_claim(Some(note)).await.map(drop)
    }

    /// A server that isn't told of a move would use them.
    async fn close_formers(&self, env: &Env) -> Result<()> {
        for former in &self.formers {
            let claimed = open_anew(env, &self.chain[former.label.index]).await?;
            let closing = async {
                match open_anew(env, former).await {
                    Ok(other) if !is_same(&*claimed, &*other).await? => former.disk.close().await,
                    // Or it is closed already.
                    _ => Ok(()),
                }
            };
            env.timeout(FORMER_TIME, closing).await.map_err(|_| Error::Unreachable {
                disk: former.device.name().into(),
                why: "it doesn't answer".into(),
            })??;
        }
        Ok(())
    }
}

async fn open_anew(env: &Env, it: &Labelled) -> Result<Arc<dyn Disk>> {
    device(env, it.device.name()).open(Access::Observer).await
}

/// Whether the leader of `further` is the one that `first` had before its store restarted. It goes on beating on further disks
/// while it waits. A copy of `first` has the same term, but that leader doesn't answer the copy's roll call.
async fn is_led_by_survivor(further: &Labelled, first: &Labelled) -> Result<bool> {
    let Some(call) = first.disk.attend(None).await? else { return Ok(false) };
    let (ours, theirs) = (first.disk.lead().await?, further.disk.lead().await?);
    Ok(ours.term == theirs.term && theirs.address.is_some_and(|address| call.is_leader_present(&address)))
}

/// Nobody leads the first disk yet, so a disk that is led belongs with another.
async fn refuse_disks_in_use(env: &Env, disks: &[&Labelled], kind: &ClaimKind) -> Result<()> {
    let leads = || try_join_all(disks.iter().map(|it| it.disk.lead()));
    let before = leads().await?;
    if before.iter().any(|lead| lead.address.is_some()) {
        env.sleep(BEATS).await;
    }
    let Some(index) = before.iter().zip(leads().await?).position(|(before, after)| *before != after) else {
        return Ok(());
    };
    let advice =
        if let ClaimKind::Copy(_) = kind { "so that is no copy" } else { "so stop its servers first" };
    let disk = disks[index].device.name();
    Err(Error::Volume(format!("a leader is using the disk at {disk}, {advice}; nothing was changed")))
}
