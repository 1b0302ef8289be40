//! An application that does anything at all. It picks its files from the model, so that its calls
//! mostly make sense, and often collide with other nodes'.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use shoal_format::limits::{MAX_NAME, MAX_TAG_VALUE, MAX_XATTR_VALUE, SECTOR, SPAN_BYTES};
use shoal_format::{Filter, Ino, Tag};
use shoal_node::{
    Aim, Caller, Error, Existing, Family, FileLock, FileType, LockOwner, Query, Rename, Result, Whence,
};
use strum::EnumIter;

use crate::client::Client;
use crate::model::{Answer, Blob, File, Op, Place};
use crate::plan::{Plan, one_of};
use crate::program::Program;
use crate::queries;
use crate::world::Random;

const MIB: usize = 1 << 20;
const MODES: [u16; 6] = [0o755, 0o755, 0o755, 0o700, 0o711, 0o044];
const USERS: [u32; 3] = [0, 1000, 1001];

#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumIter)]
pub enum Deed {
    /// Makes, writes and tags a few files with serial names, as the main job does.
    Ingest,
    /// Appends mebibytes to a file.
    Fill,
    Create,
    Mkdir,
    Symlink,
    CreateUnnamed,
    Link,
    Unlink,
    Rmdir,
    RenameFile,
    RenameDir,
    Write,
    Resize,
    Punch,
    Permit,
    Tag,
    SetXattr,
    RemoveXattr,
    Open,
    Close,
    /// Holds an advisory lock for a while.
    Lock,
    Sync,
    Lookup,
    Stat,
    List,
    Read,
    Seek,
    GetXattr,
    Search,
    /// Follows a path, and does at its end what it said it would.
    Follow,
}

impl Deed {
    pub fn usual_weight(self) -> u32 {
        match self {
            Deed::Fill => 0,
            Deed::Write | Deed::Read | Deed::Tag | Deed::Search | Deed::Unlink | Deed::Create => 4,
            Deed::Lookup | Deed::Stat | Deed::Sync | Deed::Mkdir | Deed::RenameFile => 2,
            _ => 1,
        }
    }
}

pub struct Worker {
    client: Client,
    plan: Arc<Plan>,
    random: Random,
    program: Option<Program>,
    open: Vec<Ino>,
    serial: u32,
    calls: u32,
}

impl Worker {
    pub fn new(client: &Client, plan: &Arc<Plan>) -> Self {
        let random = client.judge.world.random();
        let program = plan.has_rings.then(|| Program::new(client));
        Self {
            client: client.clone(),
            plan: plan.clone(),
            random,
            program,
            open: Vec::new(),
            serial: 0,
            calls: 0,
        }
    }

    /// Works in bursts until `until`, by the world's time, or until its node is lost.
    pub async fn work(mut self, until: Duration) -> Result<()> {
        let (world, plan) = (self.client.judge.world.clone(), self.plan.clone());
        let pace = plan.time * (plan.nodes * plan.workers) as u32 / plan.calls;
        let mut due = world.elapsed();
        while world.elapsed() < until {
            let deed =
                plan.deeds.choose_weighted(&mut self.random, |(_, weight)| *weight).expect("some weigh").0;
            if let Err(end @ (Error::Lost | Error::LocksLost | Error::Evicted)) = self.act(deed).await {
                return Err(end);
            }
            due += pace * std::mem::take(&mut self.calls).max(1);
            if self.random.random_ratio(1, 8) {
                world.sleep(due.min(until).saturating_sub(world.elapsed())).await;
            }
            shoal_env::yield_now().await;
        }
        std::mem::take(&mut self.open).into_iter().for_each(|ino| self.close(ino));
        Ok(())
    }

