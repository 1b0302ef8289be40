//! Searches, status and changes to many files' tags, through any open directory of a mount.
//!
//! Two `ioctl`s make a pipe: the client sends one [`Ask`], and then receives [`Told`]s, each behind its
//! length. Unlike a socket, this needs no address, works from any namespace, and the kernel vouches
//! for who is asking, and for the directory, beneath which every answer is confined.
//! Any user can ask, so what each can make the mount hold is bounded.
//!
//! The client may be of a neighbouring release. It names a protocol before its [`Ask`], and tries an older one if that is refused.

mod client;
mod cold;
pub(crate) mod confines;
mod covers;
pub mod flags;
mod hold;
mod mount_crossings;
mod permissions;
mod serve;
pub mod whole_files;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_format::filter::{Attribute, Cell, Column};
use shoal_format::limits::{MAX_KEY, MAX_QUERY_TAGS, OLDEST_PROTOCOL};
use shoal_format::snapshot::Snapshot;
use shoal_format::status::Status;
use shoal_format::{Filter, Ino};
use shoal_node::{ChangeQuery, Changed, Count, Hit, Retag};

pub(crate) use self::client::Delay;
pub use self::client::{
    change_quota, changes, counts, du, paths_of, query, query_after, quotas, retag, search, status,
};
pub(crate) use self::client::{explain_refusal, open_directory};
pub use self::cold::{STAGE_FILE, answer_for_file, prune, release, stage, stage_file};
pub use self::hold::HeldSnapshot;
pub use self::permissions::Needs;
pub use self::serve::Conversation;

/// The argument of both: a length (`u16`), then that many bytes. An `ioctl` can carry no more.
const PACKET: usize = (1 << 14) - 1;
const SEND: u32 = libc::_IOW::<[u8; PACKET]>(b'S' as u32, 0xe0) as u32;
const RECEIVE: u32 = libc::_IOR::<[u8; PACKET]>(b'S' as u32, 0xe1) as u32;
/// Followed by the protocol (`u32`). No [`Ask`] starts so.
const IN_PROTOCOL: u8 = 0x7f;
const MAX_ASK: usize = MAX_QUERY_TAGS * MAX_KEY;
/// In one batch of retags, or of inodes whose paths are wanted. Each takes some hundreds of bytes while it is followed, however short it is.
const MAX_PATHS: usize = 1 << 14;

#[derive(Serialize, Deserialize)]
enum Ask {
    Search(Search),
    Counts {
        key: Option<Vec<u8>>,
    },
    Status,
    /// Each path ends in NUL.
    Retag {
        /// One for all paths, or one for each.
        retags: Vec<Retag>,
        paths: Bytes,
    },
    /// Also for any search by attributes. A mount that is older than those would take them for tags, but refuses this.
    Table(Search, Vec<Column>),
    Paths(Vec<Ino>),
    Changes(ChangeQuery),
    Du,
    /// See [`hold`].
    Hold,
    Quotas,
    /// A user's, or else the directory's.
    ChangeQuota(Option<u32>, shoal_node::LimitChange),
    Cold(cold::Request),
    /// Since protocol 18.
    WholeFiles(whole_files::Request),
}

impl Ask {
    /// An attribute in it that a mount of this protocol doesn't know.
    fn unknown_attribute(&self, protocol: u32) -> Option<Attribute> {
        let (filter, columns) = match self {
            Self::Table(search, columns) => (&search.filter, &columns[..]),
            Self::Changes(query) => (query.filter.as_ref()?, &[][..]),
            _ => return None,
        };
        let compared = filter.comparisons().map(|it| it.attribute);
        compared.chain(columns.iter().filter_map(Column::attribute)).find(|it| !it.is_known_in(protocol))
    }
}

#[derive(Serialize, Deserialize)]
struct Search {
    filter: Filter,
    under: Option<Ino>,
    paths: bool,
    limit: Option<u64>,
    after: Ino,
}

#[derive(Serialize, Deserialize)]
enum Told {
    Hits {
        /// Each is the difference from the one before.
        inodes: Vec<u64>,
        /// Each ends in NUL. There are none unless they were asked for.
        paths: Bytes,
    },
    Counts(Vec<Count>),
    /// Nothing yet.
    Working,
    Complete,
    Status(Box<Status>),
    /// The places of the paths that were left as they were, for whatever reason.
    Skipped(Vec<usize>),
    Failed {
        errno: i32,
        message: String,
    },
    /// Hits that have cells.
    Rows(Vec<(Ino, Bytes, Box<[Cell]>)>),
    Changes(Vec<Changed>),
    Amounts(shoal_node::ByUser),
    Held(Box<Snapshot>),
    Quotas(Vec<shoal_node::ListedQuota>),
    Moved(shoal_node::Moved),
    Pruned(shoal_node::Pruned),
    /// Nothing yet, and why. Since protocol 17.
    Waiting(String),
    /// With the number of directories that the caller may not enter. Since protocol 17.
    AmountsAndShut(shoal_node::ByUser, u64),
    /// For each path, the file whose tags were changed, if any. Since protocol 17, in place of `Skipped`.
    Retagged(Vec<Option<Ino>>),
    WholeFiles(whole_files::Answer),
}

impl Told {
    fn failed(error: shoal_node::Error) -> Self {
        Self::Failed { errno: error.errno(), message: error.to_string() }
    }

    fn hits(hits: Vec<Hit>) -> Self {
        if hits.first().is_some_and(|hit| !hit.cells.is_empty()) {
            return Self::Rows(hits.into_iter().map(|hit| (hit.ino, hit.path.into(), hit.cells)).collect());
        }
        let (mut previous, mut paths) = (0, Vec::new());
        let inodes = hits.iter().map(|hit| hit.ino.0 - std::mem::replace(&mut previous, hit.ino.0)).collect();
        for hit in hits.iter().take_while(|hit| !hit.path.is_empty()) {
            paths.extend_from_slice(&hit.path);
            paths.push(0);
        }
        Self::Hits { inodes, paths: paths.into() }
    }
}

pub fn is_ours(command: u32) -> bool {
    command == SEND || command == RECEIVE
}

/// The protocol that the start of a question names, or else the oldest, and the rest.
fn split_protocol(asked: &[u8]) -> (u32, &[u8]) {
    let named = asked.strip_prefix(&[IN_PROTOCOL]).and_then(|rest| rest.split_first_chunk());
    named.map_or((OLDEST_PROTOCOL, asked), |(protocol, rest)| (u32::from_le_bytes(*protocol), rest))
}

fn wrap(contents: &[u8]) -> Vec<u8> {
    [&(contents.len() as u16).to_le_bytes()[..], contents].concat()
}

fn contents(packet: &[u8]) -> Option<&[u8]> {
    let (len, rest) = packet.split_first_chunk()?;
    rest.get(..u16::from_le_bytes(*len).into())
}
