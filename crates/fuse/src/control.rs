//! Searches and status, through any open directory of a mount.
//!
//! Two `ioctl`s make a pipe: the client sends one [`Ask`], and then receives [`Told`]s, each behind its
//! length. Unlike a socket, this needs no address, works from any namespace, and the kernel vouches
//! for who is asking. Any user can ask, so what each can make the mount hold is bounded.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use fuser::Request;
use futures::channel::mpsc;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_env::{Lane, Task, TimedOut, frame_onto};
use shoal_format::limits::{MAX_KEY, MAX_QUERY_TAGS};
use shoal_format::status::Status;
use shoal_format::{Filter, Ino, Tag, codec};
use shoal_node::{Caller, Count, Error, Hit, Node, Query, Search};

/// The argument of both: a length (`u16`), then that many bytes. An `ioctl` can carry no more.
const PACKET: usize = (1 << 14) - 1;
const SEND: u32 = libc::_IOW::<[u8; PACKET]>(b'S' as u32, 0xe0) as u32;
const RECEIVE: u32 = libc::_IOR::<[u8; PACKET]>(b'S' as u32, 0xe1) as u32;
const MAX_ASK: usize = MAX_QUERY_TAGS * MAX_KEY;
/// A program can't be interrupted within an `ioctl`, so none waits longer than this for slow work.
const PATIENCE: Duration = Duration::from_millis(250);
/// The conversations that one user other than root may have unfinished. Further ones are told to retry.
const SEATS: usize = 64;

#[derive(Serialize, Deserialize)]
enum Ask {
    Search { filter: Filter, under: Option<Ino>, paths: bool, limit: Option<u64>, after: Ino },
    Counts { key: Option<Vec<u8>> },
    Status,
}

#[derive(Serialize, Deserialize)]
enum Told {
    Hits {
        /// Each is the difference from the one before.
        inodes: Vec<u64>,
        /// Each ends in NUL. There are none unless they were asked for.
        paths: Bytes,
    },
    Counts(Vec<Count>),
    /// Nothing yet.
    Working,
    Complete,
    Status(Box<Status>),
    Failed {
        errno: i32,
        message: String,
    },
}

/// Our end of the pipe.
#[derive(Default)]
pub struct Conversation {
    asked: Vec<u8>,
    search: Option<Search>,
    slow: Option<Slow>,
    unsent: Bytes,
    /// Held for as long as any of those is.
    seat: Option<Seat>,
}

/// Work that computes for a while, and must not hold up what is waited for. It goes on between
/// `ioctl`s, until it is one answer ahead.
struct Slow {
    /// Framed, and with whether it is the last.
    answers: mpsc::Receiver<(Bytes, bool)>,
    _task: Task<()>,
}

impl Slow {
    fn start(node: &Node, work: impl Stream<Item = Result<Told, Error>> + Send + 'static) -> Self {
        let (sender, answers) = mpsc::channel(0);
        let work = work.chain(stream::iter([Ok(Told::Complete)])).map(|told| Ok(frame(told, false)));
        Self { answers, _task: node.env().start(Lane::Bulk, work.forward(sender).map(drop)) }
    }
}

/// The bytes of an answer, and whether nothing will follow them.
fn frame(told: Result<Told, Error>, is_complete: bool) -> (Bytes, bool) {
    let told = told.unwrap_or_else(|error| Told::Failed { errno: error.errno(), message: error.to_string() });
    match (frame_onto(&told, Vec::new()), told) {
        (bytes, Told::Complete | Told::Status(_) | Told::Failed { .. }) => (bytes.into(), true),
        (bytes, _) if is_complete => (frame_onto(&Told::Complete, bytes).into(), true),
        (bytes, _) => (bytes.into(), false),
    }
}

/// How many conversations each user has unfinished.
#[derive(Default, Clone)]
pub struct Seats(Arc<Mutex<BTreeMap<u32, usize>>>);

struct Seat(Seats, u32);

impl Seats {
    fn take(&self, uid: u32) -> Result<Seat, Error> {
        let mut taken = self.0.lock();
        let count = taken.entry(uid).or_default();
        if uid != 0 && *count >= SEATS {
            return Err(Error::Retry);
        }
        *count += 1;
        Ok(Seat(self.clone(), uid))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Seat(Seats(taken), uid) = self;
        taken.lock().retain(|user, count| {
            *count -= usize::from(user == uid);
            *count > 0
        });
    }
}

pub fn is_ours(command: u32) -> bool {
    command == SEND || command == RECEIVE
}

