//! Keeps the kernel's idea of who owns a file true. It never runs out, and revoking doesn't erase it:
//! the kernel must be made to look again. `server/notices.rs` says why, and tells us when.

use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::wire::{Call, Ticket, ToServer};

use crate::state::State;

impl State {
    pub fn announce_owner(&mut self, ino: Ino) {
        drop(self.link.call(Call::NewOwner(ino), self.env.now()));
    }

    pub fn note_new_owner(&mut self, ticket: Ticket) {
        let looking =
            self.promises.has(ticket.ino).then(|| self.promises.refresh(vec![ticket.ino])).flatten();
        let Some(looking) = looking else { return self.link.send(&ToServer::Noted(ticket)) };
        // Long enough to wait out a dead node that holds the file.
        let (env, core, patience) = (self.env.clone(), self.core.clone(), 2 * self.settings.lease);
        self.env.detach(Lane::Prompt, async move {
            let _ = env.timeout(patience, looking).await;
            core.upgrade().inspect(|core| core.with(|state| state.link.send(&ToServer::Noted(ticket))));
        });
    }

    /// For a new connection, when notices may have been lost with the last.
    pub fn refresh_owners(&mut self) {
        if let Some(looking) = self.promises.refresh(self.promises.inodes()) {
            self.env.detach(Lane::Prompt, looking);
        }
    }
}
