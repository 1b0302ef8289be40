//! Each history that breaks a promise stands beside the nearest one that doesn't.

use rustix::io::Errno;

use super::Offence::{self, *};
use crate::faults::item::Name::{self, *};
use crate::faults::item::{Facet, Item, Phase, Stage, Stages};
use crate::faults::record::{Answer, Call, Group, Kind, Life, NEVER, Op, Register, Sync, Time, Value};

const A: Life = Life { node: 0, born_ms: 1 };
const B: Life = Life { node: 1, born_ms: 1 };
const C: Life = Life { node: 2, born_ms: 1 };
const GROUP: Group = Group { shelf: 0, epoch: 0 };
const REGISTER: Register = Register { shelf: 0, kind: Kind::Data };
const FIRST: Value = Value { life: Life { node: 0, born_ms: 0 }, serial: 0 };
const A1: Value = Value { life: A, serial: 1 };
const A2: Value = Value { life: A, serial: 2 };
const B1: Value = Value { life: B, serial: 1 };
const ITEM: Item = Item { group: GROUP, id: Value { life: A, serial: 9 } };

/// Calls one after another, unless made to overlap.
#[derive(Default, Clone)]
struct Story(Vec<Op>);

fn story() -> Story {
    Story::default()
}

impl Story {
    fn call(&self, life: Life, call: Call, answer: Answer) -> Self {
        let start = 100 * (self.0.len() as Time + 1);
        Self([&self.0[..], &[Op { life, start, end: start + 10, call, answer }]].concat())
    }

    /// The last call goes on past all later ones.
    fn slowly(mut self) -> Self {
        self.0.last_mut().unwrap().end = 1_000_000;
        self
    }

    fn answered(mut self, answer: Answer) -> Self {
        let op = self.0.last_mut().unwrap();
        (op.end, op.answer) = (if answer == Answer::Pending { NEVER } else { op.end }, answer);
        self
    }

    fn failing(self, errno: Errno) -> Self {
        self.answered(Answer::Failed(errno.raw_os_error()))
    }

    fn sync(&self, life: Life) -> Self {
        self.call(life, Call::Sync(Sync::File), Answer::Done)
    }

    fn write(&self, value: Value) -> Self {
        self.call(value.life, Call::Write { register: REGISTER, value, after: None }, Answer::Done)
    }

    fn count(&self, after: Value, value: Value) -> Self {
        let write = Call::Write { register: REGISTER, value, after: Some(after) };
        self.call(value.life, write, Answer::Done)
    }

    fn read(&self, life: Life, value: Value) -> Self {
        self.call(life, Call::Read(REGISTER), Answer::Value(value))
    }

    fn find(&self, life: Life, value: Value, outdated: bool, found: bool) -> Self {
        self.call(life, Call::Find { register: REGISTER, value, outdated }, Answer::Found(found))
    }

    fn advance_to(&self, last: Stage) -> Self {
        let done = self.0.iter().filter(|op| matches!(op.call, Call::Advance(..))).count();
        let stages = &Stage::ALL[done + 1..=last as usize];
        stages.iter().fold(self.clone(), |story, &it| story.call(A, Call::Advance(ITEM, it), Answer::Done))
    }

    /// Finds the contents as they are at `stage`.
    fn inspect(&self, life: Life, stage: Stage) -> Self {
        let contents = ITEM.contents();
        let seen = Stages::those(|other| contents[other as usize] == contents[stage as usize]);
        let call = Call::Inspect { item: ITEM, name: Created, facet: Facet::Contents };
        self.call(life, call, Answer::Seen((stage != Stage::Unborn).then_some(seen)))
    }

    fn links(&self, life: Life, name: Name, links: usize) -> Self {
        let seen = Stages::those(|stage| stage.links() == links);
        self.call(life, Call::Inspect { item: ITEM, name, facet: Facet::Links }, Answer::Seen(Some(seen)))
    }

    /// Gives the item once for each of `names`.
    fn gives(&self, life: Life, call: Call, names: &[Name]) -> Self {
        self.call(life, call, Answer::Items(names.iter().map(|&name| (ITEM, name)).collect()))
    }

