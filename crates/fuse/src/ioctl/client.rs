//! The other end of the pipe, in a program that searches a mount.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::Path;

use bytes::{Buf, Bytes};
use rustix::fs::{Mode, OFlags};
use shoal_format::limits::MAX_QUERY_TAGS;
use shoal_format::release::{PROTOCOLS, speaking};
use shoal_format::status::Status;
use shoal_format::{Ino, Tag, codec};
use shoal_node::{Batches, ChangeQuery, Changed, Count, Hit, Once, Pass, Query, Retag};

use super::{Ask, IN_PROTOCOL, MAX_ASK, MAX_PATHS, PACKET, RECEIVE, SEND, Search, Told, contents, wrap};
use crate::caller::low_priority::open_for_chore;

/// Any other file system refuses our `ioctl`s, each in its own way.
pub fn explain_refusal(error: io::Error) -> io::Error {
    match error.raw_os_error() {
        Some(libc::ENOTTY | libc::ENOSYS | libc::EINVAL) => {
            io::Error::new(io::ErrorKind::Unsupported, "not a directory of a Shoal mount")
        }
        _ => error,
    }
}

/// Opening anything else could wait for ever, as with a FIFO.
pub fn open_directory(path: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
}

/// Tells the user why a call is waiting, once for each reason.
#[derive(Default)]
pub struct Delay(String);

impl Delay {
    pub fn report(&mut self, why: String) {
        if self.0 != why {
            tracing::warn!(target: "shoal_waiting", "{why}");
            self.0 = why;
        }
    }
}

pub fn ioctl(file: &impl AsRawFd, command: u32, mut packet: Vec<u8>) -> io::Result<Vec<u8>> {
    packet.resize(PACKET, 0);
    // SAFETY: all our commands name an argument of `PACKET` bytes, and `packet` is that long.
    let failed = unsafe { libc::ioctl(file.as_raw_fd(), command as _, packet.as_mut_ptr()) } < 0;
    if failed { Err(io::Error::last_os_error()) } else { Ok(packet) }
}

pub(crate) struct Client {
    delay: Delay,
    dir: File,
    unread: Bytes,
    protocol: u32,
}

impl Client {
    pub(crate) fn ask(mount: &Path, ask: &Ask) -> io::Result<Self> {
        Self::ask_at(open_for_chore(mount)?, ask)
    }

    pub(super) fn ask_at(dir: File, ask: &Ask) -> io::Result<Self> {
        ask.needs().check_own_mount(&dir)?;
        let mut client = Self { delay: Delay::default(), dir, unread: Bytes::new(), protocol: 0 };
        for protocol in PROTOCOLS.rev() {
            client.protocol = protocol;
            match client.send(ask) {
                Err(error) if error.raw_os_error() == Some(libc::EPROTONOSUPPORT) => {}
                sent => return sent.map(|()| client).map_err(explain_refusal),
            }
        }
        Err(io::Error::other(
            "the mount runs a release that is too far from this program's; use the same for both",
        ))
    }

    fn send(&self, ask: &Ask) -> io::Result<()> {
        if let Some(attribute) = ask.unknown_attribute(self.protocol) {
            let why = format!(
                "the mount runs an earlier release, which doesn't know {}; upgrade it",
                attribute.key()
            );
            return Err(io::Error::other(why));
        }
        let ask = speaking(self.protocol, || codec::encode(ask));
        if ask.len() > MAX_ASK {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the query is too long"));
        }
        let asked = [&[IN_PROTOCOL][..], &self.protocol.to_le_bytes(), &ask].concat();
        asked.chunks(PACKET - 2).try_for_each(|piece| ioctl(&self.dir, SEND, wrap(piece)).map(drop))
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

    fn into_hits(self) -> Batches {
        Box::new(self.into_answers().map(|told| {
            Ok(match told? {
                Told::Hits { inodes, paths } => {
                    let (mut ino, mut paths) = (0u64, paths.split(|&byte| byte == 0));
                    let absolute = |gap| {
                        ino = ino.wrapping_add(gap);
                        Hit {
                            ino: Ino(ino),
                            path: paths.next().map_or(Vec::new(), <[u8]>::to_vec),
                            ..Hit::default()
                        }
                    };
                    inodes.into_iter().map(absolute).collect()
                }
                Told::Rows(rows) => {
                    rows.into_iter().map(|(ino, path, cells)| Hit { ino, path: path.into(), cells }).collect()
                }
                _ => Vec::new(),
            })
        }))
    }

    pub(crate) fn told(&mut self) -> io::Result<Told> {
        let (mut len, mut encoded) = ([0; 4], Vec::new());
        self.read_exact(&mut len)?;
        self.take(u32::from_le_bytes(len).into()).read_to_end(&mut encoded)?;
        match speaking(self.protocol, || codec::decode(&encoded, "answer from the mount"))
            .map_err(io::Error::other)?
        {
            Told::Failed { errno, message } => {
                Err(io::Error::new(io::Error::from_raw_os_error(errno).kind(), message))
            }
            Told::Waiting(why) => {
                self.delay.report(why);
                Ok(Told::Working)
            }
            told => Ok(told),
        }
    }
}

impl Read for Client {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.unread =
                Bytes::copy_from_slice(contents(&ioctl(&self.dir, RECEIVE, Vec::new())?).unwrap_or_default());
        }
        (&mut self.unread).reader().read(buffer)
    }
}