    async fn act(&mut self, deed: Deed) -> Result<()> {
        let op = match deed {
            Deed::Ingest => return self.ingest().await,
            Deed::Fill => return self.fill().await,
            Deed::Search => return self.search().await,
            Deed::Follow => return self.follow().await,
            Deed::Lock => return self.lock().await,
            Deed::Sync => {
                let client = self.client.clone();
                return self.or_cancel(client.sync()).await;
            }
            Deed::Close => {
                let chosen = (0..self.open.len()).choose(&mut self.random);
                chosen.map(|at| self.open.swap_remove(at)).inspect(|ino| self.close(*ino));
                return Ok(());
            }
            Deed::Create => self.create(FileType::Regular),
            Deed::Mkdir => self.create(FileType::Directory),
            Deed::Symlink => self.create(FileType::Symlink),
            Deed::CreateUnnamed => Op::CreateUnnamed { dir: self.dir() },
            Deed::Link => Op::Link { ino: self.file(), at: self.new_place() },
            Deed::Unlink => Op::Unlink(self.place_of(Self::file)),
            Deed::Rmdir => Op::Rmdir(self.place_of(Self::dir)),
            Deed::RenameFile => self.rename(Self::file),
            Deed::RenameDir => self.rename(Self::dir),
            Deed::Write => {
                let (ino, most) =
                    (self.file(), self.one_of(&[100, 100, 1000, 5000, 20_000, 20_000, 300_000]));
                Op::Write {
                    ino,
                    offset: Some(self.offset(ino)).filter(|_| self.chance(0.8)),
                    data: self.noise(1, most),
                }
            }
            Deed::Resize => {
                let ino = self.file();
                Op::Resize { ino, size: self.offset(ino) }
            }
            Deed::Punch => {
                // A longer hole may be punched in several steps.
                let (ino, len) = (self.file(), self.one_of(&[10, SECTOR, 10_000, SPAN_BYTES]));
                Op::Punch { ino, offset: self.offset(ino), len }
            }
            Deed::Permit => {
                Op::Permit { ino: self.either(), mode: self.one_of(&MODES), uid: self.one_of(&USERS) }
            }
            Deed::Tag => {
                let ino = self.either();
                self.tag(ino)
            }
            Deed::SetXattr => {
                let most = self.one_of(&[10, 100, 1000, 5000, MAX_XATTR_VALUE]);
                let existing = self.one_of(&[Existing::Either, Existing::Required, Existing::Forbidden]);
                let name = format!("user.x{}", self.random.random_range(0..4));
                Op::SetXattr { ino: self.either(), name, value: self.noise(0, most), existing }
            }
            Deed::RemoveXattr => {
                let (ino, name) = self.xattr();
                Op::RemoveXattr { ino, name }
            }
            Deed::GetXattr => match self.xattr() {
                (ino, _) if self.chance(0.3) => Op::ListXattrs(ino),
                (ino, name) => Op::GetXattr { ino, name },
            },
            Deed::Open => Op::Open(self.file()),
            Deed::Lookup => Op::Lookup(self.place_of(Self::either)),
            Deed::Stat => match self.random.random_range(0..8) {
                0 => Op::Parent(self.dir()),
                1 => Op::ReadLink(self.file()),
                2..5 => Op::Glance(self.either()),
                _ => Op::Stat(self.either()),
            },
            Deed::List if self.chance(0.5) => {
                let pause = Duration::from_millis(self.one_of(&[0, 1, 50]));
                Op::ListAll { dir: self.dir(), most: self.one_of(&[3, 1000]), pause }
            }
            Deed::List => {
                let (dir, name) = self.place_of(Self::either);
                Op::List {
                    dir,
                    after: Some(name).filter(|_| self.chance(0.5)),
                    most: self.one_of(&[1, 5, 1000]),
                }
            }
            Deed::Read => {
                let ino = self.file();
                Op::Read { ino, offset: self.offset(ino), len: self.one_of(&[100, SECTOR, 20_000, 600_000]) }
            }
            Deed::Seek => {
                let ino = self.file();
                Op::Seek { ino, offset: self.offset(ino), whence: self.one_of(&[Whence::Data, Whence::Hole]) }
            }
        };
        self.call(op).await.map(drop)
    }

    async fn call(&mut self, op: Op) -> Result<Answer> {
        self.calls += 1;
        let client = self.client.clone();
        let early = self.program.as_mut().filter(|_| self.calls.is_multiple_of(2));
        OptionFuture::from(early.map(|program| program.ask_for_lease(&op))).await;
        let answer = match self.try_ring(&op) {
            Some(outcome) => outcome?,
            None => {
                let answer = self.or_cancel(client.call_in_full(op.clone())).await?;
                OptionFuture::from(self.program.as_mut().map(|program| program.ask_for_lease(&op))).await;
                answer
            }
        };
        match (op, &answer) {
            (Op::Open(ino), _) => self.open.push(ino),
            (Op::Create { open: true, .. } | Op::CreateUnnamed { .. }, Answer::Facts(new)) => {
                self.open.push(new.ino)
            }
            _ => {}
        }
        Ok(answer)
    }

