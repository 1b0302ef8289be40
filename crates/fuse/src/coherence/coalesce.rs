//! Lets many callers share one call into the kernel about a file, such as a look or a drop of its pages.
//!
//! A caller needs a call that begins after it has asked, so it shares the next one. That can't wait for the last to
//! end, which may be stuck at a page that the next would go round. So it only waits a little for each that is unfinished.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use shoal_env::{Env, Lane};
use shoal_format::Ino;

/// For each unfinished call. With all of them stuck, a file has about 45 threads after a second.
const PAUSE: Duration = Duration::from_millis(1);

type Call = Box<dyn FnOnce() -> bool + Send>;
pub type Outcome = Shared<oneshot::Receiver<bool>>;

#[derive(Default)]
pub struct Staggered(Mutex<HashMap<Ino, File>>);

#[derive(Default)]
struct File {
    unfinished: u32,
    next: Option<(Call, Outcome)>,
}

impl Staggered {
    /// `call` may block. It is made unless a later one takes its place, whose outcome is then given. Nobody need wait for it.
    pub fn run(self: &Arc<Self>, env: &Env, ino: Ino, call: Call) -> Outcome {
        let files = &mut *self.0.lock();
        let file = files.entry(ino).or_default();
        if let Some((next, outcome)) = &mut file.next {
            *next = call;
            return outcome.clone();
        }
        let (finish, outcome) = oneshot::channel();
        let (outcome, this) = (outcome.shared(), self.clone());
        file.next = Some((call, outcome.clone()));
        let work = Box::new(move || _ = finish.send(this.make_next(ino)));
        if file.unfinished == 0 {
            env.spawn_blocking(work);
        } else {
            let (pause, later) = (env.sleep(PAUSE * file.unfinished), env.clone());
            env.detach(Lane::Prompt, pause.map(move |()| later.spawn_blocking(work)));
        }
        outcome
    }

    fn make_next(&self, ino: Ino) -> bool {
        let (call, _) = self.change(ino, |file| {
            file.unfinished += 1;
            file.next.take().expect("each call is taken once")
        });
        let outcome = call();
        self.change(ino, |file| file.unfinished -= 1);
        outcome
    }

    fn change<T>(&self, ino: Ino, change: impl FnOnce(&mut File) -> T) -> T {
        let files = &mut *self.0.lock();
        let file = files.get_mut(&ino).expect("a file is listed while it has calls");
        let result = change(file);
        if file.unfinished == 0 && file.next.is_none() {
            files.remove(&ino);
        }
        result
    }
}
