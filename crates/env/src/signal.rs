//! Waiting for a condition on state that is behind somebody else's mutex.

use event_listener::Event;

/// Tells waiters that state which they care about may have changed.
#[derive(Debug, Default)]
pub struct Signal(Event);

impl Signal {
    /// Call after changing the state.
    pub fn raise(&self) {
        self.0.notify(usize::MAX);
    }

    /// Calls `check` now and after every [`Signal::raise`], until it gives something.
    pub async fn until<T>(&self, mut check: impl FnMut() -> Option<T>) -> T {
        if let Some(found) = check() {
            return found;
        }
        loop {
            // Listening starts before the check, or a change between the two would be slept through.
            let raised = self.0.listen();
            if let Some(found) = check() {
                return found;
            }
            raised.await;
        }
    }

    /// Waits until `holds` does.
    pub async fn when(&self, mut holds: impl FnMut() -> bool) {
        self.until(|| holds().then_some(())).await;
    }
}
