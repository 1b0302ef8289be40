//! Lets syncs share their passes over all mapped files.
//!
//! A pass takes descriptors and threads, so only one runs at a time. Each sync needs one that began after it asked.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
pub struct Passes {
    begun: AtomicU64,
    /// The number of the last that ran to its end. It is held through each.
    finished: tokio::sync::Mutex<u64>,
}

impl Passes {
    /// Runs `pass`, unless somebody else's begins and ends meanwhile.
    pub async fn share(&self, pass: impl Future<Output = ()>) {
        let too_early = self.begun.load(SeqCst);
        let mut finished = self.finished.lock().await;
        if *finished <= too_early {
            let number = self.begun.fetch_add(1, SeqCst) + 1;
            pass.await;
            *finished = number;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn a_pass_serves_only_those_who_asked_before_it_and_only_if_it_ends() {
        let (passes, count) = (Passes::default(), Cell::new(0));
        let ask = || {
            let (end, ended) = oneshot::channel::<()>();
            let pass = async {
                count.set(count.get() + 1);
                ended.map(drop).await
            };
            let mut asking = Box::pin(passes.share(pass));
            assert_eq!((&mut asking).now_or_never(), None);
            (asking, end)
        };
        let [first, (mut given_up, _never), third, (fourth, _not_needed)] = [(); 4].map(|()| ask());
        let finish = |(asking, end)| (drop(end), FutureExt::now_or_never(asking)).1;
        assert_eq!((finish(first), count.get()), (Some(()), 1));
        assert_eq!(((&mut given_up).now_or_never(), count.get()), (None, 2));
        drop(given_up);
        assert_eq!((finish(third), count.get()), (Some(()), 3));
        assert_eq!((fourth.now_or_never(), count.get()), (Some(()), 3));
    }
}
