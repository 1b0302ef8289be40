//! Reads what the releases of formats 8 and 9 left in a state directory. Only a disk without a roster is judged by that.
//!
//! | File | Says |
//! |---|---|
//! | `DISK-ADDRESS-N` | How far a server had seen the first disk with that id |
//! | `store-DISK` | How far its store had |
//! | Either name, ending in `-replaced` | That a restored disk has been served since |
//! | `volume-VOLUME-ADDRESS-DISK` | That a server knew the volume by that id |

use std::fs;
use std::path::Path;

use shoal_disk::Progress;
use shoal_format::witness::{FormerNotes, Note, Role};
use shoal_format::{VolumeId, superblock};

pub fn read(dir: &Path, role: Role, volume: VolumeId, disk: u64) -> FormerNotes {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let names = Vec::from_iter(entries.filter_map(|entry| entry.file_name().into_string().ok()));
    let prefix = if role == Role::Store { format!("store-{disk:016x}") } else { format!("{disk:016x}-") };
    let ours = Vec::from_iter(names.iter().filter(|name| name.starts_with(&prefix)));
    let is_note = |name: &&&String| match role {
        Role::Store => ***name == prefix,
        _ => name.rsplit('-').next().is_some_and(|number| number.parse::<u32>().is_ok()),
    };
    let notes = ours.iter().filter(is_note).filter_map(|name| read_note(&dir.join(name))).collect();
    let family = format!("volume-{:016x}-", volume.0);
    let knows_only_others = ours.is_empty() && names.iter().any(|name| name.starts_with(&family));
    let is_marked = ours.iter().any(|name| name.ends_with("-replaced"));
    FormerNotes { notes, is_replaced: is_marked || role == Role::Server && knows_only_others }
}

fn read_note(path: &Path) -> Option<Note> {
    let sector = fs::read(path).ok()?;
    let of_format_8 = |_| superblock::unseal::<Progress>(&sector).map(|progress| (progress, None));
    let (progress, written) = superblock::unseal(&sector).or_else(of_format_8).ok()?;
    Some(Note { timeline: 0, progress, written })
}
