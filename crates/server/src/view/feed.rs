//! Passes changes on to whoever keeps a copy, without ever waiting for them.

use parking_lot::Mutex;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::mpsc::{self, Receiver, Sender};

/// A subscriber that is further behind is dropped.
const MAX_BEHIND: usize = 4096;

pub struct Feed<T>(Mutex<Vec<Sender<T>>>);

pub struct Subscription<T>(Receiver<T>);

impl<T> Default for Feed<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Feed<T> {
    pub fn subscribe(&self) -> Subscription<T> {
        let (sender, receiver) = mpsc::channel(MAX_BEHIND);
        self.0.lock().push(sender);
        Subscription(receiver)
    }

    /// With no subscribers, the change isn't even made.
    pub fn send(&self, change: impl FnOnce() -> T) {
        let mut subscribers = self.0.lock();
        if !subscribers.is_empty() {
            let change = change();
            subscribers.retain(|subscriber| subscriber.try_send(change.clone()).is_ok());
        }
    }
}

impl<T> Subscription<T> {
    /// `None` once any is missing.
    pub async fn next(&mut self) -> Option<T> {
        self.0.recv().await
    }

    /// All that was sent since the last time, or `None` if any is missing.
    pub fn drain(&mut self) -> Option<Vec<T>> {
        let mut all = Vec::new();
        loop {
            match self.0.try_recv() {
                Ok(change) => all.push(change),
                Err(TryRecvError::Empty) => return Some(all),
                Err(TryRecvError::Disconnected) => return None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subscriber_gets_every_change_or_knows_that_it_has_not() {
        let feed = Feed::default();
        let [mut prompt, mut late] = [(); 2].map(|()| feed.subscribe());
        for change in 0..=MAX_BEHIND {
            feed.send(|| change);
            assert_eq!(prompt.drain(), Some(vec![change]));
        }
        assert_eq!(late.drain(), None);
    }
}
