//! A program under `shoal run`: it makes what calls it can through a ring, with the library's own `Writer`.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::FutureExt;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::{Applicant, Error, Existing, FileType, Rename, Result, Ring};
use shoal_ring::{
    Ask, Call, Clock, Directory, FILES, File, Maker, Name, Outcome, Question, Refusal, Shared, Writer,
};

use crate::client::Client;
use crate::model::{Answer, Facts, Op, Place};

pub struct Program {
    client: Client,
    pub ring: Ring,
    pub shared: Arc<Shared>,
    pub writer: Writer,
    /// The file that it made in each slot, and whether it has that open.
    made: [(Ino, bool); FILES],
}

/// The node's clock. It is read just before a call is published, which is the worst moment for a program to be stopped.
struct Watch<'a>(&'a Client, Cell<Option<&'a Op>>);

impl Clock for Watch<'_> {
    fn uptime(&self) -> u64 {
        self.1.take().map(|meanwhile| self.0.call(meanwhile.clone()).now_or_never());
        (self.0.node.env().now() - Instant::default()).as_nanos() as u64
    }

    fn date(&self) -> i64 {
        self.0.node.env().wall_time().0 as i64
    }
}

fn place((dir, name): &Place) -> (Directory, &[u8]) {
    (Directory { mount: 0, ino: dir.0 }, name.as_bytes())
}

fn facts(&File { ino, mode, uid, size, .. }: &File) -> Answer {
    Answer::Facts(Facts { ino: Ino(ino), kind: FileType::Regular, mode, uid, nlink: 1, size })
}

impl Program {
    pub fn new(client: &Client) -> Self {
        let shared = Arc::<Shared>::from(Shared::boxed());
        shared.keeper.store(1, SeqCst);
        let (ring, made) = (client.node.add_ring(shared.clone(), || false), [(Ino::VOLUME, false); FILES]);
        Self { client: client.clone(), ring, shared, writer: Writer::default(), made }
    }

    /// `None` if the call is for the mount. The program is stopped half way while another makes the call `meanwhile`.
    pub fn try_call(&mut self, op: &Op, meanwhile: Option<&Op>) -> Option<Result<Answer>> {
        let client = self.client.clone();
        let watch = Watch(&client, meanwhile.into());
        let outcome = self.attempt(op, &watch).or_else(|refusal| match refusal {
            Refusal::Busy => {
                self.ring.serve();
                self.attempt(op, &watch)
            }
            Refusal::Mount => Err(refusal),
        });
        let outcome = outcome.ok()?;
        tracing::debug!("{op:?} gives {outcome:?} through a ring");
        client.judge.rule(|model| model.call_past_kernel(client.id, op, outcome.as_ref()));
        Some(outcome)
    }

    /// Through the ring if it can, and otherwise as the mount would, with a lease to follow.
    pub async fn call(&mut self, op: Op) -> Result<Answer> {
        if let Some(outcome) = self.try_call(&op, None) {
            return outcome;
        }
        let answer = self.client.call(op.clone()).await?;
        self.ask_for_lease(&op).await;
        Ok(answer)
    }

    /// For a call that the ring hasn't taken, before or after it goes through the mount.
    pub async fn ask_for_lease(&mut self, op: &Op) {
        let Op::Create { at, kind: FileType::Regular, uid: 0, .. } = op else { return };
        let Some((wish, _)) = self.writer.wish(&self.shared, place(at)) else { return };
        // Every other permit is taken for one that was won earlier.
        let permit = wish.serial | 1;
        self.probe(at.0, permit, false);
        self.ask(at, Ask::Lease(permit, wish)).await;
    }

    /// As if the kernel had allowed one.
    pub fn probe(&self, dir: Ino, serial: u32, is_directory: bool) {
        let maker = Maker { uid: 0, gid: 0, is_root: true };
        self.ring.permit(dir, serial, is_directory, Applicant { maker, groups: Vec::new(), umask: 0 });
    }

    pub async fn ask(&self, (Ino(dir), name): &Place, ask: Ask) -> Outcome {
        self.ring.answer(Question { dir: *dir, name: Name::new(name.as_bytes()), ask }, drop).await
    }

    /// False if it wasn't opened through the ring.
    pub fn close(&mut self, ino: Ino) -> bool {
        let Some(slot) = self.made.iter().position(|made| *made == (ino, true)) else { return false };
        self.client.judge.model.lock().close(self.client.id, ino);
        self.made[slot].1 = false;
        self.writer.close(&self.shared, slot);
        true
    }

    fn attempt(&mut self, op: &Op, watch: &Watch) -> Result<Result<Answer>, Refusal> {
        let Self { shared, writer, made, .. } = self;
        let slot_of = |ino: Ino| made.iter().position(|made| made.0 == ino).ok_or(Refusal::Mount);
        let (slot, call) = match *op {
            Op::Create { ref at, kind: FileType::Regular, mode, uid: 0, open } => {
                let slot = writer.create(shared, watch, place(at), mode, open)?;
                made[slot] = (Ino(writer.file(slot).ino), open);
                return Ok(Ok(facts(writer.file(slot))));
            }
            Op::Lookup(ref at) => {
                let found = writer.find(shared, watch, place(at))?;
                return Ok(found.map(|slot| facts(writer.file(slot))).ok_or(Error::NotFound));
            }
            Op::Stat(ino) => {
                let slot = slot_of(ino)?;
                return writer.confirm(shared, watch, slot).map(|()| Ok(facts(writer.file(slot))));
            }
            Op::Rename { ref from, ref to, how: Rename::Replace | Rename::NoReplace } => {
                let slot = writer.find(shared, watch, place(from))?.ok_or(Refusal::Mount)?;
                return writer.rename(shared, watch, slot, place(to)).map(|()| Ok(Answer::Done));
            }
            Op::Write { ino, offset: Some(offset), ref data } => {
                (slot_of(ino)?, Call::Write { offset, data: &data.0 })
            }
            Op::SetXattr { ino, ref name, ref value, existing: Existing::Either | Existing::Forbidden } => {
                (slot_of(ino)?, Call::SetXattr { name: name.as_bytes(), value: &value.0 })
            }
            _ => return Err(Refusal::Mount),
        };
        writer.change(shared, watch, slot, call).map(|()| Ok(Answer::Done))
    }
}
