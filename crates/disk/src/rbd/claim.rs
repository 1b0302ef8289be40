//! Makes an image the volume, or a named copy, at an operator's word. Every call blocks.
//!
//! A claim closes its own image, then the one that the line names, then names its own, and only then opens that. So wherever
//! it is cut short no two are open, and it can be given again. A rival that comes later closes this claim's image in turn,
//! and the last step then fails.

use std::ffi::CStr;
use std::io;
use std::time::Duration;

use shoal_format::witness::{ClaimKind, Line, advice_for, old_disk};
use shoal_format::{VolumeId, superblock::Label};

use super::entry::{Entry, Furthest};
use super::image::Image;
use super::line::{Current, Pointer};
use super::record::{ADDRESS, BEAT, Record};
use super::{home, marks, stamp, tail};

/// A leader beats many times in this long.
const STILLNESS: Duration = Duration::from_secs(2);

/// The key of an image's metadata that names the copy which it is meant for. Nothing else tells a copy from an original
/// that was moved. Each claim uses it up, since `rbd cp` would pass it on.
const DECLARATION: &CStr = c"shoal.copy";

/// A refusal is for the operator.
pub type Verdict<T> = io::Result<Result<T, String>>;

/// The images that the line names, with what their records say.
struct Formers {
    pointers: Vec<Pointer>,
    entries: Vec<(Entry, Furthest)>,
}

/// Why the first image may not be led, if that is so.
pub fn why_closed(record: &Record, volume: VolumeId) -> io::Result<Option<String>> {
    let image = &record.image;
    let current = Pointer::read(image.pool(), line_of(image, volume)?)?.current;
    let own = stamp::judge(record)?.err();
    if own.is_none() && current == Some(Current::of(image)) {
        return Ok(None);
    }
    Ok(Some(match look_at_formers(record, volume, &ClaimKind::Latest)? {
        Err(why) => why,
        Ok(_) => own.unwrap_or_else(|| stamp::unclaimed("the pool doesn't know this image as the volume")),
    }))
}

/// Whether no pool has an object for the image's line, as after an earlier release.
pub fn is_unlisted(record: &Record, volume: VolumeId) -> io::Result<bool> {
    let (pool, line) = (record.image.pool(), line_of(&record.image, volume)?);
    Ok(Pointer::read(pool, line)?.current.is_none()
        && Pointer::read_all(pool, line)?.iter().all(|pointer| pointer.current.is_none()))
}

/// Has the line name this image, unless it names one already.
pub fn list(image: &Image, volume: VolumeId) -> io::Result<()> {
    let pointer = Pointer::read(image.pool(), line_of(image, volume)?)?;
    if pointer.current.is_none() {
        pointer.point_at(&Current::of(image))?;
    }
    Ok(())
}

fn line_of(image: &Image, volume: VolumeId) -> io::Result<Line> {
    Ok(Line::of(volume, marks::read(image)?.copy.as_ref()))
}

fn look_at_formers(record: &Record, volume: VolumeId, kind: &ClaimKind) -> Verdict<Formers> {
    let (image, ours) = (&record.image, Current::of(&record.image));
    let line = Line::of(volume, kind.copy(marks::read(image)?.copy.as_ref()));
    let (found, pointers) = (stamp::read(image)?, Pointer::read_all(image.pool(), line)?);
    let mut named: Vec<&Current> = Vec::new();
    for current in pointers.iter().filter_map(|pointer| pointer.current.as_ref()) {
        if *current != ours && !named.contains(&current) {
            named.push(current);
        }
    }
    let mut entries = Vec::new();
    for current in named {
        let former = current.entry(&record.entry.env, image.pool())?;
        let former = former.map(|entry| entry.furthest().map(|furthest| (entry, furthest))).transpose()?;
        let is_further =
            former.as_ref().map_or(*current == Current::Gone, |(_, it)| !it.is_reached_by(found));
        if is_further && !kind.overrules() {
            return Ok(Err(old_disk("the pool has seen another image of the volume further on")));
        }
        entries.extend(former);
    }
    if !kind.overrules() && !record.entry.furthest()?.is_reached_by(found) {
        return Ok(Err(stamp::rolled_back()));
    }
    Ok(Ok(Formers { pointers, entries }))
}

