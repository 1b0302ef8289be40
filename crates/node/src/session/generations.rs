//! Passes the inodes' [generations](shoal_format::generation) from the leader on to a mount.

use shoal_format::generation::Generations;

use crate::Node;

#[derive(Default)]
pub struct Heard {
    all: Generations,
    watcher: Option<fn(&Generations)>,
}

impl Heard {
    pub fn hear(&mut self, all: Generations) {
        self.watcher.inspect(|watcher| watcher(&all));
        self.all = all;
    }
}

impl Node {
    /// Calls `watcher` now, and then before this node can meet an inode of a new generation.
    pub fn watch_generations(&self, watcher: fn(&Generations)) {
        self.core.with(|state| state.generations.watcher.insert(watcher)(&state.generations.all));
    }
}
