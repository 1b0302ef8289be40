//! Each [`Call`] as system calls on a mount.
//!
//! ```text
//! RUN/SHELF/{Data,Name,Tag,Counter,…}      the registers
//! RUN/quiet/SHELF                          and `Time`, on a path that the kernel may cache whole
//! RUN/SHELF/EPOCH/                         a group: its items, and `log`
//! RUN/own/NODE                             a file to sync, and beside it the node's hoard
//! ```

use std::collections::HashMap;
use std::ffi::CString;
use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use memmap2::{MmapOptions, MmapRaw};
use nix::fcntl::renameat;
use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, Mode, OFlags};
use rustix::io::Errno;
use shoal_format::Tag;

use super::item::{Facet, Item, Name, Phase, Stage, Stages};
use super::platform::Platform;
use super::record::{Answer, Call, Group, Kind, Life, Register, Sync, Value};
use super::worker::Job;
use crate::draw::fill;
use crate::libc_calls;

/// Shoal reads this much atomically, and nothing here is larger.
const ONE_READ: usize = 256 << 10;
const LOG_ENTRY: usize = 48;
const HOARD_BYTES: usize = 1 << 20;
const DIRTY_FOR: Duration = Duration::from_millis(20);

/// The run's directory on one mount. Held open, so that no call can stray onto the mount's successor.
pub struct Place {
    root: File,
    run: String,
    node: u32,
    may_fill: bool,
    pub platform: Platform,
    /// For each [`Kind::Mapped`], how many writes have begun through this mount, and how many have ended.
    own_writes: Mutex<HashMap<Register, (u64, u64)>>,
    mappings: Mutex<HashMap<Register, Arc<(File, MmapRaw)>>>,
}

impl Place {
    pub fn open(mount: &Path, job: &Job, node: u32) -> io::Result<Self> {
        let root = File::open(mount.join(&job.run))?;
        let (platform, (mappings, own_writes)) = (Platform::of(&root)?, Default::default());
        Ok(Self { root, platform, run: job.run.clone(), node, may_fill: job.fill, mappings, own_writes })
    }

    /// Makes the run's directory, which appears whole and synced.
    pub fn lay_out(mount: &Path, job: &Job) -> io::Result<()> {
        let draft = Job { run: format!("{}.draft", job.run), ..job.clone() };
        std::fs::create_dir(mount.join(&draft.run))?;
        let place = Place { run: job.run.clone(), ..Self::open(mount, &draft, 0)? };
        place.make_dir("own")?;
        place.make_dir("quiet")?;
        // So that no sync has to make its file on a full volume.
        for node in (0..job.nodes).filter(|_| job.fill) {
            place.file(&format!("own/{node}"), OFlags::CREATE)?;
        }
        for shelf in 0..job.shelves() {
            place.make_dir(&shelf.to_string())?;
            for kind in
                [Kind::Data, Kind::Time, Kind::Name, Kind::Tag, Kind::Counter, Kind::Mapped, Kind::Stored]
            {
                place.file(&path(Register { shelf, kind }), OFlags::CREATE)?;
                place.write(Register { shelf, kind }, Value::default())?;
            }
        }
        std::fs::rename(mount.join(draft.run), mount.join(&job.run))?;
        place.root.sync_all()
    }

    /// Waits while the node is paused.
    pub fn is_dead(&self) -> bool {
        matches!(fs::fstatfs(&self.root), Err(Errno::NOTCONN | Errno::CONNABORTED))
    }

