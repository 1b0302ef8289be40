//! Passes errands on to the node that keeps a directory's names, which is the first that sent one.

use std::collections::BTreeMap;

use shoal_env::Outbox;
use shoal_format::Ino;
use shoal_format::wire::{Errand, Found, Reply, ToNode};

#[derive(Default)]
pub struct Errands {
    homes: BTreeMap<Ino, Outbox>,
    /// By ticket: who asked, and with which call.
    out: BTreeMap<u64, (Outbox, u64)>,
    last_ticket: u64,
}

impl Errands {
    pub fn forward(&mut self, from: &Outbox, id: u64, dir: Ino, errand: Errand) {
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        self.out.insert(ticket, (from.clone(), id));
        self.homes.entry(dir).or_insert_with(|| from.clone()).send(&ToNode::Errand { ticket, dir, errand });
    }

    pub fn answer(&mut self, ticket: u64, found: Found) {
        if let Some((sender, id)) = self.out.remove(&ticket) {
            sender.send(&ToNode::Reply { id, reply: Reply::Ran(found) });
        }
    }
}