/// Who made a request. FUSE passes only the primary group, so the others come from `/proc`.
pub fn caller(request: &Request) -> impl FnOnce() -> Caller + use<> {
    let (uid, gid, pid) = (request.uid().unwrap_or(u32::MAX), request.gid(), request.pid());
    move || {
        if uid == 0 {
            return Caller::ROOT;
        }
        let status = std::fs::read(format!("/proc/{pid}/status")).unwrap_or_default();
        let status = String::from_utf8_lossy(&status);
        let groups = status.lines().find_map(|line| line.strip_prefix("Groups:")).unwrap_or_default();
        Caller {
            uid,
            groups: groups.split_whitespace().filter_map(|group| group.parse().ok()).chain(gid).collect(),
        }
    }
}

impl Conversation {
    /// Gives what the `ioctl` copies out.
    pub async fn handle(
        &mut self,
        node: &Node,
        (seats, uid): (&Seats, u32),
        command: u32,
        packet: &[u8],
        caller: impl FnOnce() -> Caller,
    ) -> Result<Vec<u8>, Error> {
        if self.seat.is_none() {
            self.seat = Some(seats.take(uid)?);
        }
        let answer = self.exchange(node, command, packet, caller).await;
        if answer.is_err()
            || self.asked.is_empty() && self.search.is_none() && self.slow.is_none() && self.unsent.is_empty()
        {
            *self = Self::default();
        }
        answer
    }

    async fn exchange(
        &mut self,
        node: &Node,
        command: u32,
        packet: &[u8],
        caller: impl FnOnce() -> Caller,
    ) -> Result<Vec<u8>, Error> {
        const BAD: Error = Error::Invalid("a malformed request");
        if command == SEND {
            self.asked.extend(contents(packet).filter(|_| self.asked.len() < MAX_ASK).ok_or(BAD)?);
            return Ok(Vec::new());
        }
        if !self.asked.is_empty() {
            (self.search, self.slow, self.unsent) = Default::default();
            match codec::decode(&std::mem::take(&mut self.asked), "request").map_err(|_| BAD)? {
                Ask::Status => {
                    self.unsent =
                        frame(node.status().await.map(|status| Told::Status(Box::new(status))), true).0
                }
                Ask::Search { filter, under, paths, limit, after } => {
                    let query = Query { filter, under, paths, limit, caller: caller() };
                    self.search = Some(node.search_after(query, after))
                }
                Ask::Counts { key } => {
                    let counts =
                        stream::try_unfold(node.counts(key.as_deref(), caller()), async |mut counts| {
                            Ok(counts.next().await?.map(|some| (Told::Counts(some), counts)))
                        });
                    self.slow = Some(Slow::start(node, counts));
                }
            }
        }
        if self.unsent.is_empty() {
            let (answer, is_last) = self.next(node).await;
            self.unsent = answer;
            if is_last {
                (self.search, self.slow) = (None, None);
            }
        }
        Ok(wrap(&self.unsent.split_to(self.unsent.len().min(PACKET - 2))))
    }

    async fn next(&mut self, node: &Node) -> (Bytes, bool) {
        if let Some(search) = self.search.take_if(|search| !search.is_awaited()) {
            let hits = stream::try_unfold(search, async |mut search| {
                let hits = search.next().await?;
                shoal_env::yield_now().await;
                Ok(hits.map(|hits| (Told::hits(&hits), search)))
            });
            self.slow = Some(Slow::start(node, hits));
        }
        if let Some(search) = &mut self.search {
            let told = search.step().await.map(|hits| hits.as_deref().map_or(Told::Complete, Told::hits));
            return frame(told, search.is_complete());
        }
        let Some(slow) = &mut self.slow else { return frame(Err(Error::Invalid("nothing was asked")), true) };
        match node.env().timeout(PATIENCE, slow.answers.next()).await {
            Ok(answer) => answer.unwrap_or_else(|| frame(Err(Error::Left), true)),
            Err(TimedOut) => frame(Ok(Told::Working), false),
        }
    }
}

impl Told {
    fn hits(hits: &[Hit]) -> Self {
        let (mut previous, mut paths) = (0, Vec::new());
        let inodes = hits.iter().map(|hit| hit.ino.0 - std::mem::replace(&mut previous, hit.ino.0)).collect();
        for hit in hits.iter().take_while(|hit| !hit.path.is_empty()) {
            paths.extend_from_slice(&hit.path);
            paths.push(0);
        }
        Self::Hits { inodes, paths: paths.into() }
    }
}

fn wrap(contents: &[u8]) -> Vec<u8> {
    [&(contents.len() as u16).to_le_bytes()[..], contents].concat()
}

fn contents(packet: &[u8]) -> Option<&[u8]> {
    let (len, rest) = packet.split_first_chunk()?;
    rest.get(..u16::from_le_bytes(*len).into())
}

/// The client's end of the pipe.
struct Client {
    dir: File,
    unread: Bytes,
}

