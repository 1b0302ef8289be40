//! `chattr +i`. The flag is in the inode, which every change has locked and read anyway, so it costs no request.
//!
//! Whatever a user changes gets a new `ctime` by [`File::touch`], which is where it is refused. Work that users can't see,
//! such as moving a file's blocks, leaves `ctime` alone, and so goes on.
//!
//! A store through a mapping can't be refused. So the flag is set only while no node has the file open for reading and
//! writing, and none can open it so afterwards.

use shoal_format::Ino;
use shoal_format::flags::Protection;
use shoal_format::inode::FileType;
use shoal_format::lock::Intent;
use shoal_format::wire::Order;

use super::File;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

impl File {
    pub fn check_mutable(&self) -> Step<()> {
        if self.is_immutable() { Err(Error::NotPermitted.into()) } else { Ok(()) }
    }

    /// The same for a directory's names, which a repair must be able to change.
    pub fn check_names_mutable(&self, txn: &Txn) -> Step<()> {
        if txn.state.is_repairing { Ok(()) } else { self.check_mutable() }
    }

    /// Comes with every change that a user asks for.
    pub fn touch(&mut self, txn: &mut Txn) -> Step<()> {
        self.check_mutable().map(|()| self.ctime = txn.wall_time())
    }
}

impl Node {
    pub async fn is_immutable(&self, ino: Ino) -> Result<bool> {
        self.core.transact(Effect::Reads, |txn| Ok(File::load(txn, ino, Intent::Pass)?.is_immutable())).await
    }

    /// As `chattr +i` or `-i`. Setting it fails with [`Error::TextBusy`] while some mount has the file open with `O_RDWR`.
    pub async fn set_immutable(&self, ino: Ino, is_wanted: bool) -> Result<()> {
        if !is_wanted {
            return self
                .change_protection(ino, Effect::Deletes, |it| it == Protection::Immutable, Protection::None)
                .await
                .map(drop);
        }
        if !self.core.with(|state| state.programs.volume_has_flags) {
            self.order(Order::AllowFlags).await?;
            self.core.with(|state| state.programs.volume_has_flags = true);
        }
        let attempt = Protection::Pending(self.core.env.random());
        let attempt = self.change_protection(ino, Effect::Adds, |it| it == Protection::None, attempt).await?;
        if attempt == Protection::Immutable {
            return Ok(());
        }
        let outcome = if self.may_be_mapped(ino).await? { Protection::None } else { Protection::Immutable };
        match self.change_protection(ino, Effect::Deletes, |it| it == attempt, outcome).await? {
            Protection::Immutable => Ok(()),
            _ => Err(Error::TextBusy),
        }
    }

    /// Sets it if the present one `is_replaced`, and gives the one that the file then has.
    pub(crate) async fn change_protection(
        &self,
        ino: Ino,
        effect: Effect,
        is_replaced: impl Fn(Protection) -> bool,
        new: Protection,
    ) -> Result<Protection> {
        let changing = self.core.transact(effect, |txn| {
            let mut file = File::load(txn, ino, Intent::Write)?;
            let old = file.protection();
            if !matches!(file.file_type, FileType::Regular | FileType::Directory) {
                return Err(Error::Unsupported.into());
            } else if !is_replaced(old) {
                return Ok(old);
            } else if [old, new].contains(&Protection::Immutable) {
                file.ctime = txn.wall_time();
            }
            file.set_protection(new);
            file.store(txn).map(|()| new)
        });
        changing.await
    }
}