    fn list(&self, life: Life, names: &[Name]) -> Self {
        self.gives(life, Call::List(GROUP), names)
    }

    fn search(&self, life: Life, phase: Phase, names: &[Name]) -> Self {
        self.gives(life, Call::Search(Some(GROUP), Some(phase)), names)
    }

    fn append(&self, value: Value) -> Self {
        self.call(value.life, Call::Append(GROUP, value), Answer::Done)
    }

    fn log(&self, life: Life, entries: &[Value]) -> Self {
        self.call(life, Call::ReadLog(GROUP), Answer::Values(entries.into()))
    }

    fn offences(&self, skew: Time) -> Vec<Offence> {
        super::judge(&self.0, skew).offences.into_keys().collect()
    }

    #[track_caller]
    fn is_fine(&self) {
        assert_eq!(super::judge(&self.0, 0).examples, [""; 0]);
    }

    #[track_caller]
    fn is(&self, offence: Offence) {
        assert_eq!(self.offences(0), [offence]);
    }
}

#[test]
fn only_what_was_not_synced_may_be_lost() {
    story().write(A1).read(B, FIRST).is_fine();
    story().write(A1).sync(A).read(B, A1).is_fine();
    story().write(A1).sync(A).read(B, FIRST).is(LostSynced);
    story().write(A1).sync(A).failing(Errno::IO).read(B, FIRST).is_fine();
    story().sync(A).slowly().write(A1).read(B, FIRST).is_fine();
    story().write(A1).sync(B).read(B, FIRST).is_fine();
}

#[test]
fn a_mount_that_lost_a_change_must_never_sync_again() {
    let lost = story().write(A1).read(B, FIRST);
    lost.sync(A).failing(Errno::IO).sync(Life { born_ms: 2, ..A }).is_fine();
    lost.sync(A).is(Stale);
    lost.sync(A).read(B, FIRST).is(LostSynced);
}

#[test]
fn what_another_mount_has_seen_is_not_lost_nor_is_anything_before_it() {
    story().write(A1).read(A, A1).read(C, FIRST).is_fine();
    story().write(A1).read(B, A1).read(C, FIRST).is(Stale);
    story().write(A1).append(A2).log(B, &[]).read(C, FIRST).is_fine();
    story().write(A1).append(A2).log(B, &[A2]).read(C, FIRST).is(Stale);
    story().write(A1).advance_to(Stage::Created).list(B, &[Created]).read(C, FIRST).is(Stale);
    story().advance_to(Stage::Created).write(A1).read(B, A1).list(C, &[]).is(Stale);
}

#[test]
fn a_cache_must_not_outlive_its_lock() {
    story().read(A, FIRST).write(B1).slowly().read(A, FIRST).sync(B).is_fine();
    story().read(A, FIRST).write(B1).read(A, FIRST).sync(B).is(Stale);
    // Not even if all that it holds is a change of its own, which is lost.
    story().write(A1).read(A, A1).write(B1).sync(B).is_fine();
    story().write(A1).write(B1).sync(B).read(A, A1).is(LostSynced);
    story().write(A1).read(B, FIRST).read(A, A1).is(Stale);
}

#[test]
fn a_mount_reads_its_own_changes_even_if_it_goes_on_to_lose_them() {
    story().write(A1).read(A, FIRST).is(Stale);
    story().write(A1).write(A2).read(A, A1).is(Stale);
    story().advance_to(Stage::Appended).inspect(A, Stage::Written).is(Stale);
    story().append(A1).log(A, &[]).is(Stale);
}

#[test]
fn writes_that_overlap_take_one_order_for_all() {
    let both = story().write(A1).slowly().write(B1).slowly();
    both.read(C, B1).read(C, A1).is_fine();
    both.read(C, B1).read(C, A1).read(C, B1).is(Stale);
}

#[test]
fn a_write_with_no_answer_may_take_effect_late_or_never_but_only_once() {
    for unsure in [story().write(A1).failing(Errno::NOTCONN), story().write(A1).answered(Answer::Pending)] {
        unsure.read(B, FIRST).read(B, A1).is_fine();
        unsure.read(B, A1).read(B, FIRST).is(Stale);
    }
}

