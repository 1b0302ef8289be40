//! Keeps other nodes from changing a name, while a kernel goes by it without asking.

use std::sync::{Arc, Weak};

use shoal_env::Instant;
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key};

use crate::locks::{OpId, Pins};
use crate::state::Core;
use crate::txn::Effect;
use crate::{Node, Result};

/// The name's lock stays here until this is dropped. This node's own changes aren't held up.
pub struct HeldName {
    core: Weak<Core>,
    pin: OpId,
    key: Key,
    /// The end of the lease. After that, the lock may have been taken from us.
    pub sure_until: Instant,
}

impl HeldName {
    /// Whether another node is waiting to change it.
    pub fn is_wanted(&self) -> bool {
        let keys = self.key.only();
        self.core
            .upgrade()
            .is_some_and(|core| core.with(|state| state.locks.recalls.forbid(&keys, Intent::Read)))
    }
}

impl Drop for HeldName {
    fn drop(&mut self) {
        self.core.upgrade().inspect(|core| core.with(|state| state.unpin(self.pin)));
    }
}

impl Node {
    /// `None` unless the name leads to `ino`.
    pub async fn hold_name(&self, dir: Ino, name: &[u8], ino: Ino) -> Result<Option<HeldName>> {
        let (key, pin) = (Key::entry(dir, name), self.core.with(|state| state.locks.new_op()));
        let mut held =
            HeldName { core: Arc::downgrade(&self.core), pin, key, sure_until: Instant::default() };
        let holding = self.core.transact(Effect::Reads, |txn| {
            txn.lock(held.key.only(), Intent::Read)?;
            let found = txn.decode(&held.key, Entry::decode)?;
            txn.state.pin(pin, Pins::from_iter([(held.key.only(), Intent::Read)]));
            held.sure_until = txn.state.lease_until;
            Ok(found.is_some_and(|found| found.ino == ino))
        });
        Ok(holding.await?.then_some(held))
    }
}
