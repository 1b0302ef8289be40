//! The volumes that earlier releases made, on disks that remember what a crash at any moment would have left.

use std::collections::BTreeMap;
use std::io;
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_disk::Device;
use shoal_env::{Env, Lane, Task};
use shoal_format::limits::SECTOR;
use shoal_server::Server;
use shoal_store::{Files, Medium, Store};

use crate::rig::settings;

/// One disk at one moment.
#[derive(Clone, Default, PartialEq)]
pub struct Image {
    size: u64,
    pub sectors: BTreeMap<u64, Bytes>,
    flushes: u64,
    state: Option<Vec<u8>>,
}

/// The three disks of the volume that is kept for this format.
pub fn load(format: u32) -> Vec<Image> {
    let dir = tempfile::tempdir().unwrap();
    let archive = format!("{}/../cli/tests/volumes/{format}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xf", &archive]).current_dir(&dir).status().unwrap().success());
    let read = |index| -> io::Result<Image> {
        let files = Files::open(&dir.path().join(format!("disk{index}")))?;
        let (state, flushes, mut sectors) = (files.load_state()?, files.flush()?, BTreeMap::new());
        for offset in (0..files.size()).step_by(SECTOR as usize) {
            let mut sector = [0; SECTOR as usize];
            files.read(offset, &mut sector)?;
            sectors.extend((sector != [0; _]).then(|| (offset, Bytes::copy_from_slice(&sector))));
        }
        Ok(Image { size: files.size(), sectors, flushes, state })
    };
    (0..3).map(|index| read(index).unwrap()).collect()
}

pub struct History {
    pub written: Vec<Image>,
    flushed: Vec<Image>,
    /// What a loss of power would have left, if anybody wants to know.
    pub crashes: Option<Vec<Vec<Image>>>,
}

struct Recorder(Arc<Mutex<History>>, usize);

impl Medium for Recorder {
    fn size(&self) -> u64 {
        self.0.lock().written[self.1].size
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (sectors, mut bytes) = (&self.0.lock().written[self.1].sectors, Vec::new());
        for at in (offset / SECTOR * SECTOR..offset + buffer.len() as u64).step_by(SECTOR as usize) {
            bytes.extend_from_slice(sectors.get(&at).map_or(&[0; SECTOR as usize], |sector| sector));
        }
        buffer.copy_from_slice(&bytes[(offset % SECTOR) as usize..][..buffer.len()]);
        Ok(())
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.read(offset, buffer).is_ok()
    }

    /// A crash now keeps this write alone of those that aren't flushed, and tears its last sector.
    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let History { written, flushed, crashes } = &mut *self.0.lock();
        let places = (offset..).step_by(SECTOR as usize);
        let sectors = Vec::from_iter(places.zip(data.chunks(SECTOR as usize).map(Bytes::copy_from_slice)));
        if let (Some(crashes), Some(((at, last), whole))) = (crashes, sectors.split_last()) {
            let mut crash = flushed.clone();
            let mut torn = crash[self.1].sectors.get(at).map_or(vec![0; SECTOR as usize], |old| old.to_vec());
            torn[..20].copy_from_slice(&last[..20]);
            crash[self.1].sectors.extend(whole.iter().cloned().chain([(*at, torn.into())]));
            crashes.push(crash);
        }
        written[self.1].sectors.extend(sectors);
        Ok(())
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        self.0.lock().written[self.1].sectors.retain(|at, _| !(offset..offset + len).contains(at));
        Ok(())
    }

    fn flush(&self) -> io::Result<u64> {
        let History { written, flushed, crashes } = &mut *self.0.lock();
        if written[self.1] != flushed[self.1] {
            written[self.1].flushes += 1;
            flushed[self.1] = written[self.1].clone();
            crashes.iter_mut().for_each(|crashes| crashes.push(flushed.clone()));
        }
        Ok(written[self.1].flushes)
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        Ok((self.size() - offset, true))
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().written[self.1].state.clone())
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        let History { written, flushed, .. } = &mut *self.0.lock();
        (written[self.1].state, flushed[self.1].state) = (Some(state.into()), Some(state.into()));
        Ok(())
    }
}

pub struct Kept {
    env: Env,
    pub history: Arc<Mutex<History>>,
    pub stores: Vec<Store>,
}

impl Kept {
    pub async fn start(env: &Env, images: Vec<Image>) -> Self {
        let (count, mut stores) = (images.len(), Vec::new());
        let history =
            Arc::new(Mutex::new(History { written: images.clone(), flushed: images, crashes: None }));
        for index in 0..count {
            stores.push(Store::new(env, Arc::new(Recorder(history.clone(), index))).await.unwrap());
        }
        Self { env: env.clone(), history, stores }
    }

    pub fn devices(&self) -> Vec<Arc<dyn Device>> {
        self.stores.iter().map(Store::device).collect()
    }

    /// It runs until the task is dropped.
    pub async fn serve(&self) -> (Server, String, Task<shoal_disk::Result<()>>) {
        let server = Server::new(&self.env, self.devices(), settings());
        let listener = self.env.listen("127.0.0.1:0").await.unwrap();
        let (address, running) = (listener.address(), server.clone());
        let advertised = address.clone();
        let run = async move { running.run(listener, advertised, std::future::pending()).await };
        (server, address, self.env.start(Lane::Prompt, run))
    }
}
