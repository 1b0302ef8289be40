//! Every decoder, as one function of arbitrary bytes. A coverage-guided fuzzer can drive it too.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_format::inode::Inode;
use shoal_format::item::{Entry, Span, Stamp};
use shoal_format::journal::{self, Batch, JournalPos};
use shoal_format::page::Page;
use shoal_format::record::Record;
use shoal_format::state::State;
use shoal_format::superblock::{self, Label, Superblock};
use shoal_format::{Filter, Ino, Key, Malformed, Tag, Term, VolumeId};
use shoal_format::{block, codec, free, nbd, postings, reservation, wire, work};

/// Gives how many decoders took the bytes.
pub fn decode_all(bytes: &[u8]) -> usize {
    let (front, back) = bytes.split_at(bytes.first().map_or(0, |&at| usize::from(at) % bytes.len()));
    let text = String::from_utf8_lossy(bytes);
    let outcomes = [
        both_ways::<wire::Hello>(bytes).is_some(),
        both_ways::<wire::Greeting>(bytes).is_some(),
        both_ways::<wire::ToServer>(bytes).is_some(),
        both_ways::<wire::ToNode>(bytes).is_some_and(|message| message.is_sound()),
        both_ways::<work::ToHelper>(bytes).is_some(),
        both_ways::<work::FromHelper>(bytes).is_some(),
        both_ways::<shoal_format::follow::CatchUp>(bytes).is_some(),
        both_ways::<State>(bytes).is_some(),
        both_ways::<reservation::Hello>(bytes).is_some(),
        both_ways::<reservation::Control>(bytes).is_some(),
        both_ways::<reservation::Answer>(bytes).is_some(),
        both_ways::<Tag>(bytes).is_some_and(|tag| !tag.to_string().is_empty()),
        both_ways::<Label>(bytes).filter(Label::is_sane).is_some_and(|label| label.usable().len > 0),
        superblock::unseal::<Superblock>(bytes).is_ok(),
        Batch::open(VolumeId(1), JournalPos(0), bytes).is_some(),
        replay(bytes).is_ok(),
        block::unpack(bytes).is_ok(),
        page(bytes, front).is_ok(),
        postings::decode(Ino(u64::MAX >> (bytes.len() % 64)), bytes, &mut Vec::new()).is_ok(),
        free::decode(front, back).is_ok(),
        Key::decode(bytes)
            .is_ok_and(|key| key.as_link().is_ok() | key.as_span().is_ok() | key.as_orphan().is_ok()),
        Inode::decode(bytes)
            .inspect(|inode| assert_eq!(Inode::decode(&inode.encode()).as_ref(), Ok(inode)))
            .is_ok(),
        Span::decode(bytes)
            .inspect(|span| assert_eq!(Span::decode(&span.encode()).as_ref(), Ok(span)))
            .is_ok(),
        Entry::decode(bytes).is_ok(),
        Stamp::decode(bytes).is_ok(),
        Tag::parse(bytes).inspect(|tag| assert!(both_ways::<Tag>(&codec::encode(tag)).is_some())).is_ok(),
        both_ways::<Filter>(bytes).is_some(),
        query(bytes),
        shoal_format::Settings::default().set(&text).is_ok(),
        nbd::decode_queries(bytes).is_some(),
        nbd::Request::decode(bytes).is_ok(),
        nbd::Chunk::decode(bytes).is_ok(),
        bytes.first_chunk().is_some_and(|header| nbd::decode_option(header).is_ok()),
        bytes.first_chunk().is_some_and(|header| nbd::decode_option_reply(header).is_ok()),
    ];
    outcomes.into_iter().filter(|taken| *taken).count()
}

/// Whatever decodes can be written and read again, as a journal or a checkpoint would need.
fn both_ways<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let encoded = codec::encode(&codec::decode::<T>(bytes, "").ok()?);
    Some(codec::decode(&encoded, "").expect("we encoded it"))
}

fn query(text: &[u8]) -> bool {
    let parsed = Filter::parse(text).inspect_err(|error| assert!(error.underline(text).contains('^')));
    parsed.is_ok_and(|filter| {
        assert!(both_ways::<Filter>(&codec::encode(&filter)).is_some());
        filter.conditions().iter().for_each(|condition| _ = (condition.sought(), condition.accepts(text)));
        true
    })
}

fn page(bytes: &[u8], sought: &[u8]) -> Result<(), Malformed> {
    let mut reader = Page::decode(Bytes::copy_from_slice(bytes))?.read()?;
    _ = reader.clone().pass_child_for(sought);
    _ = reader.clone().skip_to(sought);
    while reader.item().is_some() {
        reader.advance()?;
    }
    Ok(())
}

/// Takes the bytes for the records of a batch whose checksum holds.
fn replay(bytes: &[u8]) -> Result<(), Malformed> {
    let batch = journal::seal(VolumeId(1), JournalPos(0), Term(1), &[], bytes);
    let mut state = State::new([Label {
        volume: VolumeId(1),
        index: 0,
        disks: 1,
        size: 1 << 30,
        journal_bytes: 1 << 20,
        serial: 0,
    }]);
    for record in Batch::open(VolumeId(1), JournalPos(0), &batch).expect("we sealed it").records()? {
        apply(&mut state, &record);
    }
    Ok(())
}

/// The whole state is as it was if it refuses.
pub fn apply(state: &mut State, record: &Record) -> bool {
    let before = codec::encode(state);
    let taken = state.apply(record).is_ok();
    assert!(taken || before == codec::encode(state), "refusing {record:?} changed something");
    taken
}

/// No space is at hand twice, or outside the volume.
pub fn assert_books_add_up(State { accounts, catalog, .. }: &State) {
    let mut rest = accounts.extent.clone();
    let grants = accounts.members.values().map(|member| &member.grant);
    for space in
        [&accounts.pool, &accounts.resting].into_iter().chain(grants).chain(&accounts.checkpoint_areas)
    {
        assert!(space.iter().all(|extent| rest.contains(extent)), "{space:?} is booked twice: {accounts:?}");
        rest.remove_all(space);
    }
    assert_eq!(accounts.last_commit, catalog.last_commit);
}
