//! How much a directory holds.
//!
//! The leader knows that of the whole volume and of each quota's tree. For any other directory, and for a caller from whom
//! something may be hidden, the node counts (`walk`).

mod walk;

use shoal_format::filter::{Attribute, Cell, Column};
use shoal_format::totals::{Amount, Answer, ByUser, Request};
use shoal_format::wire::{Call, Notice, Reply, Ticket};
use shoal_format::{Filter, Ino};

use crate::state::{Core, State};
use crate::{Caller, Error, FileType, Node, Query, Result};

impl Core {
    pub async fn ask_about_totals(&self, request: Request) -> Result<Answer> {
        match self.call_patiently(Call::Totals(request)).await? {
            Reply::Totals(answer) => Ok(answer?),
            _ => Err(Error::unexpected()),
        }
    }
}

impl State {
    /// Answers once we have the news, or our changes are committed. Stores to mapped pages change no size, and can wait.
    pub fn heed_accountant(&mut self, ticket: Ticket, notice: Notice) {
        let Some(core) = self.core.upgrade() else { return };
        self.env.detach(shoal_env::Lane::Prompt, async move {
            let heeded = if notice == Notice::Quotas { core.refresh().await } else { core.sync().await };
            if heeded.is_ok() {
                core.with(|state| state.note(ticket, true));
            }
        });
    }
}

impl Node {
    /// Says which node is holding up totals and snapshots, if the leader has named one after `since`.
    pub fn late_node(&self, since: shoal_env::Instant) -> Option<String> {
        self.core.with(|state| state.link.late.clone()).filter(|(_, at)| *at > since).map(|(whom, _)| whom)
    }

    /// Returns once every node has committed what it had done before the call.
    pub async fn await_all_commits(&self) -> Result<()> {
        self.core.ask_about_totals(Request::Beneath(Ino::ROOT)).await.map(drop)
    }

    /// What the caller's `find` would count from `top`, each inode once, by owner. All that any node had done before the call
    /// is in it, synced or not.
    pub async fn du(&self, top: Ino, caller: Caller) -> Result<ByUser> {
        Ok(self.du_and_shut(top, caller).await?.0)
    }

    /// The same, with the number of directories whose contents are left out, since the caller may not enter them.
    pub async fn du_and_shut(&self, top: Ino, caller: Caller) -> Result<(ByUser, u64)> {
        if self.core.image.is_none()
            && let Answer::Beneath(Some(totals)) = self.core.ask_about_totals(Request::Beneath(top)).await?
            && caller.reads_everything
            && caller.covered.is_empty()
        {
            return Ok((totals, 0));
        }
        if caller.covered.is_empty() {
            walk::count(&self.core, top, &caller).await
        } else {
            self.count_by_search(top, caller).await
        }
    }

    /// It is slower than a walk, but knows what other mounts cover.
    async fn count_by_search(&self, top: Ino, caller: Caller) -> Result<(ByUser, u64)> {
        let everything = Filter::parse("@size>=0").expect("it is a query");
        let columns = [Attribute::Uid, Attribute::Size, Attribute::Type].map(Column::Attribute).into();
        let mut search = self.search(Query {
            top,
            caller: caller.clone(),
            columns,
            paths: false,
            ..Query::new(everything)
        });
        let mut found = ByUser::from([(self.glance(top).await?.uid, Amount::DIRECTORY)]);
        let mut shut = walk::count_shut(&self.core, vec![top], &caller).await?;
        while let Some(hits) = search.next().await? {
            let mut dirs = Vec::new();
            for hit in hits.iter().filter(|hit| hit.ino != top) {
                let [Cell::Number(uid), Cell::Number(size), Cell::Text(letter)] = &*hit.cells else {
                    unreachable!("every file has these attributes");
                };
                let is_dir = *letter == [FileType::Directory.letter()];
                *found.entry(*uid as u32).or_default() +=
                    if is_dir { Amount::DIRECTORY } else { Amount::file(*size) };
                dirs.extend((is_dir && !caller.reads_everything).then_some(hit.ino));
            }
            shut += walk::count_shut(&self.core, dirs, &caller).await?;
        }
        Ok((found, shut))
    }
}