#[test]
fn nothing_is_read_that_was_not_written() {
    story().read(B, A1).is(Invented);
    story().read(B, A1).write(A1).is(Invented);
    story().read(B, A1).answered(Answer::Garbled("half of each".into())).is(Invented);
    story().list(B, &[Created]).is(Invented);
    story().advance_to(Stage::Created).list(B, &[Created, Created]).is(Invented);
    story().advance_to(Stage::Written).inspect(B, Stage::Appended).is(Invented);
    story().log(B, &[A1]).is(Invented);
    story().append(A1).log(B, &[A1, A1]).is(Invented);
}

#[test]
fn a_call_fails_only_if_its_mount_is_dead() {
    story().read(A, FIRST).failing(Errno::IO).is_fine();
    story().read(A, FIRST).failing(Errno::IO).sync(A).is(Error);
    story().read(A, FIRST).failing(Errno::NOENT).is(Error);
}

#[test]
fn a_mapping_that_the_platform_lacks_is_no_error_but_must_leave_no_trace() {
    let refused = story().write(A1).answered(Answer::Unmappable).sync(A);
    refused.read(B, FIRST).is_fine();
    refused.read(B, A1).is(Invented);
    story().write(A1).failing(Errno::NODEV).is(Error);
}

#[test]
fn an_unheard_syncfs_vouches_for_changes_but_not_for_its_mount() {
    let unheard = |story: Story| story.call(A, Call::Sync(Sync::UnheardMount), Answer::Done);
    unheard(story().write(A1)).read(B, FIRST).is(LostSynced);
    unheard(story().read(A, FIRST).failing(Errno::IO)).is_fine();
    story().read(A, FIRST).failing(Errno::IO).call(A, Call::Sync(Sync::Mount), Answer::Done).is(Error);
}

#[test]
fn a_lock_admits_one_writer_unless_the_first_was_lost() {
    story().count(FIRST, A1).sync(A).count(A1, B1).sync(B).is_fine();
    story().count(FIRST, A1).count(FIRST, B1).sync(B).is_fine();
    story().count(FIRST, A1).count(FIRST, B1).sync(B).sync(A).is(LockShared);
}

#[test]
fn an_item_never_goes_back() {
    let appended = story().advance_to(Stage::Written).sync(A).advance_to(Stage::Appended);
    appended.inspect(B, Stage::Written).is_fine();
    appended.inspect(B, Stage::Created).is(LostSynced);
    appended.inspect(B, Stage::Unborn).is(LostSynced);
    appended.list(B, &[]).is(LostSynced);
    appended.inspect(B, Stage::Written).sync(A).is(Stale);
    appended.clone().slowly().inspect(B, Stage::Appended).inspect(C, Stage::Written).is(Stale);
}

#[test]
fn renames_and_deletions_stay_done() {
    let moved = story().advance_to(Stage::Moved);
    moved.clone().slowly().list(B, &[Created, Moved]).is_fine();
    moved.sync(A).list(B, &[Moved]).is_fine();
    moved.sync(A).list(B, &[Created, Moved]).is(LostSynced);
    moved.sync(A).inspect(B, Stage::Overwritten).is(LostSynced);
    moved.advance_to(Stage::Deleted).sync(A).list(B, &[Moved]).is(LostSynced);
}

#[test]
fn a_file_with_two_links_is_listed_twice_and_found_once() {
    let linked = story().advance_to(Stage::Linked).sync(A);
    linked.list(B, &[Moved, Linked]).links(B, Moved, 2).search(B, Phase::Late, &[Linked]).is_fine();
    linked.list(B, &[Moved]).is(LostSynced);
    linked.links(B, Moved, 1).is(LostSynced);
    linked.links(B, Moved, 3).is(Invented);
    linked.search(B, Phase::Late, &[Moved, Linked]).is(WrongSearch);
    let unlinked = linked.advance_to(Stage::Unlinked).sync(A);
    unlinked.links(B, Linked, 1).search(B, Phase::Late, &[Linked]).is_fine();
    unlinked.links(B, Linked, 2).is(LostSynced);
    unlinked.search(B, Phase::Late, &[]).is(WrongSearch);
    unlinked.search(B, Phase::Late, &[Moved]).is(WrongSearch);
}