fn is_led(entry: &Entry) -> io::Result<bool> {
    let before = entry.keys(BEAT)?;
    if entry.keys(ADDRESS)?.is_empty() {
        return Ok(false);
    }
    std::thread::sleep(STILLNESS);
    Ok(entry.keys(BEAT)? != before)
}

/// It changes nothing.
pub fn check(record: &Record, label: &Label, kind: &ClaimKind, without: &[String]) -> Verdict<()> {
    if !matches!(kind, ClaimKind::Copy(_)) && tail::is_missing(&record.image)? {
        return Ok(Err(format!(
            "the image named as disk {} is a copy that was cut short; copy it again. To salvage what it has: shoal claim copy NAME",
            label.index
        )));
    }
    if !matches!(kind, ClaimKind::Copy(_)) && tail::is_of_another_moment(&record.image)? {
        return Ok(Err(format!(
            "the image named as disk {} has its start and its end from different moments: a rollback was cut short, or it was \
             copied while in use. Roll it back again, or copy a snapshot. To salvage what it has: shoal claim copy NAME",
            label.index
        )));
    }
    let present = marks::read(&record.image)?.copy;
    if label.index == 0
        && kind.copy(present.as_ref()).is_none()
        && let Some(pool) = home::out_of_sight(&record.image, Line::of(label.volume, None))?
        && !without.contains(&pool)
    {
        let verb = if kind.overrules() { "restore" } else { "latest" };
        return Ok(Err(format!(
            "the volume was in the pool {pool}, where this user can't close its former image; give the claim with the :id= of one \
             who has rights in both pools. If that image is gone for good: shoal claim {verb} --without {pool}"
        )));
    }
    let verdict = check_record(record, label, kind)?.map_err(|why| advice_for(present.as_ref(), why));
    Ok(match kind {
        ClaimKind::Copy(copy) if present.is_some_and(|present| present.id == copy.id) => verdict,
        ClaimKind::Copy(copy) if verdict.is_ok() && !record.image.has_meta(DECLARATION, &copy.name)? => {
            Err(format!(
                "the image named as disk {} is no copy, as far as it says. If it is a new copy: rbd image-meta set POOL/IMAGE shoal.copy {}",
                label.index, copy.name
            ))
        }
        _ => verdict,
    })
}

fn check_record(record: &Record, label: &Label, kind: &ClaimKind) -> Verdict<()> {
    match (label.index, kind) {
        (0, _) => check_first(record, label.volume, kind),
        // A new copy has no record. One that an interrupted claim has opened has this name.
        (_, ClaimKind::Copy(copy))
            if stamp::judge(record)?.is_ok()
                && marks::read(&record.image)?.copy.is_none_or(|marked| marked.name != copy.name) =>
        {
            Ok(Err(format!(
                "the image named as disk {} belongs to the volume itself, or to another copy; make a copy with `rbd cp`, and name that",
                label.index
            )))
        }
        _ => Ok(look(record, label, kind)?.map(drop)),
    }
}

fn check_first(record: &Record, volume: VolumeId, kind: &ClaimKind) -> Verdict<()> {
    if why_closed(record, volume)?.is_none() {
        if is_led(&record.entry)? {
            return Ok(Err(
                "the volume is open, and needs no claim. To restore it, stop its servers first".into()
            ));
        }
        if matches!(kind, ClaimKind::Copy(_)) && marks::read(&record.image)?.copy.is_none() {
            return Ok(Err(
                "this image is the volume itself; make a copy with `rbd cp`, and claim that".into()
            ));
        }
    }
    let formers = look_at_formers(record, volume, kind)?;
    if *kind == ClaimKind::Restore
        && let Some(copy) = marks::read(&record.image)?.copy
    {
        for (former, _) in formers.iter().flat_map(|formers| &formers.entries) {
            if is_led(former)? {
                return Ok(Err(format!(
                    "this image is the copy `{0}`, and the volume is running; to put the copy in its place, stop the volume's \
                     servers first. To restore only the copy: shoal claim restore --copy {0}",
                    copy.name
                )));
            }
        }
    }
    Ok(formers.map(drop))
}