    /// Now and then the same call, or a look at its file, gets in first.
    fn try_ring(&mut self, op: &Op) -> Option<Result<Answer>> {
        let (program, random) = (self.program.as_mut()?, &mut self.random);
        if random.random_ratio(1, 20) {
            program.ring.serve();
        }
        let rival = op.subject().map_or_else(|| op.clone(), Op::Stat);
        let may_rival = !matches!(rival, Op::Create { open: true, .. }) && random.random_ratio(1, 20);
        program.try_call(op, may_rival.then_some(&rival))
    }

    fn close(&mut self, ino: Ino) {
        if !self.program.as_mut().is_some_and(|program| program.close(ino)) {
            self.client.close(ino);
        }
    }

    /// What archivers go on to do with a new file. They dawdle, so that others get in between.
    async fn finish(&mut self, ino: Ino, (dir, name): Place) -> Result<()> {
        let (from, to) = ((dir, name.clone()), (dir, format!("{name}.done")));
        let (offset, most) = (Some(self.one_of(&[0, 100, 3000, 100_000])), self.one_of(&[10, 1000, 20_000]));
        let (name, value) = ("user.x0".into(), self.noise(0, MAX_TAG_VALUE));
        for op in [
            Op::Write { ino, offset, data: self.noise(1, most) },
            Op::SetXattr { ino, name, value, existing: Existing::Either },
            Op::Stat(ino),
            Op::Lookup(from.clone()),
            Op::Rename { from, to: to.clone(), how: Rename::Replace },
            Op::Lookup(to),
        ] {
            if self.chance(0.05) {
                let time = Duration::from_millis(self.one_of(&[1, 20, 500]));
                self.client.node.env().sleep(time).await;
            }
            if self.chance(0.5) {
                self.call(op).await?;
            }
        }
        Ok(())
    }

    /// Now and then gives up on `call` part of the way, with the retry error.
    async fn or_cancel<T>(&mut self, call: impl Future<Output = Result<T>>) -> Result<T> {
        if !self.chance(self.plan.cancels) {
            return call.await;
        }
        let most = self.one_of(&[100, 3000, 100_000]);
        let time = Duration::from_micros(self.random.random_range(0..most));
        self.client.node.env().timeout(time, call).await.unwrap_or(Err(Error::Retry))
    }

    async fn ingest(&mut self) -> Result<()> {
        let dir = if self.chance(0.3) { Ino::ROOT } else { self.dir() };
        for _ in 0..self.one_of(&[1, 3, 12]) {
            self.serial += 1;
            let at = (dir, format!("{}-{:04}", self.client.process.machine, self.serial));
            let open = self.plan.has_rings && self.chance(0.1);
            let create = Op::Create { at: at.clone(), kind: FileType::Regular, mode: 0o644, uid: 0, open };
            let Answer::Facts(new) = self.call(create).await? else { unreachable!("a create gives facts") };
            let write = Op::Write { ino: new.ino, offset: Some(0), data: self.noise(1, 200) };
            for op in [write, self.tag(new.ino), self.tag(new.ino)] {
                self.call(op).await?;
            }
            if self.plan.has_rings {
                self.finish(new.ino, at).await?;
            }
        }
        Ok(())
    }

    async fn follow(&mut self) -> Result<()> {
        let (mut from, last) = self.place_of(Self::either);
        let mut names = vec![last];
        while from != Ino::ROOT
            && self.chance(0.9)
            && let Some((dir, name)) = self.look(from, |dir, _| dir.names.first().cloned())
        {
            from = dir;
            names.insert(0, name);
        }
        // The name may well be made, or moved, while the call goes on.
        let aim = self.one_of(&[Aim::Pass, Aim::Read, Aim::Write, Aim::Add, Aim::Remove]);
        if self.chance(if aim == Aim::Add { 0.8 } else { 0.1 }) {
            names.push(self.new_place().1);
        }
        if self.chance(0.3) {
            return self.follow_as_kernel(from, names, aim).await;
        }
        let last = names[names.len() - 1].clone();
        let Answer::Ino(ino) = self.call(Op::Follow { from, names, aim }).await? else {
            unreachable!("a path gives an inode")
        };
        let op = match aim {
            Aim::Pass => return Ok(()),
            Aim::Read => Op::Glance(ino),
            Aim::Write => self.tag(ino),
            Aim::Add => {
                Op::Create { at: (ino, last), kind: FileType::Directory, mode: 0o755, uid: 0, open: false }
            }
            Aim::Remove => Op::Unlink((ino, last)),
        };
        self.call(op).await.map(drop)
    }