#[test]
fn a_directory_that_is_moved_takes_its_file_along() {
    let carried = story().advance_to(Stage::Unlinked).sync(A).advance_to(Stage::Carried);
    carried.links(B, Linked, 1).is_fine();
    carried.links(B, Linked, 1).sync(A).is(Stale);
    carried.sync(A).list(B, &[Carried]).search(B, Phase::Late, &[Carried]).is_fine();
    carried.sync(A).list(B, &[]).is(LostSynced);
    carried.sync(A).search(B, Phase::Late, &[Linked]).is(WrongSearch);
}

#[test]
fn a_full_volume_refuses_only_what_adds_to_it_and_that_leaves_no_trace() {
    let refused = story().write(A1).answered(Answer::Full).sync(A);
    refused.read(B, FIRST).is_fine();
    refused.read(B, A1).is(Invented);
    story().advance_to(Stage::Created).answered(Answer::Full).list(A, &[Created]).is(Invented);
    story().write(A1).failing(Errno::NOSPC).is(Error);
    story().write(A1).sync(A).answered(Answer::Full).is(Error);
    story().read(A, FIRST).answered(Answer::Full).is(Error);
    story().advance_to(Stage::Deleted).answered(Answer::Full).is(Error);
}

#[test]
fn a_search_gives_what_was_synced_and_what_its_own_mount_did() {
    let tagged = story().advance_to(Stage::Tagged);
    tagged.search(B, Phase::Early, &[]).search(B, Phase::Early, &[Created]).sync(A).is_fine();
    tagged.search(A, Phase::Early, &[]).is(WrongSearch);
    tagged.sync(A).search(B, Phase::Early, &[]).is(WrongSearch);
    tagged.sync(A).search(B, Phase::Early, &[]).answered(Answer::Retry).is_fine();
    tagged.sync(A).gives(B, Call::Search(None, Some(Phase::Early)), &[]).is(WrongSearch);
}

#[test]
fn a_search_gives_nothing_else() {
    let tagged = story().advance_to(Stage::Tagged).sync(A);
    tagged.search(B, Phase::Late, &[Created]).is(WrongSearch);
    tagged.search(B, Phase::Early, &[Created, Created]).is(WrongSearch);
    tagged.search(B, Phase::Early, &[Moved]).is(WrongSearch);
    let retagged = tagged.advance_to(Stage::Retagged);
    retagged.search(B, Phase::Early, &[Created]).is_fine();
    retagged.sync(A).search(B, Phase::Early, &[Created]).is(WrongSearch);
    retagged.advance_to(Stage::Moved).search(B, Phase::Late, &[Created, Moved]).is(WrongSearch);
    retagged.advance_to(Stage::Deleted).sync(A).search(B, Phase::Late, &[Moved]).is(WrongSearch);
}

#[test]
fn a_tag_that_many_change_is_found_by_its_value_alone() {
    let read = story().write(A1).read(C, A1);
    read.find(C, A1, false, true).find(C, FIRST, true, false).is_fine();
    read.write(B1).find(C, A1, false, false).is_fine();
    read.find(C, A1, false, false).write(B1).is(WrongSearch);
    read.find(C, FIRST, true, true).is(WrongSearch);
}

#[test]
fn a_log_keeps_every_entry_in_one_order() {
    story().append(A1).log(A, &[A1]).append(B1).log(C, &[B1]).is_fine();
    story().append(A1).sync(A).append(B1).log(C, &[B1]).is(LostSynced);
    story().append(A1).append(B1).log(C, &[B1, A1]).is(Stale);
    let both = story().append(A1).slowly().append(B1).slowly().log(C, &[B1, A1]);
    both.log(C, &[B1, A1]).is_fine();
    both.log(C, &[A1, B1]).is(Stale);
}

#[test]
fn skew_excuses_only_what_is_that_close() {
    let late = story().write(A1).sync(A).read(B, FIRST);
    assert_eq!([50, 150, 250].map(|skew| late.offences(skew)), [vec![LostSynced], vec![Stale], vec![]]);
}