    /// A [`Call::Lock`] leaves its file in `locked`.
    pub fn call(&self, call: Call, locked: &mut Option<File>) -> Answer {
        let done = |()| Answer::Done;
        let answer = match call {
            Call::Sync(form) => self.sync(form).map(done),
            Call::Lock(register) => self.lock(register).map(|file| *locked = Some(file)).map(done),
            Call::Read(register) => self.read(register).map(Answer::Value),
            Call::Write { register, value, .. } => self.write(register, value).map(done),
            Call::Find { register, value, .. } => self.find(register, value).map(Answer::Found),
            Call::Advance(item, stage) => self.advance(item, stage).map(done),
            Call::Inspect { item, name, facet } => {
                if_there(self.inspect(item, name, facet)).map(Answer::Seen)
            }
            Call::List(group) => self.list(&group.path()).and_then(items),
            Call::Search(group, phase) => self.search_items(group, phase).and_then(items),
            Call::Append(group, value) => self.append(group, value).map(done),
            Call::ReadLog(group) => self.read_log(group).map(Answer::Values),
            Call::Hoard => self.hoard().map(done),
            Call::Release => if_there(self.unlink(&self.hoard_path())).map(|_| Answer::Done),
        };
        answer.unwrap_or_else(|error| match error.kind() {
            ErrorKind::WouldBlock if matches!(call, Call::Search(..) | Call::Find { .. }) => Answer::Retry,
            ErrorKind::StorageFull if self.may_fill => Answer::Full,
            _ if Errno::from_io_error(&error) == Some(Errno::NODEV) && self.platform.may_refuse(call) => {
                Answer::Unmappable
            }
            ErrorKind::InvalidData => Answer::Garbled(error.to_string().into()),
            _ => Answer::Failed(error.raw_os_error().unwrap_or(Errno::IO.raw_os_error())),
        })
    }

    fn file(&self, path: &str, flags: OFlags) -> io::Result<File> {
        libc_calls::open(&self.root, path.as_bytes(), flags)
    }

    fn make_dir(&self, path: &str) -> io::Result<()> {
        match fs::mkdirat(&self.root, path, Mode::from(0o755)) {
            Err(Errno::EXIST) => Ok(()),
            made => Ok(made?),
        }
    }

    fn unlink(&self, path: &str) -> io::Result<()> {
        Ok(fs::unlinkat(&self.root, path, AtFlags::empty())?)
    }

    fn hoard_path(&self) -> String {
        format!("own/{}.hoard", self.node)
    }

    fn hoard(&self) -> io::Result<()> {
        let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::APPEND;
        self.file(&self.hoard_path(), flags)?.write_all(&spell(Value::default(), HOARD_BYTES))
    }

    fn sync(&self, form: Sync) -> io::Result<()> {
        let own = |flags| self.file(&format!("own/{}", self.node), OFlags::CREATE | OFlags::WRONLY | flags);
        match form {
            Sync::File => own(OFlags::empty())?.sync_all(),
            Sync::Data => own(OFlags::empty())?.sync_data(),
            Sync::Directory => self.file("own", OFlags::DIRECTORY)?.sync_all(),
            Sync::Write => own(OFlags::SYNC)?.write_all(b"x"),
            Sync::Mount | Sync::UnheardMount => Ok(fs::syncfs(&self.root)?),
        }
    }

    fn lock(&self, register: Register) -> io::Result<File> {
        let file = self.file(&path(register), OFlags::RDWR)?;
        file.lock()?;
        Ok(file)
    }

    fn read(&self, register: Register) -> io::Result<Value> {
        let path = path(register);
        match register.kind {
            Kind::Data | Kind::Name | Kind::Counter => {
                let contents = read_whole(&self.file(&path, OFlags::RDONLY)?)?;
                unspell(&contents, register_bytes(register))
            }
            // As on any file system, a load can see half of a `write` by its own machine. Another node's takes the page away first.
            Kind::Mapped | Kind::Stored => loop {
                let own_writes = || self.own_writes.lock().get(&register).copied().unwrap_or_default();
                let (_, ended) = own_writes();
                let value = unspell(&self.read_mapped(register)?, register_bytes(register));
                if value.is_ok() || own_writes().0 == ended {
                    return value;
                }
                std::thread::sleep(Duration::from_millis(1));
            },
            Kind::Time => {
                let status = fs::statat(&self.root, path, AtFlags::empty())?;
                let life = Life { node: (status.st_mtime >> 32) as u32, born_ms: status.st_mtime as u32 };
                Ok(Value { life, serial: status.st_mtime_nsec as u32 })
            }
            Kind::Tag => {
                let tag = self.get_tag(&self.file(&path, OFlags::RDONLY)?, "value")?;
                let value = tag.as_deref().and_then(|tag| Value::parse(tag.split_once('.')?.1));
                value.ok_or_else(|| garbled(format!("the tag is {tag:?}")))
            }
        }
    }