impl Client {
    fn ask(mount: &Path, ask: &Ask) -> io::Result<Self> {
        let client = Self { dir: File::open(mount)?, unread: Bytes::new() };
        let ask = codec::encode(ask);
        if ask.len() > MAX_ASK {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the query is too long"));
        }
        for piece in ask.chunks(PACKET - 2) {
            client.ioctl(SEND, wrap(piece)).map_err(|error| match error.raw_os_error() {
                Some(libc::ENOTTY | libc::ENOSYS | libc::EINVAL) => {
                    io::Error::new(io::ErrorKind::Unsupported, "not a directory of a Shoal mount")
                }
                _ => error,
            })?;
        }
        Ok(client)
    }

    fn ioctl(&self, command: u32, mut packet: Vec<u8>) -> io::Result<Vec<u8>> {
        packet.resize(PACKET, 0);
        // SAFETY: both commands name an argument of `PACKET` bytes, and `packet` is that long.
        let failed = unsafe { libc::ioctl(self.dir.as_raw_fd(), command as _, packet.as_mut_ptr()) } < 0;
        if failed { Err(io::Error::last_os_error()) } else { Ok(packet) }
    }

    /// All that it is told, up to the end or the first failure.
    fn into_answers(self) -> impl Iterator<Item = io::Result<Told>> {
        let mut client = Some(self);
        std::iter::from_fn(move || {
            let told = client.as_mut()?.told();
            client.take_if(|_| matches!(told, Ok(Told::Complete) | Err(_)));
            Some(told).filter(|told| !matches!(told, Ok(Told::Complete)))
        })
    }

    fn told(&mut self) -> io::Result<Told> {
        let (mut len, mut encoded) = ([0; 4], Vec::new());
        self.read_exact(&mut len)?;
        self.take(u32::from_le_bytes(len).into()).read_to_end(&mut encoded)?;
        match codec::decode(&encoded, "answer from the mount").map_err(io::Error::other)? {
            Told::Failed { errno, message } => {
                Err(io::Error::new(io::Error::from_raw_os_error(errno).kind(), message))
            }
            told => Ok(told),
        }
    }
}

impl Read for Client {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.unread =
                Bytes::copy_from_slice(contents(&self.ioctl(RECEIVE, Vec::new())?).unwrap_or_default());
        }
        (&mut self.unread).reader().read(buffer)
    }
}

/// The files with all of `tags`, in batches. The retry error is [`io::ErrorKind::WouldBlock`].
pub fn search(
    mount: &Path,
    tags: &[Tag],
    paths: bool,
    limit: Option<u64>,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Hit>>> + use<>> {
    query(mount, Filter::tags(tags.iter().cloned()), None, paths, limit)
}

/// The same for any filter, perhaps only below a directory. A slow search gives an empty batch now and then.
pub fn query(
    mount: &Path,
    filter: Filter,
    under: Option<Ino>,
    paths: bool,
    limit: Option<u64>,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Hit>>> + use<>> {
    query_after(mount, Query { under, paths, limit, ..Query::new(filter) }, Ino(0))
}

/// The rest of one that was cut short, whose last hit was `after`. The kernel says who the caller is.
pub fn query_after(
    mount: &Path,
    Query { filter, under, paths, limit, caller: _ }: Query,
    after: Ino,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Hit>>> + use<>> {
    if !(1..=MAX_QUERY_TAGS).contains(&filter.conditions().len()) {
        let why = format!("a search needs a tag, and has too many tags with more than {MAX_QUERY_TAGS}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
    }
    Ok(Client::ask(mount, &Ask::Search { filter, under, paths, limit, after })?.into_answers().map(|told| {
        let Told::Hits { inodes, paths } = told? else { return Ok(Vec::new()) };
        let (mut ino, mut paths) = (0u64, paths.split(|&byte| byte == 0));
        let absolute = |gap| {
            ino = ino.wrapping_add(gap);
            Hit { ino: Ino(ino), path: paths.next().map_or(Vec::new(), <[u8]>::to_vec) }
        };
        Ok(inodes.into_iter().map(absolute).collect())
    }))
}

/// The values of `key`, or else all keys, each with how many files have it. In batches, some of them empty.
pub fn counts(
    mount: &Path,
    key: Option<&[u8]>,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Count>>> + use<>> {
    let answers = Client::ask(mount, &Ask::Counts { key: key.map(<[u8]>::to_vec) })?.into_answers();
    Ok(answers.map(|told| if let Told::Counts(counts) = told? { Ok(counts) } else { Ok(Vec::new()) }))
}

/// The leader's account of the cluster that `mount` belongs to.
pub fn status(mount: &Path) -> io::Result<Status> {
    match Client::ask(mount, &Ask::Status)?.told()? {
        Told::Status(status) => Ok(*status),
        _ => Err(io::Error::other("the mount gave no status")),
    }
}
