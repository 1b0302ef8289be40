//! Puts the [workload](super::workload)'s directories and files on a volume.

use std::io::ErrorKind;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};

use super::workload::{Directory, FileId, SURVEYS, Workload};
use super::writer::Step;
use crate::client::Client;

/// The directories that all writers use.
pub struct Places<C: Client> {
    pub top: C::Dir,
    /// By survey.
    shared: Vec<C::Dir>,
}

impl<C: Client> Places<C> {
    /// The first node makes them. The others on its machine get their orders only after that, and those
    /// on other machines wait.
    pub fn open(workload: &Workload, client: &C, node: u32) -> Result<Self> {
        let job = &workload.job;
        let shared = (0..job.shape.shared_dirs).map(|survey| Directory::Shared { survey });
        let shared: Vec<_> = shared.map(|directory| workload.directory_path(directory)).collect();
        let make = |at: &C::Dir, path: &[u8]| match client.make_dir(at, path) {
            // A file system that does nothing has every directory, and so has a fill that is resumed.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made.with_context(|| format!("can't make {}", path.escape_ascii())),
        };
        let open = |at: &C::Dir, path: &[u8]| {
            client.open_dir(at, path).with_context(|| format!("can't open {}", path.escape_ascii()))
        };

        let top = job.top_directory();
        if node == 0 {
            make(client.root(), top.as_bytes())?;
        } else if !job.local_nodes.contains(&0) {
            let last = [top.as_bytes(), b"/", shared.last().expect("there is one at least")].concat();
            while client
                .open_dir(client.root(), &last)
                .is_err_and(|error| error.kind() == ErrorKind::NotFound)
            {
                thread::sleep(Duration::from_secs(1));
            }
        }
        let top = open(client.root(), top.as_bytes())?;
        if node == 0 {
            (0..SURVEYS).try_for_each(|survey| make(&top, &Workload::survey_path(survey)))?;
            shared.iter().try_for_each(|path| make(&top, path))?;
            client.sync().context("can't sync")?;
        }
        let shared = shared.iter().map(|path| open(&top, path)).collect::<Result<_>>()?;
        Ok(Self { top, shared })
    }
}

/// Writes one writer's files, in order.
pub struct Pen<'a, C: Client> {
    workload: &'a Workload,
    client: &'a C,
    places: &'a Places<C>,
    /// The directory of its own that it is filling.
    own: Option<(Directory, C::Dir)>,
    /// An earlier pen may have made the first of those.
    resumes: bool,
    // Buffers, kept so that a file allocates nothing.
    path: Vec<u8>,
    contents: Vec<u8>,
    values: [Vec<u8>; 4],
}

impl<'a, C: Client> Pen<'a, C> {
    pub fn new(workload: &'a Workload, client: &'a C, places: &'a Places<C>) -> Self {
        let (path, contents, values) = Default::default();
        Self { workload, client, places, own: None, resumes: false, path, contents, values }
    }

    pub fn resuming(self) -> Self {
        Self { resumes: true, ..self }
    }

    pub fn write(&mut self, file: FileId) -> Result<Step> {
        self.create(file).with_context(|| format!("can't write {}", self.workload.name(file)))
    }

    /// Tells the node which of these will go to shared directories.
    pub fn announce(&self, files: impl Iterator<Item = FileId>) {
        let Self { workload, client, places: Places { top, shared }, .. } = *self;
        let paths = files.filter_map(|file| match workload.directory(file) {
            Directory::Own { .. } => None,
            Directory::Shared { .. } if workload.job.shape.full_paths => Some((top, workload.path(file))),
            Directory::Shared { survey } => {
                let mut name = Vec::new();
                workload.append_name(&mut name, file);
                Some((&shared[survey as usize], name))
            }
        });
        client.prepare_to_create(&Vec::from_iter(paths));
    }

    fn create(&mut self, file: FileId) -> Result<Step> {
        let Self { workload, client, places: Places { top, shared }, .. } = *self;
        let directory = workload.directory(file);
        let (step, dir) = match (directory, &self.own) {
            (Directory::Shared { survey }, _) => (Step::SharedFile, &shared[survey as usize]),
            (_, Some((own, dir))) if *own == directory => (Step::OwnFile, dir),
            (_, own) => {
                let path = workload.directory_path(directory);
                match client.make_dir(top, &path) {
                    Err(error)
                        if error.kind() == ErrorKind::AlreadyExists && self.resumes && own.is_none() => {}
                    made => made.context("can't make its directory")?,
                }
                (Step::NewDirectory, &self.own.insert((directory, client.open_dir(top, &path)?)).1)
            }
        };

        self.path.clear();
        let at = if workload.job.shape.full_paths {
            workload.append_path(&mut self.path, file);
            top
        } else {
            workload.append_name(&mut self.path, file);
            dir
        };
        workload.contents(file, &mut self.contents);
        let xattrs = workload.labels(file, None).zip(&mut self.values).map(|(label, value)| {
            value.clear();
            workload.append_value(value, label);
            (label.xattr(), &value[..])
        });
        client.create(at, &self.path, &self.contents, xattrs)?;
        Ok(step)
    }
}