    fn mapping(&self, register: Register) -> io::Result<Arc<(File, MmapRaw)>> {
        if let Some(known) = self.mappings.lock().get(&register) {
            return Ok(known.clone());
        }
        let (is_stored, mut options) = (register.kind == Kind::Stored, MmapOptions::new());
        let file = self.file(&path(register), if is_stored { OFlags::RDWR } else { OFlags::RDONLY })?;
        options.len(register_bytes(register));
        let mapping = if is_stored { options.map_raw(&file) } else { options.map_raw_read_only(&file) }?;
        let new = Arc::new((file, mapping));
        self.mappings.lock().insert(register, new.clone());
        Ok(new)
    }

    /// The kernel does the storing, so that a dead mount raises no signal. The page stays dirty for a while,
    /// for other nodes and faults to meet. Closing a descriptor then writes it back, so that any sync covers it.
    fn store(&self, register: Register, contents: &[u8]) -> io::Result<()> {
        let ((file, mapping), (source, mut feed)) = (&*self.mapping(register)?, io::pipe()?);
        feed.write_all(contents)?;
        // SAFETY: the mapping is as long as `contents`, and nothing in this process refers to its bytes.
        if unsafe { nix::libc::read(source.as_raw_fd(), mapping.as_mut_ptr().cast(), contents.len()) } < 0 {
            return Err(Errno::IO.into());
        }
        std::thread::sleep(DIRTY_FOR);
        Ok(nix::unistd::close(file.try_clone()?)?)
    }

    /// The kernel does the copying, so that it is all from one page, and a dead mount raises no signal.
    fn read_mapped(&self, register: Register) -> io::Result<Vec<u8>> {
        let (len, (_, mapping)) = (register_bytes(register), &*self.mapping(register)?);
        let (mut bytes, from) = (vec![0; len], RemoteIoVec { base: mapping.as_ptr().addr(), len });
        process_vm_readv(nix::unistd::getpid(), &mut [IoSliceMut::new(&mut bytes)], &[from])
            .map_err(|error| if error == nix::Error::EFAULT { nix::Error::EIO } else { error })?;
        Ok(bytes)
    }