    /// Has the path's locks fetched, perhaps not waiting for them, and then looks up each name.
    async fn follow_as_kernel(&mut self, mut at: Ino, names: Vec<String>, aim: Aim) -> Result<()> {
        let (node, path, user) = (self.client.node.clone(), names.join("/"), self.one_of(&[0, 0, 1, 7]));
        let patience = Duration::from_millis(self.one_of(&[1, 100, 100]));
        let _ = node.env().timeout(patience, node.lock_path(at, path.as_bytes(), aim, user)).await;
        let mut last = None;
        for name in names {
            let place = last.insert((at, name)).clone();
            let Answer::Facts(found) = self.call(Op::Lookup(place)).await? else {
                unreachable!("a lookup gives facts")
            };
            at = found.ino;
        }
        match last.filter(|_| aim == Aim::Remove) {
            Some(place) => self.call(Op::Unlink(place)).await.map(drop),
            None => Ok(()),
        }
    }

    async fn fill(&mut self) -> Result<()> {
        let ino = self.file();
        for _ in 0..self.one_of(&[1, 4, 16]) {
            let data = self.noise(MIB / 2, MIB);
            self.call(Op::Write { ino, offset: None, data }).await?;
        }
        Ok(())
    }

    async fn lock(&mut self) -> Result<()> {
        let owner = LockOwner { ino: Ino::ROOT, family: Family::Fcntl, id: self.random.random() };
        let start = self.random.random_range(0..3);
        let lock = FileLock { owner, pid: 0, bytes: start..start + 2, exclusive: self.chance(0.7) };
        let patience = self.one_of(&[None, Some(Duration::from_millis(2)), Some(Duration::MAX)]);
        if self.client.lock(lock.clone(), patience).await? {
            let time = Duration::from_millis(self.one_of(&[0, 10, 200]));
            self.client.node.env().sleep(time).await;
            self.client.unlock(lock).await?;
        }
        Ok(())
    }

    /// Searches with pauses, in which the blocks that it reads may be reused.
    async fn search(&mut self) -> Result<()> {
        let (filter, under) = if self.plan.has_queries {
            (queries::filter(&mut self.random), Some(self.dir()).filter(|_| self.chance(0.3)))
        } else {
            let tags = (0..self.one_of(&[1, 1, 2])).map(|_| self.key_and_value());
            (
                Filter::tags(tags.map(|(key, value)| Tag::new(key.as_bytes(), &value.0).expect("it fits"))),
                None,
            )
        };
        let limit = self.one_of(&[None, None, None, Some(1), Some(7)]);
        let uid = self.one_of(&[0, 0, 1000]);
        let caller = Caller { uid, reads_everything: uid == 0, ..Caller::ROOT };
        // Half the directories are searched from, and the others are searched under.
        let (top, under) = match under {
            Some(dir) if dir.0 % 2 == 0 => (dir, None),
            under => (Ino::ROOT, under),
        };
        let client = self.client.clone();
        let mut search = client.begin_search(Query {
            top,
            under,
            paths: self.chance(0.7),
            limit,
            caller,
            ..Query::new(filter)
        });
        for _ in 0..20 {
            match self.or_cancel(search.step()).await {
                Ok(true) | Err(Error::Retry) => {}
                over => return over.map(drop),
            }
            client.node.env().sleep(Duration::from_millis(self.one_of(&[0, 0, 0, 10, 100]))).await;
        }
        Ok(())
    }

    fn create(&mut self, kind: FileType) -> Op {
        let open = kind == FileType::Regular && self.chance(0.2);
        Op::Create { at: self.new_place(), kind, mode: self.one_of(&MODES), uid: self.one_of(&USERS), open }
    }

    fn rename(&mut self, pick: fn(&mut Self) -> Ino) -> Op {
        let how = self.one_of(&[Rename::Replace, Rename::Replace, Rename::NoReplace, Rename::Exchange]);
        let onto_another = self.chance(if how == Rename::Exchange { 0.9 } else { 0.2 });
        let to = if onto_another { self.place_of(Self::either) } else { self.new_place() };
        Op::Rename { from: self.place_of(pick), to, how }
    }

