//! What a run that has left exceptions says at its end.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

/// For each cause.
const MOST_NAMES: usize = 100;

/// By cause: some of the paths, and how many there are.
#[derive(Default)]
pub struct Complaints(BTreeMap<(ErrorKind, String), (Vec<String>, usize)>);

pub fn is_lack_of_room(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// `EIO`, whether the kernel gave it, or the mount with words of its own.
pub fn is_of_damage(error: &io::Error) -> bool {
    error.kind() == io::Error::from(rustix::io::Errno::IO).kind()
}

impl Complaints {
    pub fn add(&mut self, path: &[u8], error: &io::Error) {
        let (names, count) = self.0.entry((error.kind(), error.to_string())).or_default();
        *count += 1;
        if names.len() < MOST_NAMES {
            // Users choose the names, which must not steer root's terminal.
            names.push(String::from_utf8_lossy(path).escape_debug().to_string());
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
        let causes = self.0.into_iter().map(|((_, cause), (mut names, count))| {
            names.sort();
            names.extend((count > MOST_NAMES).then(|| format!("and {} more", count - MOST_NAMES)));
            format!("{}: {cause}", names.join(", "))
        });
        let causes = Vec::from_iter(causes).join(". ");
        Err(io::Error::new(
            kind,
            format!("the backup is incomplete: {causes}. All other files are backed up"),
        ))
    }
}
