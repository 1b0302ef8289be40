//! The mount's end of the pipe: it gathers a question, and works out the answer as that is fetched.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use shoal_env::{Env, Lane, Task, TimedOut, frame_onto};
use shoal_format::filter::Column;
use shoal_format::quota::Subject;
use shoal_format::release::{PROTOCOLS, speaking};
use shoal_format::status::Status;
use shoal_format::{Ino, codec};
use shoal_node::{Caller, Error, Importer, Node, Query, Retag, Search, Tagger};

use super::{Ask, MAX_ASK, MAX_PATHS, PACKET, SEND, Told, contents, covers, split_protocol, wrap};
use crate::caller::identity::Asker;
use crate::limits::requests::Seat;
use crate::ops::Mounted;
use crate::snapshots::{Prefix, split_top};

/// A program can't be interrupted within an `ioctl`, so none waits longer than this for slow work.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Conversation {
    asked: Vec<u8>,
    /// That of the latest question.
    protocol: u32,
    slow: Option<Slow>,
    /// When that was asked, if all nodes must commit for it.
    needs_commits_since: Option<shoal_env::Instant>,
    /// Whether the latest question may change the volume. No other waits for a commit.
    is_change: bool,
    unsent: Bytes,
    /// Held for as long as any of those is.
    seat: Option<Arc<Seat>>,
}

/// Work that computes for a while, and must not hold up what is waited for. It goes on between
/// `ioctl`s, until it is one answer ahead.
struct Slow {
    /// Framed, and with whether it is the last.
    answers: mpsc::Receiver<(Bytes, bool)>,
    _task: Task<()>,
}

impl Slow {
    fn start(
        node: &Node,
        lane: Lane,
        protocol: u32,
        work: impl Stream<Item = Result<Told, Error>> + Send + 'static,
    ) -> Self {
        let (sender, answers) = mpsc::channel(0);
        let work = work.chain(stream::iter([Ok(Told::Complete)])).map(move |told| Ok(frame(protocol, told)));
        Self { answers, _task: node.env().start(lane, work.forward(sender).map(drop)) }
    }
}

/// The bytes of an answer, and whether nothing will follow them.
fn frame(protocol: u32, told: Result<Told, Error>) -> (Bytes, bool) {
    let told = told.unwrap_or_else(Told::failed);
    match (speaking(protocol, || frame_onto(&told, Vec::new())), told) {
        (bytes, Told::Complete | Told::Status(_) | Told::Failed { .. }) => (bytes.into(), true),
        (bytes, _) => (bytes.into(), false),
    }
}

/// The next hits. A step that finds none isn't reported: that would tell the caller of matches which it may not know of.
async fn next_hits(env: Env, mut search: Search, prefix: Prefix) -> Result<Option<(Told, Search)>, Error> {
    loop {
        let lane = Lane::Query { is_long: !search.is_awaited() };
        let stepping = env.start(lane, async move {
            let mut hits = search.step().await?.filter(|hits| !hits.is_empty());
            for hit in hits.iter_mut().flatten() {
                hit.ino = prefix.join(hit.ino)?;
            }
            Ok::<_, Error>((hits.map(Told::hits), search))
        });
        match stepping.await? {
            (Some(told), search) => return Ok(Some((told, search))),
            (None, search) if search.is_complete() => return Ok(None),
            (None, stepped) => search = stepped,
        }
        shoal_env::yield_now().await;
    }
}

impl super::Search {
    fn begin(self, node: &Node, columns: Vec<Column>, top: Ino, caller: Caller) -> Result<Search, Error> {
        let Self { filter, under, paths, limit, after } = self;
        let (prefix, top) = split_top(top)?;
        let under = under.map(|under| prefix.strip(under)).transpose()?;
        Ok(node.search_after(
            Query { filter, top, under, paths, columns, limit, caller },
            Prefix::split(after).1,
        ))
    }
}

async fn caller(
    mounted: &Mounted,
    node: &Node,
    asker: Asker,
    asked: (Ino, bool),
    seat: Arc<Seat>,
) -> Result<Caller, Error> {
    let caller = asker.caller()?;
    if asker.may_unmount() {
        return Ok(caller);
    }
    Ok(Caller { covered: covers::find(mounted, node, asker, asked, seat).await?, ..caller })
}

async fn tagger(node: &Node, asker: Asker, top: Ino, device: Device) -> Result<Tagger, Error> {
    let tagger = asker.tagger()?;
    covers::check_bare(node, asker.thread, top, device).await?;
    Ok(tagger)
}

/// The node's one thread for slow work also has the commits. So a batch has
/// a thread of its own, which ends with the conversation. It is started from that one, to inherit its ordinary priority.
///
/// The thread notices that end only when it next waits. So it has a `seat` of its own, or a user could pile them up.
async fn in_own_thread<T: Send + 'static>(
    seat: Seat,
    batch: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    let (work, outcome) = FutureExt::remote_handle(async move {
        let _seat = seat;
        batch.await
    });
    let thread = std::thread::Builder::new().name("batch".into());
    thread.spawn(move || futures::executor::block_on(work)).map_err(|_| Error::Retry)?;
    outcome.await
}

