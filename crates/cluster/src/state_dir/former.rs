//! Reads what the releases of formats 8 and 9 left in a state directory.
//!
//! | File | Says |
//! |---|---|
//! | `DISK-ADDRESS-N` | How far a server had seen the first disk with that id |
//! | `store-DISK` | How far its store had |
//! | Either name, ending in `-replaced` | That a restored disk has been served since |
//! | `volume-VOLUME-ADDRESS-DISK` | That a server knew the volume by that id |

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use shoal_disk::Progress;
use shoal_format::witness::{FormerNotes, FormerPlace, Note, Role};
use shoal_format::{VolumeId, superblock};

/// This release last wrote a note of the volume at `ours`.
pub fn read(
    dir: &Path,
    role: Role,
    volume: VolumeId,
    disk: u64,
    address: &str,
    ours: Option<SystemTime>,
) -> FormerNotes {
    let is_later =
        |name: &String| ours.is_some() && dir.join(name).metadata().and_then(|it| it.modified()).ok() > ours;
    if role == Role::Store {
        let notes = read_note(&dir.join(format!("store-{disk:016x}"))).into_iter().collect();
        let is_replaced = dir.join(format!("store-{disk:016x}-replaced")).exists();
        return FormerNotes {
            places: vec![FormerPlace { notes, is_replaced, is_here: true }],
            are_latest: is_later(&format!("store-{disk:016x}")),
            is_complete: false,
        };
    }
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let names = Vec::from_iter(entries.filter_map(|entry| entry.file_name().into_string().ok()));
    let prefix = format!("{disk:016x}-");
    let mut found = BTreeMap::<_, (Vec<Note>, bool)>::new();
    for name in &names {
        let Some((place, ending)) = name.strip_prefix(&prefix).and_then(|rest| rest.rsplit_once('-')) else {
            continue;
        };
        if ending == "replaced" {
            found.entry(place).or_default().1 = true;
        } else if ending.parse::<u32>().is_ok()
            && let Some(note) = read_note(&dir.join(name))
        {
            found.entry(place).or_default().0.push(note);
        }
    }
    let family = format!("volume-{:016x}-", volume.0);
    let here = address.replace('/', "_");
    let has_later =
        |disk: &str| names.iter().any(|name| name.starts_with(&format!("{disk}-{here}-")) && is_later(name));
    // A restore gives a disk another id, so the copy that the earlier release went on with may not have ours.
    let mut ids = names.iter().filter_map(|name| name.strip_prefix(&format!("{family}{here}-")));
    let has_later_rival = ids.any(|id| !prefix.starts_with(id) && has_later(id));
    // It knows the volume only by other ids, which may be earlier or later.
    if has_later_rival
        || !names.iter().any(|name| name.starts_with(&prefix))
            && names.iter().any(|name| name.starts_with(&family))
    {
        return FormerNotes {
            places: vec![FormerPlace {
                is_replaced: true,
                is_here: has_later_rival,
                ..FormerPlace::default()
            }],
            are_latest: has_later_rival,
            is_complete: false,
        };
    }
    let places = found.into_iter().map(|(place, (notes, is_replaced))| FormerPlace {
        notes: notes.into_iter().collect(),
        is_replaced,
        is_here: place == here,
    });
    FormerNotes {
        places: places.collect(),
        is_complete: true,
        are_latest: has_later(&format!("{disk:016x}")),
    }
}

fn read_note(path: &Path) -> Option<Note> {
    let sector = fs::read(path).ok()?;
    let of_format_8 = |_| superblock::unseal::<Progress>(&sector).map(|progress| (progress, None));
    let (progress, written) = superblock::unseal(&sector).or_else(of_format_8).ok()?;
    Some(Note { timeline: 0, progress, written })
}
