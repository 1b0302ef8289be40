//! Reads formats 7, 8 and 9 as today's. No other crate knows how they differ, and no I/O happens here.
//!
//! An old checkpoint and journal are translated as they are read, so the checker needs no write to read them, and
//! nor does a volume that is too full for a new checkpoint. The translated state has no features. The leader then
//! does the work for each one, and turns it on with a journal record (`server/src/upgrade/`).

use std::collections::BTreeMap;

use shoal_format::accounts::Accounts;
use shoal_format::catalog::Catalog;
use shoal_format::inode::Inode;
use shoal_format::pieces::PIECE_BYTES;
use shoal_format::record::Record;
use shoal_format::state::State;
use shoal_format::{Incarnation, Ino, Key, Kind, Malformed, Term, codec};

/// A checkpoint that a superblock of an earlier format names.
pub fn read_checkpoint(bytes: &[u8]) -> Result<State, Malformed> {
    type OpenFiles = BTreeMap<Incarnation, Vec<Ino>>;
    let ((accounts, catalog), rest) = codec::decode_front::<(Accounts, Catalog)>(bytes, "checkpoint")?;
    // Format 9 has four maps here, format 8 the first two, and format 7 none. An empty map is one zero.
    let decode = |lacking| codec::decode(&[rest, &[0; 4][..lacking]].concat(), "checkpoint");
    let (joins, _, away, wardens): (_, OpenFiles, _, _) =
        decode(0).or_else(|_| decode(2)).or_else(|_| decode(4))?;
    let (features, disks) = Default::default();
    Ok(State { features, disks, accounts, catalog, joins, away, wardens })
}

/// The record at the front of `bytes`, in the journal after such a checkpoint, unless it means nothing any longer.
/// Gives the rest too. `state` has the records before it.
pub fn read_record<'a>(bytes: &'a [u8], state: &State) -> Result<(Option<Record>, &'a [u8]), Malformed> {
    const WHAT: &str = "journal record";
    const JOINED: u32 = 0;
    const CHECKPOINT_GROWN: u32 = 10;
    const OPEN_FILES: u32 = 23;
    match codec::decode_front(bytes, WHAT)? {
        // Such a node had no token, and never joins again. Any will do that no other has.
        (JOINED, fields) => {
            let token = (0..).find(|token| !state.joins.contains_key(token)).expect("they are few");
            let (name, rest) = codec::decode_front(fields, WHAT)?;
            Ok((Some(Record::NodeJoined { name, token }), rest))
        }
        // It freed the whole area, and took a new one.
        (CHECKPOINT_GROWN, fields) => {
            let ((area, space), rest) = codec::decode_front(fields, WHAT)?;
            Ok((Some(Record::CheckpointResized { area, space }), rest))
        }
        (OPEN_FILES, fields) => Ok((None, codec::decode_front::<(Incarnation, Vec<Ino>)>(fields, WHAT)?.1)),
        _ => codec::decode_front(bytes, WHAT).map(|(record, rest)| (Some(record), rest)),
    }
}

/// Whether a volume may have no note of where its journal ends. In format 7 it was the first leader that wrote one,
/// and not `mkfs`, which had term 1.
pub fn may_lack_notes(format: u32, term: Term, is_led: bool) -> bool {
    format == 7 && term <= Term(1 + u64::from(is_led))
}

/// Whether this item is longer than today's format allows: an attribute that isn't in pieces, or an inode with
/// a long target, contents or attributes in it.
pub fn is_long(key: &Key, value: &[u8]) -> bool {
    match key.kind {
        Kind::Xattr => value.len() > PIECE_BYTES,
        Kind::Inode => Inode::decode(value).is_ok_and(|inode| inode.is_long()),
        _ => false,
    }
}
