//! A state directory, as the notebook of a [`Witness`].
//!
//! | In `witness-ROLE/` | Holds |
//! |---|---|
//! | `id` | The witness's id, in hexadecimal |
//! | `VOLUME/N`, `VOLUME-COPY/N` | The notes of one line. Each process locks, and writes, the first number that is free |
//! | `revoked/VOLUME/KEY`, `revoked/VOLUME-COPY/KEY` | Nothing. Its name is the id of a key that is revoked in that line |
//! | `reservations/KEY` | Nothing. A store of this machine has drawn that key for a LUN, and keeps the file locked |
//!
//! A file has two sectors, which are written in turn so that a crash or a reader finds one whole. Each has the checksum of
//! the rest (`u64`, XXH3), then a serial and a [`Note`] in `postcard`.

mod former;
mod keyring;
pub mod node;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shoal_disk::witness::{Notebook, Witness};
use shoal_env::Env;
use shoal_format::limits::SECTOR;
use shoal_format::machine_keys::KeyId;
use shoal_format::witness::{FormerNotes, Line, MAX_NAME, Member, Note, Role, WitnessId};
use shoal_format::{VolumeId, codec};
use xxhash_rust::xxh3::xxh3_64;

pub use self::keyring::keyring;

/// The part of a sector that is used.
const NOTE_BYTES: usize = 256;
const REVOKED: &str = "revoked";

/// For a process that is told of none.
pub fn default_state_dir(role: Role) -> Option<PathBuf> {
    let home = || Some(std::env::home_dir()?.join(".local/state"));
    let above = match nix::unistd::geteuid().is_root() {
        true => "/var/lib".into(),
        // A home directory may itself be on a mount.
        false if role == Role::Node => return None,
        false => std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).or_else(home)?,
    };
    Some(above.join(if role == Role::Node { "shoal-mount".into() } else { format!("shoal-{role}") }))
}

/// The witness in `dir`, or in the default directory. Nothing is touched until it has something to note.
pub fn witness(
    env: &Env,
    role: Role,
    dir: Option<PathBuf>,
    name: Option<String>,
    copy: Option<String>,
) -> Witness {
    let host = || format!("{role}-{}", nix::unistd::gethostname().unwrap_or_default().display());
    let mut name = name.unwrap_or_else(host);
    name.truncate(name.floor_char_boundary(MAX_NAME));
    Witness::new(env, notebook(role, dir.or_else(|| default_state_dir(role))), Member { role, name }, copy)
}

/// That of the store's witness in `dir`, or in the default directory.
pub fn stores_witness_id(dir: Option<PathBuf>) -> io::Result<WitnessId> {
    notebook(Role::Store, dir.or_else(|| default_state_dir(Role::Store))).id()
}

fn notebook(role: Role, dir: Option<PathBuf>) -> Arc<dyn Notebook> {
    Arc::new(StateDir::new(role, dir))
}

struct StateDir {
    dir: Option<PathBuf>,
    role: Role,
    id: OnceLock<WitnessId>,
    shelves: Mutex<Vec<Shelf>>,
}

/// The files of one line.
struct Shelf {
    line: Line,
    dir: PathBuf,
    /// All that were there when we last looked, by number.
    files: Vec<File>,
    own: Option<Own>,
}

struct Own {
    number: usize,
    file: Arc<File>,
    serial: u64,
    /// Whether its name has been made durable.
    is_linked: bool,
}

impl StateDir {
    fn new(role: Role, dir: Option<PathBuf>) -> Self {
        Self { dir, role, id: OnceLock::new(), shelves: Mutex::default() }
    }

    /// Runs `work` on the witness's own directory, and says where an error happened.
    fn within<T>(&self, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let homeless = || io::Error::other("this user has no home directory; give --state-dir");
        let dir = self.dir.as_ref().ok_or_else(homeless)?;
        work(&dir.join(format!("witness-{}", self.role))).map_err(|error| {
            let (role, dir) = (self.role, dir.display());
            io::Error::other(format!(
                "can't keep the {role}'s state in {dir}: {error}; give another --state-dir"
            ))
        })
    }

    fn on_shelf<T>(&self, line: Line, work: impl FnOnce(&mut Shelf) -> io::Result<T>) -> io::Result<T> {
        self.within(|dir| {
            let shelves = &mut *self.shelves.lock();
            let index = shelves.iter().position(|shelf| shelf.line == line).unwrap_or_else(|| {
                shelves.push(Shelf { line, dir: dir.join(name_of(line)), files: Vec::new(), own: None });
                shelves.len() - 1
            });
            work(&mut shelves[index])
        })
    }
}

fn name_of(line: Line) -> String {
    let copy = line.copy.map(|copy| format!("-{copy:016x}")).unwrap_or_default();
    format!("{:016x}{copy}", line.volume.0)
}

impl Shelf {
    fn find_files(&mut self) -> io::Result<&[File]> {
        loop {
            match File::open(self.dir.join(self.files.len().to_string())) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(&self.files),
                file => self.files.push(file?),
            }
        }
    }

    fn take_a_file(&self) -> io::Result<Own> {
        make_dir(&self.dir)?;
        for number in 0.. {
            let path = self.dir.join(number.to_string());
            let file =
                crate::files().mode(0o600).read(true).write(true).create(true).truncate(false).open(path)?;
            match file.try_lock().map_err(io::Error::from) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
                locked => locked?,
            }
            let serial = read_notes(&file)?.iter().map(|(serial, _)| *serial).max().unwrap_or(0);
            return Ok(Own { number, file: file.into(), serial, is_linked: false });
        }
        unreachable!("no machine runs so many processes")
    }
}

