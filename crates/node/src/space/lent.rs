//! The reserve is only lent. A node gives back what it has of it once it has stopped deleting, whether that went well or not.
//!
//! Otherwise enough idle nodes, or one call that gathered much and failed, would leave none for the others.

use shoal_env::Mark;
use shoal_format::wire::Call;

use crate::bypass::Shut;
use crate::state::State;
use crate::txn::Effect;

/// The heartbeats for which it is kept. A call that is gathering space asks at each.
const IDLE_BEATS: u32 = 4;

pub fn is_about_space(call: &Call) -> bool {
    matches!(call, Call::Space(_) | Call::ReturnSpace { .. })
}

impl State {
    /// Nothing may be asked for meanwhile, not even ahead of need: the leader would take the return for a resend.
    pub(super) fn is_returning_space(&self) -> bool {
        self.link.awaits(|call| matches!(call, Call::ReturnSpace { .. }))
    }

    /// At each heartbeat.
    pub fn return_idle_reserve(&mut self) {
        let is_idle = self.env.now() > self.purse.last_deleting + IDLE_BEATS * self.settings.heartbeat;
        if !(self.purse.on_reserve || self.purse.borrowed > 0) || !is_idle || self.leaving {
            return;
        }
        // A ring's credit may rest on this space.
        let state = &mut *Shut::new(self);
        if !state.items.is_all_committed() || state.link.awaits(is_about_space) {
            return;
        }
        let purse = &mut state.purse;
        let mut space = if purse.on_reserve { std::mem::take(&mut purse.log) } else { Default::default() };
        let mut owed = purse.borrowed.min(purse.spare_data(Effect::Deletes, 0));
        while owed > 0
            && let Some(extent) = purse.data.take_front(owed)
        {
            owed -= extent.len;
            space.insert(extent);
        }
        (purse.on_reserve, purse.borrowed, purse.log_low, purse.data_low) = (false, 0, 0, 0);
        if !space.is_empty() {
            state.env.mark(Mark::ReserveReturned);
            drop(state.link.call(Call::ReturnSpace { space, heard: purse.heard }, state.env.now()));
        }
    }
}