/// `writable` is the record's image.
pub fn carry_out(record: &Record, writable: &Image, label: &Label, kind: &ClaimKind) -> Verdict<()> {
    let formers = match look(record, label, kind)? {
        Ok(Some(formers)) => formers,
        done => return Ok(done.map(drop)),
    };
    if label.index == 0 {
        inherit_revocations(record, label.volume)?;
    }
    let interrupted = || Ok(Err("another claim, or a server, has come in between; try again".into()));
    // Of rival claims for a new copy, only one finds the declaration.
    if !writable.remove_meta(DECLARATION)?
        && let ClaimKind::Copy(copy) = kind
        && line_of(writable, label.volume)?.copy != Some(copy.id)
    {
        return interrupted();
    }
    let Some(term) = record.entry.close(None)? else { return interrupted() };
    for (former, furthest) in &formers.entries {
        // After a move nothing may be lost, so a leader that has gone on meanwhile stops the claim.
        if former.close((!kind.overrules()).then_some(furthest))?.is_none() {
            return interrupted();
        }
    }
    let own = record.entry.furthest()?;
    let all = formers.entries.iter().map(|(_, furthest)| furthest).chain([&own]);
    let written = all.filter_map(|it| it.written).filter(|_| !kind.overrules()).max_by_key(|it| it.end);
    record.entry.adopt(term, stamp::read(writable)?, written)?;

    let (ours, before) = (Current::of(writable), line_of(writable, label.volume)?);
    if label.index == 0 && before != Line::of(label.volume, kind.copy(marks::read(writable)?.copy.as_ref())) {
        for left in Pointer::read_all(writable.pool(), before)? {
            if left.current.as_ref() == Some(&ours) {
                left.point_at(&Current::Gone)?;
            }
        }
    }
    let left = Some(stamp::read(writable)?).filter(|found| found.branch != own.next_branch);
    marks::change(writable, |marks| {
        marks.claim(kind);
        left.inspect(|left| marks.leave(*left));
    })?;
    for pointer in &formers.pointers {
        if !pointer.point_at(&ours)? {
            return interrupted();
        }
    }
    record.entry.reopen(term, stamp::branch_off(writable, own.next_branch)?).map(Ok)
}

/// Those of the volume, and of the copy that the image has belonged to.
fn inherit_revocations(Record { entry, image, .. }: &Record, volume: VolumeId) -> io::Result<()> {
    for line in [Line::of(volume, None), line_of(image, volume)?] {
        for current in Pointer::read_all(image.pool(), line)?.into_iter().filter_map(|it| it.current) {
            if let Some(former) = current.entry(&entry.env, image.pool())? {
                entry.revoke(&former.revoked()?)?;
            }
        }
    }
    Ok(())
}

/// `None` if the claim has nothing to do.
fn look(record: &Record, label: &Label, kind: &ClaimKind) -> Verdict<Option<Formers>> {
    if !kind.overrules() {
        let is_open = match label.index {
            0 => why_closed(record, label.volume)?.is_none(),
            _ => stamp::judge(record)?.is_ok(),
        };
        if is_open {
            return Ok(Ok(None));
        }
    }
    if label.index == 0 {
        return Ok(look_at_formers(record, label.volume, kind)?.map(Some));
    }
    // The first disk's notes give a further one away, so it needs no line.
    let is_allowed = kind.overrules() || record.entry.furthest()?.is_reached_by(stamp::read(&record.image)?);
    let none = Formers { pointers: Vec::new(), entries: Vec::new() };
    Ok(is_allowed.then_some(Some(none)).ok_or_else(stamp::rolled_back))
}
