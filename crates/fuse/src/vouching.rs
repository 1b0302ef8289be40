//! The warden's own connection to the leader, over which it vouches that the kernel has nothing left that could go stale.
//!
//! The leader asks once the node's lease is over, and waits for the answer (`server/members/wardens.rs`).
//! A warden that is stopped or busy therefore needs to do nothing to be waited for.

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::executor::block_on;
use futures::future::{select, try_join};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_env::{Env, Keys, Lane, Outbox, RealHost, Side, Task, Threads};
use shoal_format::warden::{Cleared, ToWarden};
use shoal_format::wire::{Hello, Invitation};
use shoal_node::Node;

use crate::open_files::OpenFiles;

/// Between attempts to connect. It doubles while they fail.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
const PATIENCE: Duration = Duration::from_secs(5);

/// What the node tells its warden of each leader that has welcomed it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Introduction {
    leader: String,
    hello: Hello,
    /// For how long that leader waits at most.
    pub absence_timeout: Duration,
}

impl Introduction {
    pub fn of(node: &Node) -> Option<Self> {
        let absence_timeout = node.settings().absence_timeout;
        node.introduction().map(|(leader, hello)| Self { leader, hello, absence_timeout })
    }
}

/// Asked after the node's lease had ended.
pub struct Question(Outbox, u64);

#[derive(Default)]
struct Line {
    is_up: bool,
    question: Option<Question>,
}

pub struct Voucher {
    env: Env,
    open_files: Arc<OpenFiles>,
    line: Arc<Mutex<Line>>,
    calling: Option<(oneshot::Sender<()>, Task<()>)>,
}

impl Voucher {
    pub fn new(keys: Option<&Path>, open_files: Arc<OpenFiles>) -> io::Result<Self> {
        let env = RealHost::start(Threads::NODE, keys.map(Keys::load).transpose()?)?;
        Ok(Self { env, open_files, line: Arc::default(), calling: None })
    }

    /// Stays connected to this leader, and to no other.
    pub fn call(&mut self, introduction: Introduction) {
        self.hang_up();
        let (env, line, open_files) = (self.env.clone(), self.line.clone(), self.open_files.clone());
        let calling = async move {
            let mut pause = PAUSES[0];
            loop {
                let _ = converse(&env, &introduction, &line, &open_files).await;
                let was_up = std::mem::take(&mut *line.lock()).is_up;
                pause = if was_up { PAUSES[0] } else { PAUSES[1].min(2 * pause) };
                env.sleep(pause).await;
            }
        };
        let (stop, stopped) = oneshot::channel();
        let task = self.env.start(Lane::Prompt, async move { _ = select(pin!(calling), stopped).await });
        self.calling = Some((stop, task));
    }

    /// The leader waits no longer. The end of this process says the same, but only once every drop has ended.
    pub fn hang_up(&mut self) {
        if let Some((stop, task)) = self.calling.take() {
            drop(stop);
            block_on(task);
            *self.line.lock() = Line::default();
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.line.lock().is_up
    }

    /// An answer must rest only on what is seen after this.
    pub fn question(&self) -> Option<Question> {
        self.line.lock().question.as_ref().map(|Question(outbox, number)| Question(outbox.clone(), *number))
    }

    pub fn answer(&self, Question(outbox, number): Question) {
        self.line.lock().question.take_if(|latest| latest.1 == number);
        outbox.send(&Cleared(number));
    }
}

async fn converse(
    env: &Env,
    to: &Introduction,
    line: &Mutex<Line>,
    open_files: &OpenFiles,
) -> io::Result<((), ())> {
    let dialling = async { env.secure(env.connect(&to.leader).await?, Side::Client).await };
    let (mut reader, outbox, writing) = shoal_env::split(env.timeout(PATIENCE, dialling).await??);
    let reading = async {
        let Invitation = env.timeout(PATIENCE, reader.read()).await??;
        outbox.send(&to.hello);
        loop {
            match reader.read().await? {
                ToWarden::Welcome => {
                    line.lock().is_up = true;
                    open_files.note_welcome();
                }
                ToWarden::Probe => {}
                ToWarden::Ask(number) => line.lock().question = Some(Question(outbox.clone(), number)),
            }
        }
    };
    try_join(reading, writing).await
}
