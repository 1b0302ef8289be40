//! Snapshots as owners of space, and their images.

use shoal_disk::recover::read_image;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::free;
use shoal_format::snapshot::Snapshot;
use shoal_format::state::State;

use crate::pass::Subject;
use crate::report::{Problems, demand, found};
use crate::space::Owner;
use crate::tally::Tally;
use crate::walk::{Bounds, Tree, Walk};

/// Claims its image, its held tree, and all that is listed there.
pub async fn claim(subject: &Subject, snapshot: &Snapshot, tally: &mut Tally) -> Result<()> {
    let (owner, name) = (Owner::Snapshot(snapshot.id), &snapshot.name);
    snapshot.image_space.iter().for_each(|extent| tally.claim(extent, owner));
    let tree = Tree { root: snapshot.held.root, owner, space: None };
    let (mut walk, mut bytes) = (Walk::new(&subject.volume, tree, Bounds::default(), Caching::Skip), 0u64);
    while let Some((key, value)) = walk.next(Some(tally)).await? {
        match value.and_then(|value| free::decode(key, value).ok()) {
            Some(extent) if key[0] == free::BY_ADDRESS => {
                tally.claim(extent, owner);
                bytes = bytes.saturating_add(extent.len);
            }
            _ => found!(
                tally.problems,
                Structure,
                "snapshot {name:?} holds {}, which is no extent",
                key.escape_ascii()
            ),
        }
    }
    let booked = snapshot.held.bytes;
    demand!(
        tally.problems,
        bytes == booked,
        Accounts,
        "{owner}, {name:?}, holds {bytes} bytes, not {booked}"
    );
    Ok(())
}

/// `None` if it is damaged.
pub async fn image(volume: &Volume, snapshot: &Snapshot, problems: &mut Problems) -> Result<Option<State>> {
    match read_image(volume, snapshot).await {
        Ok((state, bad_copies)) => {
            for copy in bad_copies {
                found!(
                    problems,
                    BadCopy,
                    "in snapshot {:?}: {copy} is damaged; its twin is good",
                    snapshot.name
                );
            }
            Ok(Some(state))
        }
        Err(Error::Volume(why)) => {
            found!(problems, Checksum, "{why}");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}
