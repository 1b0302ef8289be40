//! Whatever is seen of an item must be true of some stage between the last that the reader is owed
//! and the last that was begun before the read ended. A listing or a search says something of every
//! item in its group, also by leaving it out.

use foldhash::HashMap;

use super::{Lives, Offence, Verdict};
use crate::faults::item::{Item, Name, Stage, Stages};
use crate::faults::record::{Answer, Call, Group, NEVER, Op, Time, Value};

pub struct Items<'a>(HashMap<Group, HashMap<Value, Vec<Step<'a>>>>);

/// An item's steps are in order, from [`Stage::Created`].
struct Step<'a> {
    op: &'a Op,
    /// By when another mount had seen this stage, or a later one.
    seen: Time,
}

impl<'a> Items<'a> {
    pub fn new(ops: &'a [Op]) -> Self {
        let mut groups: HashMap<Group, HashMap<Value, Vec<Step>>> = HashMap::default();
        for op in ops {
            if let Call::Advance(item, _) = op.call {
                groups
                    .entry(item.group)
                    .or_default()
                    .entry(item.id)
                    .or_default()
                    .push(Step { op, seen: NEVER });
            }
        }
        Self(groups)
    }

    fn steps(&self, item: Item) -> &[Step<'a>] {
        self.0.get(&item.group).and_then(|items| items.get(&item.id)).map_or(&[], Vec::as_slice)
    }

    /// Each thing that `op` says, as the stages of an item of which it is true.
    fn claims(&self, op: &Op) -> Vec<(Item, Stages)> {
        let named = |name, there| Stages::those(|stage| stage.has_name(name) == there);
        let (group, given) = match (op.call, &op.answer) {
            (Call::Inspect { item, name, .. }, &Answer::Seen(seen)) => {
                return [Some(named(name, seen.is_some())), seen]
                    .into_iter()
                    .flatten()
                    .map(|it| (item, it))
                    .collect();
            }
            (Call::List(group), Answer::Items(given)) => (Some(group), given),
            (Call::Search(group, _), Answer::Items(given)) => (group, given),
            _ => return Vec::new(),
        };
        let mut left: HashMap<(Item, Name), u32> = HashMap::default();
        given.iter().for_each(|&hit| *left.entry(hit).or_default() += 1);

        let (mut claims, names) = (Vec::new(), Name::ALL.map(|name| [false, true].map(|it| named(name, it))));
        let matches = match op.call {
            Call::Search(_, phase) => Some([false, true].map(|found| {
                let is_live = |stage| (Stage::Grouped..Stage::Deleted).contains(&stage);
                Stages::those(|stage| {
                    found == (is_live(stage) && (phase.is_none() || stage.phase() == phase))
                })
            })),
            _ => None,
        };
        let groups =
            group.map_or_else(|| self.0.iter().collect(), |it| Vec::from_iter(self.0.get_key_value(&it)));
        for item in
            groups.into_iter().flat_map(|(&group, items)| items.keys().map(move |&id| Item { group, id }))
        {
            let times = Name::ALL.map(|name| left.remove(&(item, name)).unwrap_or(0));
            // A listing may meet a file under two names or none, as it is renamed. A search may not.
            let once_at_most =
                times.iter().all(|&it| it <= 1) && (matches.is_none() || times.iter().sum::<u32>() <= 1);
            claims.extend((!once_at_most).then_some((item, Stages::those(|_| false))));
            claims.extend(matches.map(|matches| (item, matches[usize::from(times != [0; _])])));
            for (names, times) in names.iter().zip(times).filter(|&(_, times)| times > 0 || matches.is_none())
            {
                claims.push((item, names[usize::from(times > 0)]));
            }
        }
        claims.extend(left.into_keys().map(|(item, _)| (item, Stages::those(|_| false))));
        claims
    }

    pub fn note_what_was_seen(&mut self, ops: &[Op], lives: &mut Lives) {
        for op in ops {
            for (item, stages) in self.claims(op).into_iter().filter(|(item, _)| item.id.life != op.life) {
                let Some(steps) = self.0.get_mut(&item.group).and_then(|items| items.get_mut(&item.id))
                else {
                    continue;
                };
                let synced = last(steps, |step| lives.was_synced_before(step.op, op));
                let begun = last(steps, |step| !lives.precedes(op, step.op));
                let least =
                    stages.first_from(synced).filter(|&stage| stage <= begun).unwrap_or(Stage::Unborn);
                for step in &mut steps[..least as usize] {
                    step.seen = step.seen.min(op.end);
                    lives.note_seen(step.op);
                }
            }
        }
    }

    pub fn check(&self, ops: &[Op], lives: &Lives, verdict: &mut Verdict) {
        for op in ops {
            let is_search = matches!(op.call, Call::Search(..));
            let is_owed = |step: &Step| match lives.precedes(step.op, op) {
                done if step.op.life == op.life => done,
                _ if is_search => lives.was_synced_before(step.op, op),
                done => {
                    done && (step.seen < NEVER || lives.keeps(step.op)) || step.seen + lives.skew < op.start
                }
            };
            for (item, stages) in self.claims(op) {
                let steps = self.steps(item);
                let (owed, begun) = (last(steps, is_owed), last(steps, |step| !lives.precedes(op, step.op)));
                if stages.first_from(owed).is_some_and(|stage| stage <= begun) {
                    continue;
                }
                let was_once_true = stages.first_from(Stage::Unborn).is_some_and(|stage| stage < owed);
                let synced = last(steps, |step| lives.was_synced_before(step.op, op));
                let offence = match stages.first_from(synced) {
                    _ if is_search => Offence::WrongSearch,
                    _ if !was_once_true => Offence::Invented,
                    Some(stage) if stage < owed => Offence::Stale,
                    _ => Offence::LostSynced,
                };
                verdict.add(offence, || {
                    let step = steps[..owed as usize]
                        .last()
                        .map_or(String::new(), |step| format!(" by {}", step.op));
                    let said = Vec::from_iter(
                        Stage::ALL.into_iter().filter(|&it| stages.first_from(it) == Some(it)),
                    );
                    format!(
                        "{op} has {} as one of {said:?}, but it was {owed:?}{step}, and at most {begun:?}",
                        item.path(Name::Created)
                    )
                });
            }
        }
    }
}

/// The stage that the last such step brought about.
fn last(steps: &[Step], holds: impl Fn(&Step) -> bool) -> Stage {
    Stage::ALL[steps.iter().rposition(holds).map_or(0, |index| index + 1)]
}
