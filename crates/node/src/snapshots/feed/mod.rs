//! The changes between two snapshots, as one caller sees them from one directory.
//!
//! [`shoal_tree::diff`] gives the items that differ. Each of their files is looked at in both snapshots (`side`), and its
//! names that the caller could find there are compared (`round`). The live volume is read as a temporary snapshot,
//! and following it is one such *round* after another, each from the snapshot where the last ended. So no failure can
//! cause a gap or a repeat.

mod round;
mod side;

use std::time::Duration;

use futures::TryFutureExt;
use futures::stream::{self, BoxStream};
use serde::{Deserialize, Serialize};
use shoal_env::Lane;
use shoal_format::snapshot::Problem;
use shoal_format::{Filter, Ino};

use self::round::Round;
use self::side::Side;
use super::masks::Confines;
use crate::{Caller, Error, Node, Result};

const LANE: Lane = Lane::Query { is_long: true };
/// How often a follower that has caught up asks for more.
const POLL: Duration = Duration::from_millis(100);
/// The leader tries twice a second. By then the temporary snapshots that nobody holds have gone, and only an operator
/// can make room in the list.
const MOST_REFUSALS: u32 = 6;

/// Which changes are wanted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangeQuery {
    /// A snapshot's name.
    pub since: String,
    pub until: Until,
    /// Only those of files that match, before the change or after it.
    pub filter: Option<Filter>,
    /// Whether a directory counts as modified when only its `mtime` or `ctime` has changed, as they do with each of its entries.
    pub directory_times: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    Snapshot(String),
    Now,
    /// The feed never ends.
    Follow,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum ChangeKind {
    Created,
    Modified,
    Moved,
    Deleted,
}

/// What has become of one of a file's names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    pub kind: ChangeKind,
    pub ino: Ino,
    /// Where it is afterwards, or where a deleted one was before.
    pub path: Vec<u8>,
    /// Where a moved one was before.
    pub old_path: Option<Vec<u8>>,
    /// Whether a modified file has been written or resized.
    pub contents: bool,
    /// Whether the file matches afterwards, if there is a filter.
    pub matches: Option<bool>,
    /// The round's number, from 0. The changes of one round take effect together.
    pub round: u64,
}

/// What stays the same from round to round.
struct Viewer {
    node: Node,
    query: ChangeQuery,
    top: Ino,
    caller: Caller,
    confines: Confines,
}

struct Feed {
    viewer: Viewer,
    round: Round,
}

impl Node {
    /// The changes beneath the directory `top`, to the names that `caller` could find from there. No batch is empty.
    pub fn changes(
        &self,
        query: ChangeQuery,
        top: Ino,
        caller: Caller,
    ) -> BoxStream<'static, Result<Vec<Changed>>> {
        // In tasks, so that a reader who stops polling leaves no read half done.
        let (node, env) = (self.clone(), self.env().clone());
        let opening = env.start(LANE, async move { node.open_feed(query, top, caller).await });
        let step = move |mut feed: Feed| {
            env.start(LANE, async move { Ok::<_, Error>(feed.next().await?.map(|some| (some, feed))) })
        };
        Box::pin(opening.map_ok(|feed| stream::try_unfold(feed, step)).try_flatten_stream())
    }

    async fn open_feed(&self, query: ChangeQuery, top: Ino, caller: Caller) -> Result<Feed> {
        if self.core.image.is_some() {
            return Err(Error::Invalid(
                "changes are listed from a live directory, not from one in a snapshot",
            ));
        }
        let confines = caller.covered.confines();
        let viewer = Viewer { node: self.clone(), query, top, caller, confines };
        let first = Side::named(&viewer, &viewer.query.since).await?;
        let second = match &viewer.query.until {
            Until::Snapshot(name) => Side::named(&viewer, name).await?,
            Until::Now | Until::Follow => {
                let present = self.take_temporary(None, viewer.caller.uid).await?;
                Side::temporary(&viewer, present.ok_or_else(Error::unexpected)?).await?
            }
        };
        for side in [&first, &second] {
            side.check_way_to_top(&viewer).await?;
        }
        Ok(Feed { round: Round::new(&viewer, [first, second]), viewer })
    }
}

impl Feed {
    /// At least one change, or `None` once there are no more.
    async fn next(&mut self) -> Result<Option<Vec<Changed>>> {
        loop {
            match self.round.step(&self.viewer).await {
                // To leave out what is in doubt could be a wrong answer.
                Ok(_) if self.round.sides.iter().any(Side::has_guessed) => return Err(Error::Retry),
                Ok(Some(none)) if none.is_empty() => shoal_env::yield_now().await,
                Ok(None) if self.viewer.query.until == Until::Follow => self.next_round().await?,
                Err(error @ Error::Disk(_)) => {
                    self.check_kept().await?;
                    if self.round.narrow(&self.viewer).await != Ok(true) {
                        return self.check_kept().await.and(Err(error));
                    }
                }
                outcome => return outcome,
            }
        }
    }

    async fn check_kept(&mut self) -> Result<()> {
        for side in &self.round.sides {
            side.check_kept(&self.viewer.node).await?;
        }
        Ok(())
    }

    async fn next_round(&mut self) -> Result<()> {
        let ([passed, reached], node) = (&mut self.round.sides, &self.viewer.node);
        passed.release();
        let mut refusals = 0;
        let later = loop {
            let taken = node.take_temporary(Some(reached.catalog.last_commit), self.viewer.caller.uid).await;
            refusals += u32::from(matches!(taken, Err(Error::Snapshot(Problem::TooMany))));
            match taken {
                Ok(Some(later)) => break later,
                Err(error) if refusals > MOST_REFUSALS => return Err(error),
                Ok(None)
                | Err(Error::Snapshot(Problem::NoSpace | Problem::TooMany | Problem::TooManyReaders)) => {
                    node.env().sleep(POLL).await
                }
                Err(error) => return Err(error),
            }
        };
        self.round.go_on_to(&self.viewer, Side::temporary(&self.viewer, later).await?);
        Ok(())
    }
}
