//! A call that has to wait becomes a task only once it can go on.
//!
//! Spawning it at once would wake one of the node's threads, only for that to find it waiting and go back to sleep.
//! Whatever ends the wait is nearly always running on that thread already.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

type Call = BoxFuture<'static, ()>;

struct Parked<F> {
    state: Mutex<State>,
    spawn: F,
}

enum State {
    BeingPolled,
    Waiting(Call),
    Woken,
}

/// Hands `call` to `spawn` when it is next woken, unless it finishes here.
pub fn park(mut call: Call, spawn: impl Fn(Call) + Send + Sync + 'static) {
    let parked = Arc::new(Parked { state: Mutex::new(State::BeingPolled), spawn });
    if call.poll_unpin(&mut Context::from_waker(&Waker::from(parked.clone()))).is_pending() {
        let mut state = parked.state.lock();
        if matches!(*state, State::Woken) {
            drop(state);
            (parked.spawn)(call);
        } else {
            *state = State::Waiting(call);
        }
    }
}

impl<F: Fn(Call)> Wake for Parked<F> {
    fn wake(self: Arc<Self>) {
        let before = std::mem::replace(&mut *self.state.lock(), State::Woken);
        if let State::Waiting(call) = before {
            (self.spawn)(call);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn a_call_is_spawned_once_whether_it_is_woken_during_its_poll_or_later() {
        let (spawn, spawned) = mpsc::channel();
        let parking = |call| {
            let spawn = spawn.clone();
            park(call, move |call| spawn.send(call).unwrap())
        };
        let (answer, answered) = oneshot::channel::<()>();
        parking(answered.map(drop).boxed());
        parking(async {}.boxed());
        assert_eq!(spawned.try_iter().count(), 0);
        drop(answer);
        assert_eq!(spawned.try_iter().count(), 1);
        parking(shoal_env::yield_now().boxed());
        assert_eq!(spawned.try_iter().count(), 1);
    }
}