async fn retag(
    node: Node,
    top: Ino,
    paths: Bytes,
    retags: Vec<Retag>,
    by: Tagger,
    protocol: u32,
) -> Result<Told, Error> {
    let paths = Vec::from_iter(paths.strip_suffix(&[0]).unwrap_or_default().split(|&byte| byte == 0));
    let outcomes = node.retag_each_path(top, &paths, &Vec::from_iter(&retags), &by).await?;
    // On some mounts no later `syncfs` would. Beside a batch, a commit costs little.
    node.commit_now().await?;
    if protocol >= 17 {
        return Ok(Told::Retagged(outcomes.into_iter().map(Result::ok).collect()));
    }
    Ok(Told::Skipped((0..outcomes.len()).filter(|at| outcomes[*at].is_err()).collect()))
}

/// The mount's, once it is known.
pub type Device = Option<(u32, u32)>;

impl Conversation {
    /// Gives what the `ioctl` copies out. `top` is the directory on which it was made, and confines any answer.
    pub async fn handle(
        &mut self,
        node: &Node,
        mounted: &Mounted,
        asker: Asker,
        (device, top): (Device, Ino),
        command: u32,
        packet: &[u8],
    ) -> Result<Vec<u8>, Error> {
        if self.seat.is_none() {
            self.seat = Some(Arc::new(mounted.seats.take(asker)?));
        }
        let mut answer = self.exchange(node, mounted, asker, (device, top), command, packet).await;
        if self.is_change && answer.is_ok() {
            answer = mounted.commit_if_due().await.and(answer);
        }
        if answer.is_err() || self.asked.is_empty() && self.slow.is_none() && self.unsent.is_empty() {
            *self = Self::default();
        }
        answer
    }

    async fn exchange(
        &mut self,
        node: &Node,
        mounted: &Mounted,
        asker: Asker,
        place: (Device, Ino),
        command: u32,
        packet: &[u8],
    ) -> Result<Vec<u8>, Error> {
        const BAD: Error = Error::Invalid("a malformed request");
        if command == SEND {
            self.asked.extend(contents(packet).filter(|_| self.asked.len() < MAX_ASK).ok_or(BAD)?);
            self.protocol = split_protocol(&self.asked).0;
            return if PROTOCOLS.contains(&self.protocol) {
                Ok(Vec::new())
            } else {
                Err(Error::WrongProtocol)
            };
        }
        if !self.asked.is_empty() {
            (self.slow, self.unsent) = Default::default();
            // What is left of an earlier search keeps its seat, or asking again and again would pile those up.
            if self.seat.take_if(|seat| Arc::strong_count(seat) > 1).is_some() {
                self.seat = Some(Arc::new(mounted.seats.take(asker)?));
            }
            let asked = std::mem::take(&mut self.asked);
            let ask = speaking(self.protocol, move || codec::decode(split_protocol(&asked).1, "request"))
                .map_err(|_| BAD)?;
            if let Err(error) = self.begin(node, mounted, asker, place, ask).await {
                self.unsent = frame(self.protocol, Err(error)).0;
            }
        }
        if self.unsent.is_empty() {
            let (answer, is_last) = self.next(node).await;
            self.unsent = answer;
            if is_last {
                self.slow = None;
            }
        }
        Ok(wrap(&self.unsent.split_to(self.unsent.len().min(PACKET - 2))))
    }

