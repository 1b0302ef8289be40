//! Which requests a link sends, in what order, and which it sends again. No I/O happens here.
//!
//! - Changes go out in the order of their cookies, on every connection, and the store carries them
//!   out in that order. So a flush covers every earlier write, whether or not anyone still waits
//!   for it, and sending changes again ends in the same contents.
//! - An answered write is kept until a later flush is answered, and sent again if the store has
//!   restarted. Never after that, when its space may be somebody else's.
//! - An answered discard is never sent again: its space may be handed on at once.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::channel::oneshot;
use shoal_format::codec;
use shoal_format::nbd::{Request, WINDOW, command};
use shoal_format::release::speaking;
use shoal_format::reservation::Control;

use crate::Result;

/// A link flushes by itself after writing this much, and keeps at most twice as much. It is above
/// what a node commits at once, and lets a merge go on writing while a flush is under way.
const FLUSH_BYTES: usize = 32 << 20;

pub struct Call {
    pub request: Request,
    pub payload: Vec<Bytes>,
    /// `None` for a call that the link makes by itself.
    pub caller: Option<oneshot::Sender<Result<Bytes>>>,
}

impl Call {
    pub fn new(command: u16, offset: u64, len: u32) -> Self {
        Self { request: Request { command, cookie: 0, offset, len }, payload: Vec::new(), caller: None }
    }

    pub fn write(offset: u64, payload: Vec<Bytes>) -> Self {
        let len = payload.iter().map(Bytes::len).sum::<usize>();
        Self { payload, ..Self::new(command::WRITE, offset, len as u32) }
    }

    pub fn flush() -> Self {
        Self::new(command::FLUSH, 0, 0)
    }

    pub fn control(control: &Control) -> Self {
        let payload = Bytes::from(codec::encode(control));
        Self { payload: vec![payload.clone()], ..Self::new(command::CONTROL, 0, payload.len() as u32) }
    }

    /// `None` for all but a control, which are alike in every protocol.
    pub fn in_protocol(&self, protocol: u32) -> Option<Self> {
        let payload = self.payload.first().filter(|_| self.request.command == command::CONTROL)?;
        let control = codec::decode(payload, "control").expect("we encoded it");
        let mut call = speaking(protocol, || Self::control(&control));
        call.request.cookie = self.request.cookie;
        Some(call)
    }
}

/// Calls of one sort. Each sort has a window of its own, so reads pass writes that the store holds up.
#[derive(Default)]
struct Queue {
    waiting: BTreeMap<u64, Call>,
    /// The weight of those that are sent and unanswered.
    in_flight: usize,
}

impl Queue {
    fn next(&mut self) -> Option<Call> {
        let first = self.waiting.first_entry()?;
        (self.in_flight + first.get().request.weight() <= WINDOW).then(|| first.remove())
    }
}

#[derive(Default)]
pub struct Calls {
    last_cookie: u64,
    changes: Queue,
    questions: Queue,
    sent: BTreeMap<u64, Call>,
    /// Writes that are answered, and not yet flushed.
    kept: BTreeMap<u64, Call>,
    kept_bytes: usize,
    /// Written since the last flush was added.
    unflushed_bytes: usize,
    /// The last of the writes that a restart may have lost. Reads wait until it is back.
    restoring: Option<u64>,
}

impl Calls {
    pub fn add(&mut self, mut call: Call) {
        self.last_cookie += 1;
        call.request.cookie = self.last_cookie;
        match call.request.command {
            command::WRITE => self.unflushed_bytes += call.request.payload(),
            command::FLUSH => self.unflushed_bytes = 0,
            _ => {}
        }
        self.requeue(call);
        if self.unflushed_bytes >= FLUSH_BYTES {
            self.add(Call::flush());
        }
    }

    /// The next to send, if one may go now.
    pub fn next(&mut self) -> Option<&Call> {
        while self.restoring.is_none()
            && let Some(call) = self.questions.next()
        {
            if call.caller.as_ref().is_some_and(|caller| !caller.is_canceled()) {
                return Some(self.send(call));
            }
        }
        // With so much kept, a flush has been sent, and its answer will make room.
        let call = (self.kept_bytes < 2 * FLUSH_BYTES).then(|| self.changes.next())??;
        Some(self.send(call))
    }

    /// A question that goes out whatever the windows hold.
    pub fn ping(&mut self) -> &Call {
        let mut ping = Call::control(&Control::Lead);
        self.last_cookie += 1;
        ping.request.cookie = self.last_cookie;
        self.send(ping)
    }

    pub fn is_waiting(&self) -> bool {
        !self.sent.is_empty()
    }

    /// The cookie of the first that is sent and unanswered.
    pub fn oldest(&self) -> Option<u64> {
        self.sent.keys().next().copied()
    }

    pub fn sent(&self, cookie: u64) -> Option<Request> {
        self.sent.get(&cookie).map(|call| call.request)
    }

    pub fn answered(&mut self, cookie: u64, outcome: Result<Bytes>) {
        let Some(mut call) = self.sent.remove(&cookie) else { return };
        assert!(outcome.is_ok() || !call.request.is_change(), "a change that fails ends its link");
        self.queue_of(&call).in_flight -= call.request.weight();
        if let Some(caller) = call.caller.take() {
            let _ = caller.send(outcome);
        }
        self.restoring.take_if(|last| *last == cookie);
        match call.request.command {
            command::WRITE => {
                self.kept_bytes += call.request.payload();
                self.kept.insert(cookie, call);
            }
            command::FLUSH => {
                let later = self.kept.split_off(&cookie);
                let flushed = std::mem::replace(&mut self.kept, later);
                self.kept_bytes -= flushed.values().map(|call| call.request.payload()).sum::<usize>();
            }
            _ => {}
        }
    }

    /// What was unanswered goes out again.
    pub fn reconnected(&mut self) {
        (self.changes.in_flight, self.questions.in_flight) = (0, 0);
        std::mem::take(&mut self.sent).into_values().for_each(|call| self.requeue(call));
    }

    /// So does what was answered and not flushed. Returns how many writes that is.
    pub fn store_restarted(&mut self) -> usize {
        let kept = std::mem::take(&mut self.kept);
        self.kept_bytes = 0;
        self.restoring = self.restoring.max(kept.keys().next_back().copied());
        let count = kept.len();
        self.changes.waiting.extend(kept);
        count
    }

    fn send(&mut self, call: Call) -> &Call {
        self.queue_of(&call).in_flight += call.request.weight();
        self.sent.entry(call.request.cookie).or_insert(call)
    }

    fn requeue(&mut self, call: Call) {
        self.queue_of(&call).waiting.insert(call.request.cookie, call);
    }

    fn queue_of(&mut self, call: &Call) -> &mut Queue {
        if call.request.is_change() { &mut self.changes } else { &mut self.questions }
    }
}