fn make_dir(dir: &Path) -> io::Result<()> {
    crate::dirs().mode(0o700).recursive(true).create(dir)
}

/// Makes durable the names in `dir`, and those of the directories that may have been made along with it.
fn sync_names(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()?;
    dir.ancestors().skip(1).take(4).filter_map(|dir| File::open(dir).ok()).for_each(|dir| _ = dir.sync_all());
    Ok(())
}

/// Those that are whole, with their serials.
fn read_notes(file: &File) -> io::Result<Vec<(u64, Note)>> {
    let mut notes = Vec::new();
    for offset in [0, SECTOR] {
        let mut bytes = [0; NOTE_BYTES];
        match file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => continue,
            read => read?,
        }
        let (checksum, rest) = bytes.split_at(8);
        if checksum == xxh3_64(rest).to_le_bytes() {
            notes.extend(codec::decode_front::<(u64, Note)>(rest, "note").ok().map(|(note, _)| note));
        }
    }
    Ok(notes)
}

/// Linking decides between processes that start together. One that is damaged is drawn anew, and so is another witness.
fn draw_id(dir: &Path) -> io::Result<WitnessId> {
    let path = dir.join("id");
    loop {
        match fs::read(&path) {
            Ok(text) => match u64::from_str_radix(String::from_utf8_lossy(&text).trim(), 16) {
                Ok(id) => return sync_names(dir).map(|()| WitnessId(id)),
                Err(_) => fs::remove_file(&path)?,
            },
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            Err(_) => make_dir(dir)?,
        }
        let id = rand::random::<u64>();
        let new = dir.join(format!("id.{id:016x}"));
        let mut file = crate::files().mode(0o600).write(true).create_new(true).open(&new)?;
        let linked = writeln!(file, "{id:016x}")
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::hard_link(&new, &path));
        fs::remove_file(new)?;
        linked.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })?;
    }
}

impl Notebook for StateDir {
    fn id(&self) -> io::Result<WitnessId> {
        match self.id.get() {
            Some(id) => Ok(*id),
            None => self.within(draw_id).map(|id| *self.id.get_or_init(|| id)),
        }
    }

    fn read(&self, line: Line) -> io::Result<Vec<Note>> {
        self.on_shelf(line, |shelf| {
            let notes = shelf.find_files()?.iter().map(read_notes).collect::<io::Result<Vec<_>>>()?;
            Ok(notes.into_iter().flatten().map(|(_, note)| note).collect())
        })
    }

    fn write(&self, line: Line, note: &Note) -> io::Result<()> {
        self.on_shelf(line, |shelf| {
            let own = match &mut shelf.own {
                Some(own) => own,
                None => shelf.own.insert(shelf.take_a_file()?),
            };
            let serial = own.serial + 1;
            let mut bytes = codec::encode_onto(&(serial, note), vec![0; 8]);
            bytes.resize(NOTE_BYTES, 0);
            let checksum = xxh3_64(&bytes[8..]);
            bytes[..8].copy_from_slice(&checksum.to_le_bytes());
            own.file.write_all_at(&bytes, serial % 2 * SECTOR)?;
            own.serial = serial;
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        let lines = Vec::from_iter(self.shelves.lock().iter().map(|shelf| shelf.line));
        for line in lines {
            let own = |shelf: &mut Shelf| {
                Ok(shelf.own.as_ref().map(|own| (own.file.clone(), own.is_linked, shelf.dir.clone())))
            };
            // Outside the mutex, since a commit waits for that.
            let Some((file, is_linked, dir)) = self.on_shelf(line, own)? else { continue };
            self.within(|_| {
                file.sync_data().and_then(|()| if is_linked { Ok(()) } else { sync_names(&dir) })
            })?;
            self.on_shelf(line, |shelf| {
                shelf.own.iter_mut().for_each(|own| own.is_linked = true);
                Ok(())
            })?;
        }
        Ok(())
    }

    fn revoked(&self, line: Line) -> io::Result<Vec<KeyId>> {
        self.within(|dir| match dir.join(REVOKED).join(name_of(line)).read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            files => {
                let id = |file: fs::DirEntry| file.file_name().to_str()?.parse().ok();
                files?.filter_map(|file| file.map(id).transpose()).collect()
            }
        })
    }

    fn note_revoked(&self, line: Line, keys: &[KeyId]) -> io::Result<()> {
        self.within(|dir| {
            let dir = dir.join(REVOKED).join(name_of(line));
            make_dir(&dir)?;
            for id in keys {
                crate::files().mode(0o600).append(true).create(true).open(dir.join(id.to_string()))?;
            }
            sync_names(&dir)
        })
    }

    fn is_in_use(&self, line: Line) -> bool {
        let look = |shelf: &mut Shelf| {
            let own = shelf.own.as_ref().map(|own| own.number);
            let mut others =
                shelf.find_files()?.iter().enumerate().filter(|(number, _)| Some(*number) != own);
            Ok(others.any(|(_, file)| file.try_lock_shared().map(|()| file.unlock()).is_err()))
        };
        self.on_shelf(line, look).unwrap_or(false)
    }

    fn former_notes(&self, volume: VolumeId, disk: u64, address: &str) -> FormerNotes {
        let latest = |shelf: &mut Shelf| {
            Ok(shelf.find_files()?.iter().filter_map(|file| file.metadata().ok()?.modified().ok()).max())
        };
        let ours = self.on_shelf(Line::of(volume, None), latest).unwrap_or_default();
        self.dir
            .as_ref()
            .map(|dir| former::read(dir, self.role, volume, disk, address, ours))
            .unwrap_or_default()
    }
}