    async fn begin(
        &mut self,
        node: &Node,
        mounted: &Mounted,
        asker: Asker,
        (device, top): (Device, Ino),
        ask: Ask,
    ) -> Result<(), Error> {
        ask.needs().check(node, asker, device).await?;
        let seat = self.seat.clone().expect("it is taken before any exchange");
        let caller = caller(mounted, node, asker, (top, matches!(ask, Ask::Changes(_))), seat);
        let needs_commits =
            matches!(ask, Ask::Changes(_) | Ask::Du | Ask::Hold | Ask::Quotas | Ask::ChangeQuota(..));
        self.needs_commits_since = needs_commits.then(|| node.env().now());
        self.is_change = matches!(ask, Ask::Retag { .. } | Ask::ChangeQuota(..) | Ask::Cold(_));
        match ask {
            Ask::Status => {
                let status = Status { damaged_paths: Vec::new(), ..node.status().await? };
                self.unsent = frame(self.protocol, Ok(Told::Status(status.into()))).0
            }
            Ask::Hold if Prefix::split(top).1 != top => {
                return Err(Error::Invalid("give a directory outside `.snapshots`"));
            }
            Ask::Hold => {
                self.slow =
                    Some(Slow::start(node, Lane::Bulk, self.protocol, super::hold::answers(node.clone())))
            }
            Ask::Search(search) => {
                self.give_hits(node, top, search.begin(node, Vec::new(), top, caller.await?)?)
            }
            Ask::Table(search, columns) => {
                self.give_hits(node, top, search.begin(node, columns, top, caller.await?)?)
            }
            Ask::Paths(inos) if inos.len() > MAX_PATHS => return Err(Error::Invalid("too many inodes")),
            Ask::Paths(inos) => {
                let (prefix, own_top) = split_top(top)?;
                let inos = inos.into_iter().filter_map(|ino| prefix.strip(ino).ok()).collect();
                self.give_hits(node, top, node.paths_of(inos, own_top, caller.await?));
            }
            Ask::Retag { retags, paths } => {
                if paths.iter().filter(|byte| **byte == 0).count() > MAX_PATHS {
                    return Err(Error::Invalid("too many paths"));
                }
                let by = tagger(node, asker, top, device).await?;
                let work = retag(node.clone(), split_top(top)?.1, paths, retags, by, self.protocol);
                let work = in_own_thread(mounted.seats.take(asker)?, work);
                self.slow = Some(Slow::start(node, Lane::Bulk, self.protocol, stream::once(work)));
            }
            // A snapshot's files have other numbers, and a mount for NFS shows other modes.
            Ask::WholeFiles(_)
                if Prefix::split(top).1 != top || mounted.terms.options.nfs || asker.may_be_sandboxed() =>
            {
                return Err(Error::NotPermitted);
            }
            Ask::WholeFiles(request) => {
                self.is_change = request.is_change();
                let is_root = asker.is_root() && asker.may_see_trusted_attributes();
                let by = Importer { rights: tagger(node, asker, top, device).await?, is_root };
                let work = in_own_thread(mounted.seats.take(asker)?, request.answer(node.clone(), top, by));
                self.slow = Some(Slow::start(node, Lane::Bulk, self.protocol, stream::once(work)));
            }
            Ask::Changes(query) => {
                let changes = node.changes(query, split_top(top)?.1, caller.await?).map_ok(Told::Changes);
                self.slow = Some(Slow::start(node, Lane::Query { is_long: true }, self.protocol, changes));
            }
            Ask::Quotas => {
                let (own, top, caller) = (node.clone(), split_top(top)?.1, caller.await?);
                let listing = async move { own.quotas(top, caller).await.map(Told::Quotas) };
                self.slow = Some(Slow::start(
                    node,
                    Lane::Query { is_long: true },
                    self.protocol,
                    stream::once(listing),
                ));
            }
            Ask::ChangeQuota(user, change) => {
                let (own, subject) =
                    (node.clone(), user.map_or(Subject::Tree(split_top(top)?.1), Subject::User));
                let changing =
                    async move { own.change_quota(subject, change).await.map(|()| Told::Complete) };
                self.slow = Some(Slow::start(node, Lane::Bulk, self.protocol, stream::once(changing)));
            }
            Ask::Cold(request) => {
                request.check(top)?;
                let work = request.answer(node.clone(), top, caller.await?).boxed();
                self.slow = Some(Slow::start(node, Lane::Bulk, self.protocol, stream::once(work)));
            }
            Ask::Du => {
                let (own, top, caller) = (node.clone(), split_top(top)?.1, caller.await?);
                let protocol = self.protocol;
                let counting = async move {
                    let (by_user, shut) = own.du_and_shut(top, caller).await?;
                    Ok(if protocol >= 17 {
                        Told::AmountsAndShut(by_user, shut)
                    } else {
                        Told::Amounts(by_user)
                    })
                };
                self.slow = Some(Slow::start(
                    node,
                    Lane::Query { is_long: true },
                    self.protocol,
                    stream::once(counting),
                ));
            }
            Ask::Counts { key } => {
                let counts = node.counts(key.as_deref(), split_top(top)?.1, caller.await?);
                let counts = stream::try_unfold(counts, async |mut counts| {
                    Ok(counts.next().await?.map(|some| (Told::Counts(some), counts)))
                });
                self.slow = Some(Slow::start(node, Lane::Query { is_long: true }, self.protocol, counts));
            }
        }
        Ok(())
    }

    fn give_hits(&mut self, node: &Node, top: Ino, search: Search) {
        let (env, (prefix, _)) = (node.env().clone(), Prefix::split(top));
        let hits = stream::try_unfold(search, move |search| next_hits(env.clone(), search, prefix));
        self.slow = Some(Slow::start(node, Lane::Query { is_long: false }, self.protocol, hits));
    }

    async fn next(&mut self, node: &Node) -> (Bytes, bool) {
        let Some(slow) = &mut self.slow else {
            return frame(self.protocol, Err(Error::Invalid("nothing was asked")));
        };
        match node.env().timeout(PATIENCE, slow.answers.next()).await {
            Ok(answer) => {
                self.needs_commits_since = None;
                answer.unwrap_or_else(|| frame(self.protocol, Err(Error::Left)))
            }
            Err(TimedOut) => {
                let since = self.needs_commits_since.filter(|_| self.protocol >= 17);
                frame(
                    self.protocol,
                    Ok(since.and_then(|it| node.late_node(it)).map_or(Told::Working, Told::Waiting)),
                )
            }
        }
    }
}
