//! Sizes that a node has committed, and has yet to announce (`notices`).
//!
//! It does that as soon as it hears that the commit is in. If it died first, other kernels would go on ending those files
//! at their old sizes. So we announce what it doesn't, and it keeps its locks until then.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::Lane;
use shoal_format::wire::Notice;
use shoal_format::{Incarnation, Ino};

use super::Members;
use super::notices::Posted;

#[derive(Default)]
pub struct Owed(Mutex<BTreeMap<(Incarnation, Ino), u64>>);

impl Owed {
    pub fn is_by(&self, who: Incarnation) -> bool {
        self.0.lock().range((who, Ino(0))..=(who, Ino(u64::MAX))).next().is_some()
    }

    fn has(&self, who: Incarnation, ino: Ino, size: u64) -> bool {
        self.0.lock().get(&(who, ino)) == Some(&size)
    }

    pub fn pay(&self, who: Incarnation, ino: Ino, size: u64) {
        let owed = &mut *self.0.lock();
        if owed.get(&(who, ino)) == Some(&size) {
            owed.remove(&(who, ino));
        }
    }
}

impl Members {
    /// For a commit that has been accepted. `durable` resolves once it is that.
    pub fn owe_sizes(
        self: &Arc<Self>,
        by: Incarnation,
        sizes: Vec<(Ino, u64)>,
        durable: impl Future<Output = ()> + Send + 'static,
    ) {
        self.notices.owed.0.lock().extend(sizes.iter().map(|(ino, size)| ((by, *ino), *size)));
        let members = self.clone();
        self.env.detach(Lane::Prompt, async move {
            durable.await;
            members.env.sleep(members.settings.heartbeat).await;
            members.with_roster(|roster| {
                for (ino, size) in
                    sizes.into_iter().filter(|(ino, size)| members.notices.owed.has(by, *ino, *size))
                {
                    drop(Posted::new(&members, roster, by, ino, Notice::Size(size)).see_through());
                }
            });
        });
    }
}