    fn write(&self, register: Register, value: Value) -> io::Result<()> {
        let (path, contents) = (path(register), || spell(value, register_bytes(register)));
        match register.kind {
            Kind::Data | Kind::Counter => self.file(&path, OFlags::WRONLY)?.write_all_at(&contents(), 0),
            Kind::Mapped => {
                let file = self.file(&path, OFlags::WRONLY)?;
                self.own_writes.lock().entry(register).or_default().0 += 1;
                let written = file.write_all_at(&contents(), 0);
                self.own_writes.lock().entry(register).or_default().1 += 1;
                written
            }
            // The first value makes the file.
            Kind::Stored if self.file(&path, OFlags::PATH)?.metadata()?.len() == 0 => {
                self.file(&path, OFlags::WRONLY)?.write_all_at(&contents(), 0)
            }
            Kind::Stored => self.store(register, &contents()),
            Kind::Name => {
                let draft = format!("{path}.{value}");
                self.file(&draft, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?.write_all(&contents())?;
                Ok(renameat(&self.root, &*draft, &self.root, &*path)?)
            }
            Kind::Time => {
                let seconds = u64::from(value.life.node) << 32 | u64::from(value.life.born_ms);
                let time = SystemTime::UNIX_EPOCH + Duration::new(seconds, value.serial);
                self.file(&path, OFlags::WRONLY)?.set_modified(time)
            }
            Kind::Tag => self.set_tag(
                &self.file(&path, OFlags::RDONLY)?,
                "value",
                &format!("{}.{value}", register.shelf),
            ),
        }
    }

    fn find(&self, register: Register, value: Value) -> io::Result<bool> {
        match &self.search(&[("value", format!("{}.{value}", register.shelf))])?[..] {
            [] => Ok(false),
            [only] if *only == path(register) => Ok(true),
            others => Err(garbled(format!("it found {others:?}"))),
        }
    }

    fn advance(&self, item: Item, stage: Stage) -> io::Result<()> {
        let name = if stage < Stage::Moved { Name::Created } else { Name::Linked };
        let path = item.path(name);
        let rename = |from: String, to: String| Ok(renameat(&self.root, &*from, &self.root, &*to)?);
        let open = |flags| self.file(&path, OFlags::WRONLY | flags);
        let file = || open(OFlags::empty());
        match stage {
            Stage::Unborn => Ok(()),
            Stage::Created => {
                self.make_dir(&item.group.path())?;
                self.make_dir(&item.directory(name))?;
                open(OFlags::CREATE | OFlags::EXCL).map(drop)
            }
            Stage::Written | Stage::Overwritten => file()?.write_all(&item.piece(stage)),
            Stage::Grouped => self.set_tag(&file()?, "group", &item.group.path()),
            Stage::Tagged | Stage::Retagged => {
                self.set_tag(&file()?, "phase", &format!("{:?}", stage.phase()))
            }
            Stage::Appended => open(OFlags::APPEND)?.write_all(&item.piece(stage)),
            Stage::Moved => rename(item.path(Name::Created), item.path(Name::Moved)),
            Stage::Linked => {
                self.make_dir(&item.directory(name))?;
                Ok(fs::linkat(&self.root, item.path(Name::Moved), &self.root, &path, AtFlags::empty())?)
            }
            Stage::Truncated => file()?.set_len(item.contents()[stage as usize].len() as u64),
            Stage::Unlinked => self.unlink(&item.path(Name::Moved)),
            Stage::Carried => rename(item.directory(name), item.directory(Name::Carried)),
            Stage::Deleted => {
                self.unlink(&item.path(Name::Carried))?;
                Ok(fs::unlinkat(&self.root, item.directory(Name::Carried), AtFlags::REMOVEDIR)?)
            }
        }
    }

    fn inspect(&self, item: Item, name: Name, facet: Facet) -> io::Result<Stages> {
        let (path, contents) = (item.path(name), item.contents());
        Ok(match facet {
            Facet::Size => {
                let size = fs::statat(&self.root, path, AtFlags::empty())?.st_size;
                Stages::those(|stage| contents[stage as usize].len() as i64 == size)
            }
            Facet::Links => {
                let links = fs::statat(&self.root, path, AtFlags::empty())?.st_nlink;
                Stages::those(|stage| stage.links() == links as usize)
            }
            Facet::Contents => {
                let found = read_whole(&self.file(&path, OFlags::RDONLY)?)?;
                Stages::those(|stage| contents[stage as usize] == found)
            }
            Facet::Phase => {
                let found = self.get_tag(&self.file(&path, OFlags::RDONLY)?, "phase")?;
                Stages::those(|stage| stage.phase().map(|phase| format!("{:?}", Some(phase))) == found)
            }
        })
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let Some(open) = if_there(self.file(dir, OFlags::DIRECTORY))? else { return Ok(Vec::new()) };
        let mut paths = Vec::new();
        for entry in fs::Dir::new(open)? {
            match &*entry?.file_name().to_string_lossy() {
                "." | ".." | "log" => {}
                name if name.ends_with(".home") || name.ends_with(".box") => {
                    paths.extend(self.list(&format!("{dir}/{name}"))?)
                }
                name => paths.push(format!("{dir}/{name}")),
            }
        }
        Ok(paths)
    }

    fn search_items(&self, group: Option<Group>, phase: Option<Phase>) -> io::Result<Vec<String>> {
        let group = group.map(|group| ("group", group.path()));
        self.search(&Vec::from_iter(group.into_iter().chain(phase.map(|_| ("phase", format!("{phase:?}"))))))
    }

    /// Gives paths within the run's directory.
    fn search(&self, tags: &[(&str, String)]) -> io::Result<Vec<String>> {
        let tag =
            |(key, value): &(&str, String)| Tag::parse(format!("{}.{key}={value}", self.run).as_bytes());
        let tags: Vec<Tag> = tags.iter().map(tag).collect::<Result<_, _>>().map_err(io::Error::other)?;
        let root = format!("/proc/self/fd/{}", self.root.as_raw_fd());
        let mut paths = Vec::new();
        for batch in shoal_fuse::search(Path::new(&root), &tags, true, None)? {
            paths.extend(batch?.iter().map(|hit| String::from_utf8_lossy(&hit.path).into_owned()));
        }
        Ok(paths)
    }

    fn append(&self, group: Group, value: Value) -> io::Result<()> {
        self.make_dir(&group.path())?;
        let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::APPEND;
        self.file(&format!("{}/log", group.path()), flags)?.write_all(&spell(value, LOG_ENTRY))
    }

    fn read_log(&self, group: Group) -> io::Result<Box<[Value]>> {
        let log = if_there(self.file(&format!("{}/log", group.path()), OFlags::RDONLY))?;
        let contents = log.as_ref().map(read_whole).transpose()?.unwrap_or_default();
        contents.chunks(LOG_ENTRY).map(|entry| unspell(entry, LOG_ENTRY)).collect()
    }

    fn set_tag(&self, file: &File, key: &str, value: &str) -> io::Result<()> {
        libc_calls::set_xattr(file, &self.xattr(key)?, value.as_bytes())
    }

    fn xattr(&self, key: &str) -> io::Result<CString> {
        Ok(CString::new(format!("user.tag.{}.{key}", self.run))?)
    }

    fn get_tag(&self, file: &File, key: &str) -> io::Result<Option<String>> {
        let mut value = [0; 128];
        match libc_calls::get_xattr(file, &self.xattr(key)?, &mut value) {
            Err(nix::Error::ENODATA) => Ok(None),
            length => Ok(Some(String::from_utf8_lossy(&value[..length?]).into())),
        }
    }
}

fn path(register: Register) -> String {
    match register.kind {
        Kind::Time => format!("quiet/{}", register.shelf),
        kind => format!("{}/{kind:?}", register.shelf),
    }
}

/// In an inode, or over several blocks. Through a mapping only one page can be read at once.
fn register_bytes(register: Register) -> usize {
    let sizes: &[usize] = match register.kind {
        Kind::Data => &[64, 10_000, 40_000],
        Kind::Mapped => &[64, 4096],
        // One line of the processor's cache, so that no write-back comes in the middle of a store.
        Kind::Stored => &[64],
        _ => &[64, 10_000],
    };
    sizes[register.shelf as usize % sizes.len()]
}

/// Bytes that name `value`, every one of which depends on it.
fn spell(value: Value, length: usize) -> Vec<u8> {
    let (mut bytes, name) = (vec![0; length], format!("{value} "));
    fill(&mut bytes, value.noise(0));
    bytes[..name.len()].copy_from_slice(name.as_bytes());
    bytes
}

fn unspell(bytes: &[u8], length: usize) -> io::Result<Value> {
    let name = String::from_utf8_lossy(bytes.split(|&byte| byte == b' ').next().unwrap_or_default());
    let value = Value::parse(&name).filter(|&value| spell(value, length) == bytes);
    value.ok_or_else(|| {
        garbled(format!("{} bytes that begin with {:.40}", bytes.len(), name.escape_debug().to_string()))
    })
}

fn read_whole(file: &File) -> io::Result<Vec<u8>> {
    let mut contents = vec![0; ONE_READ];
    let len = file.read_at(&mut contents, 0)?;
    contents.truncate(len);
    Ok(contents)
}

fn items(paths: Vec<String>) -> io::Result<Answer> {
    let item = |path: &String| Item::at_path(path).ok_or_else(|| garbled(format!("it gave {path}")));
    paths.iter().map(item).collect::<io::Result<_>>().map(Answer::Items)
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn garbled(what: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}
