//! What a run that has left exceptions says at its end.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

/// For each cause.
const MOST_NAMES: usize = 100;

/// By cause: some of the paths, and how many more there are.
#[derive(Default)]
pub struct Complaints(BTreeMap<(ErrorKind, String), (BTreeSet<String>, usize)>);

pub fn is_lack_of_room(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// `EIO`, whether the kernel gave it, or the mount with words of its own.
pub fn is_of_damage(error: &io::Error) -> bool {
    error.kind() == io::Error::from(rustix::io::Errno::IO).kind()
}

impl Complaints {
    pub fn add(&mut self, path: &[u8], error: &io::Error) {
        let (names, more) = self.0.entry((error.kind(), error.to_string())).or_default();
        // Users choose the names, which must not steer root's terminal.
        let name = String::from_utf8_lossy(path).escape_debug().to_string();
        if names.len() < MOST_NAMES {
            names.insert(name);
        } else if !names.contains(&name) {
            *more += 1;
        }
    }

    pub fn lack_room(&self) -> bool {
        self.0.keys().any(|(kind, _)| is_lack_of_room(*kind))
    }

    pub fn may_be_of_damage(&self) -> bool {
        let damage = io::Error::from(rustix::io::Errno::IO);
        self.0.contains_key(&(damage.kind(), damage.to_string()))
    }

    pub fn into_result(self) -> io::Result<()> {
        let Some(&(kind, _)) = self.0.keys().next() else { return Ok(()) };
        let causes = self.0.into_iter().map(|((_, cause), (names, more))| {
            let names =
                Vec::from_iter(names.into_iter().chain((more > 0).then(|| format!("and {more} more"))));
            format!("{}: {cause}", names.join(", "))
        });
        let causes = Vec::from_iter(causes).join(". ");
        Err(io::Error::new(
            kind,
            format!("the backup is incomplete: {causes}. All other files are backed up"),
        ))
    }
}