/// The files beneath `mount`, which is any directory of one, that have all of `tags`, in batches. The retry error is [`io::ErrorKind::WouldBlock`].
pub fn search(
    mount: &Path,
    tags: &[Tag],
    paths: bool,
    limit: Option<u64>,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Hit>>> + use<>> {
    query(mount, Once::new(Query { paths, limit, ..Query::tags(tags.iter().cloned()) }))
}

/// The same for any query. A slow search gives an empty batch now and then.
pub fn query(mount: &Path, once: Once) -> io::Result<impl Iterator<Item = io::Result<Vec<Hit>>> + use<>> {
    // It is opened once, since its path may come to lead elsewhere.
    let (dir, mut once, mut pass) = (open_directory(mount)?, Some(once), Pass::default());
    Ok(std::iter::from_fn(move || {
        let batch = once.as_mut()?.next(&mut pass, |query, after| pass_at(dir.try_clone()?, query, after));
        once.take_if(|_| batch.is_err());
        batch.transpose()
    }))
}

/// A pass through the matches beyond `after`, for [`Once`]. The kernel says who the caller is, and the top is the directory `mount`.
pub fn query_after(mount: &Path, query: Query, after: Ino) -> io::Result<Batches> {
    pass_at(open_directory(mount)?, query, after)
}

fn pass_at(
    dir: File,
    Query { filter, under, paths, columns, limit, top: _, caller: _ }: Query,
    after: Ino,
) -> io::Result<Batches> {
    if !(1..=MAX_QUERY_TAGS).contains(&filter.conditions().len()) {
        let why = format!("a search needs a tag, and has too many tags with more than {MAX_QUERY_TAGS}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
    }
    let is_plain = columns.is_empty() && filter.comparisons().next().is_none();
    let search = Search { filter, under, paths, limit, after };
    let ask = if is_plain { Ask::Search(search) } else { Ask::Table(search, columns) };
    Ok(Client::ask_at(dir, &ask)?.into_hits())
}

/// Every path from `mount` to each of these files that the caller can find, in order of inode.
pub fn paths_of(mount: &Path, inos: impl IntoIterator<Item = Ino>) -> io::Result<Batches> {
    let (dir, inos) = (open_for_chore(mount)?, Vec::from_iter(BTreeSet::from_iter(inos)));
    let asks = Vec::from_iter(inos.chunks(MAX_PATHS).map(|some| Ask::Paths(some.to_vec())));
    Ok(Box::new(asks.into_iter().flat_map(move |ask| {
        let client = dir.try_clone().and_then(|dir| Client::ask_at(dir, &ask));
        client.map_or_else(|error| Box::new(std::iter::once(Err(error))) as Batches, Client::into_hits)
    })))
}

/// The values of `key`, or else all keys, each with how many files have it. In batches, some of them empty.
pub fn counts(
    mount: &Path,
    key: Option<&[u8]>,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Count>>> + use<>> {
    let answers =
        Client::ask_at(open_directory(mount)?, &Ask::Counts { key: key.map(<[u8]>::to_vec) })?.into_answers();
    Ok(answers.map(|told| if let Told::Counts(counts) = told? { Ok(counts) } else { Ok(Vec::new()) }))
}

/// What has changed beneath `mount`. While there is nothing to tell, it gives an empty batch now and then.
pub fn changes(
    mount: &Path,
    query: ChangeQuery,
) -> io::Result<impl Iterator<Item = io::Result<Vec<Changed>>> + use<>> {
    let answers = Client::ask(mount, &Ask::Changes(query))?.into_answers();
    Ok(answers.map(|told| if let Told::Changes(changes) = told? { Ok(changes) } else { Ok(Vec::new()) }))
}

/// What the caller's `find` would count from `dir`, and how many directories it couldn't enter. A mount of protocol 16 says none.
pub fn du(dir: &Path) -> io::Result<(shoal_node::ByUser, u64)> {
    match outcome(dir, &Ask::Du)? {
        Some(Told::Amounts(by_user)) => Ok((by_user, 0)),
        Some(Told::AmountsAndShut(by_user, shut)) => Ok((by_user, shut)),
        _ => Err(io::Error::other("the mount gave no totals")),
    }
}

/// As [`shoal_node::Node::quotas`], from `dir`.
pub fn quotas(dir: &Path) -> io::Result<Vec<shoal_node::ListedQuota>> {
    match outcome(dir, &Ask::Quotas)? {
        Some(Told::Quotas(all)) => Ok(all),
        _ => Err(io::Error::other("the mount gave no quotas")),
    }
}

/// A user's, or with none the directory's own.
pub fn change_quota(dir: &Path, user: Option<u32>, change: shoal_node::LimitChange) -> io::Result<()> {
    outcome(dir, &Ask::ChangeQuota(user, change)).map(drop)
}

/// Waits for work that has one answer at most.
pub(crate) fn outcome(dir: &Path, ask: &Ask) -> io::Result<Option<Told>> {
    Client::ask(dir, ask)?.into_answers().find(|told| !matches!(told, Ok(Told::Working))).transpose()
}

/// Changes the tags of the files at `paths`, from the directory `dir`, and gives the inode of each that it did. A mount of
/// protocol 16 names none, which shows as [`Ino::VOLUME`].
/// There is one of `retags` for all paths, or one for each.
///
/// The mount does only what is plainly allowed, to regular files that plain names lead to. The rest is for `setxattr`,
/// which will do it or say what is wrong. So is all of it after an error.
pub fn retag(dir: &File, retags: &[&Retag], paths: &[&[u8]]) -> io::Result<Vec<Option<Ino>>> {
    let (shared, own) = if retags.len() == 1 { (retags, &[][..]) } else { (&[][..], retags) };
    let mut done = Vec::new();
    while done.len() < paths.len() {
        let (first, mut some) = (done.len(), Vec::new());
        let mut bytes = codec::size(shared) as usize + 16;
        for path in paths[first..].iter().take(MAX_PATHS) {
            bytes += path.len() + 1 + own.get(done.len()).map_or(0, codec::size) as usize;
            if path.contains(&0) {
                return Err(io::ErrorKind::InvalidInput.into());
            } else if !some.is_empty() && bytes > MAX_ASK {
                break;
            }
            some.extend_from_slice(path);
            some.push(0);
            done.push(Some(Ino::VOLUME));
        }
        let retags = own.get(first..done.len()).unwrap_or(shared).iter().copied().cloned().collect();
        // A description of its own, since each has one conversation.
        let own = rustix::fs::openat(dir, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        let ask = Ask::Retag { retags, paths: some.into() };
        for told in Client::ask_at(own.into(), &ask)?.into_answers() {
            match told? {
                Told::Skipped(places) => places.into_iter().for_each(|place| done[first + place] = None),
                Told::Retagged(files) => {
                    done[first..].iter_mut().zip(files).for_each(|(done, file)| *done = file)
                }
                _ => {}
            }
        }
    }
    Ok(done)
}

/// The leader's account of the cluster that `mount` belongs to. It has only the paths that [`paths_of`] gives.
pub fn status(mount: &Path) -> io::Result<Status> {
    let Told::Status(mut status) = Client::ask(mount, &Ask::Status)?.told()? else {
        return Err(io::Error::other("the mount gave no status"));
    };
    let damaged = status.damage.iter().filter(|it| it.is_of_data()).flat_map(|it| &it.inodes);
    // Other damage may hide them, and must not hide the status.
    let hits = paths_of(mount, damaged.map(|(ino, _)| *ino))?.flatten().flatten();
    status.damaged_paths = hits.map(|hit| shoal_format::path_text(&hit.path)).collect();
    Ok(*status)
}