    fn tag(&mut self, ino: Ino) -> Op {
        let (key, value) = self.key_and_value();
        Op::SetXattr { ino, name: format!("user.tag.{key}"), value, existing: Existing::Either }
    }

    fn key_and_value(&mut self) -> (&'static str, Blob) {
        let value = match self.random.random_range(0..16) {
            0 => Blob(vec![0; MAX_TAG_VALUE].into()),
            1 => Blob::default(),
            _ if self.plan.has_queries => self.one_of(&queries::VALUES).into(),
            _ => self.one_of(&["x", "x", "x", "xx", "y"]).into(),
        };
        (self.one_of(&["a", "a", "ab", "b"]), value)
    }

    fn xattr(&mut self) -> (Ino, String) {
        let ino = self.either();
        let name = self.look(ino, |file, random| file.xattrs.keys().choose(random).cloned());
        (ino, name.unwrap_or_else(|| "user.x0".into()))
    }

    /// Mostly at or near what is there, and sometimes far beyond.
    fn offset(&mut self, ino: Ino) -> u64 {
        let written = self.look(ino, |file, random| file.contents.written().choose(random)).unwrap_or(0..1);
        match self.random.random_range(0..10) {
            0..3 => 0,
            3..6 => self.random.random_range(written),
            6 => written.end,
            7 => written.end.next_multiple_of(SECTOR),
            8 => self.random.random_range(1..12) * SPAN_BYTES - self.one_of(&[0, 10]),
            _ => self.random.random_range(0..1 << 40) >> self.random.random_range(0..40),
        }
    }

    /// From few names, so that nodes want the same.
    fn new_place(&mut self) -> Place {
        let name = format!("n{}", self.random.random_range(0..24));
        (self.dir(), if self.chance(0.05) { format!("{name:_>MAX_NAME$}") } else { name })
    }

    fn place_of(&mut self, pick: fn(&mut Self) -> Ino) -> Place {
        let ino = pick(self);
        let place = self.look(ino, |file, random| file.names.iter().choose(random).cloned());
        place.filter(|_| ino != Ino::ROOT).unwrap_or_else(|| self.new_place())
    }

    fn dir(&mut self) -> Ino {
        self.pick(File::is_dir).filter(|_| self.chance(0.85)).unwrap_or(Ino::ROOT)
    }

    /// Not the root, whose owner and permissions the model takes for granted.
    fn file(&mut self) -> Ino {
        let open = self.open.choose(&mut self.random).copied().filter(|_| self.chance(0.2));
        open.or_else(|| self.pick(|file| !file.is_dir())).unwrap_or(Ino(2))
    }

    fn either(&mut self) -> Ino {
        self.pick(File::is_dir).filter(|_| self.chance(0.25)).unwrap_or_else(|| self.file())
    }

    /// One of the first few, one of the last few or any; and sometimes one that is gone.
    fn pick(&mut self, fits: fn(&File) -> bool) -> Option<Ino> {
        let (is_local, may_be_gone) = (self.chance(self.plan.locality), self.chance(0.05));
        let model = self.client.judge.model.lock();
        let serves = |ino: &Ino| match model.tree.files.get(ino) {
            Some(file) => fits(file) && (may_be_gone || !file.names.is_empty()),
            None => may_be_gone,
        };
        let made = model.made.iter().filter(|(_, by)| !is_local || *by == self.client.id);
        let candidates = made.map(|(ino, _)| *ino).filter(serves);
        match self.random.random_range(0..3) {
            0 => candidates.take(3).choose(&mut self.random),
            1 => candidates.rev().take(4).choose(&mut self.random),
            _ => candidates.choose(&mut self.random),
        }
    }

    fn look<T>(&mut self, ino: Ino, look: impl FnOnce(&File, &mut Random) -> Option<T>) -> Option<T> {
        look(self.client.judge.model.lock().tree.files.get(&ino)?, &mut self.random)
    }

    fn noise(&mut self, least: usize, most: usize) -> Blob {
        let len = self.random.random_range(least..=most);
        Blob::noise(&mut self.random, len)
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.random.random_bool(chance)
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        one_of(&mut self.random, choices)
    }
}
