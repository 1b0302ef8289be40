//! Makes [guesses](super::Urgency::Guess) of all the operations of one request, however deep they lie in it.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;

thread_local! {
    static IS_GUESSING: Cell<bool> = const { Cell::new(false) };
}

/// Where `request` would take a lock from a silent node, it gets [`Error::Retry`](crate::Error::Retry).
pub async fn as_guess<T>(request: impl Future<Output = T>) -> T {
    let mut request = pin!(request);
    let polling = poll_fn(|context| {
        let before = IS_GUESSING.replace(true);
        let polled = request.as_mut().poll(context);
        IS_GUESSING.set(before);
        polled
    });
    polling.await
}

pub fn is_guessing() -> bool {
    IS_GUESSING.get()
}
