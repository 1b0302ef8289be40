//! Keeps true what the kernel never lets run out: who owns a file, and how long an open one is (`sizes`).
//! Revoking erases neither, so the kernel must be made to look again. `server/notices.rs` tells us when.

use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::inode::Inode;
use shoal_format::wire::{Call, Notice, Ticket, ToServer};

use crate::state::State;

impl State {
    pub fn announce_owner(&mut self, ino: Ino) {
        drop(self.link.call(Call::Announce(ino, Notice::Owner), self.env.now()));
    }

    pub fn take_notice(&mut self, ticket: Ticket, notice: Notice) {
        let (is_heeded, inode) = match notice {
            Notice::Owner => (self.promises.has(ticket.ino), None),
            Notice::Size(inode) => (self.follows(ticket.ino), inode),
        };
        self.sizes.hear(ticket.ino, inode.filter(|_| is_heeded).and_then(|inode| Inode::decode(&inode).ok()));
        let noted = ToServer::Noted { ticket, is_heeded };
        if !is_heeded {
            return self.link.send(&noted);
        }
        let (looking, core) = (self.look_again(ticket.ino), self.core.clone());
        self.env.detach(Lane::Prompt, async move {
            looking.await;
            core.upgrade().inspect(|core| core.with(|state| state.link.send(&noted)));
        });
    }

    pub(super) fn look_again(&self, ino: Ino) -> impl Future<Output = ()> + use<> {
        // Long enough to wait out a dead node that holds the file.
        let (env, patience) = (self.env.clone(), 2 * self.settings.lease);
        let looking = self.promises.refresh(vec![ino]);
        async move {
            if let Some(looking) = looking {
                let _ = env.timeout(patience, looking).await;
            }
        }
    }

    /// For a new connection, when notices may have been lost with the last.
    pub fn look_at_all_again(&mut self) {
        self.sizes.forget_heard(Ino(0)..=Ino(u64::MAX));
        if let Some(looking) = self.promises.refresh(self.promises.inodes()) {
            self.env.detach(Lane::Prompt, looking);
        }
    }
}
