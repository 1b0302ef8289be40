//! Gives a call up, but only while it has changed nothing.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use crate::{Error, Result};

thread_local! {
    static HAS_CHANGED: Cell<bool> = const { Cell::new(false) };
}

pub(super) fn note_change() {
    HAS_CHANGED.set(true);
}

/// Gives [`Error::Interrupted`] if `given_up` ends before any transaction of `change` has. That must start no task that makes one.
pub async fn while_unmade<T>(
    change: impl Future<Output = Result<T>>,
    given_up: impl Future<Output = ()>,
) -> Result<T> {
    let (mut change, mut given_up, mut has_changed) = (pin!(change), pin!(given_up), false);
    let polling = poll_fn(|context| {
        let before = HAS_CHANGED.replace(false);
        let polled = change.as_mut().poll(context);
        has_changed |= HAS_CHANGED.get();
        HAS_CHANGED.set(before || has_changed);
        if polled.is_pending() && !has_changed && given_up.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(Error::Interrupted));
        }
        polled
    });
    polling.await
}
