//! State directories in memory, and stores and servers that bear witness as the real ones do.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use shoal_disk::Error;
use shoal_disk::witness::{Labelled, Notebook, Witness};
use shoal_env::{Env, Listener};
use shoal_format::machine_keys::KeyId;
use shoal_format::witness::{Line, Member, Note, Role, WitnessId};
use shoal_store::{Memory, Store};

use crate::world::Machine;

/// One machine's state directory.
pub struct StateDir {
    pub id: WitnessId,
    notes: Mutex<Halves>,
}

#[derive(Default, Clone)]
struct Halves {
    cached: Vec<(Line, Note)>,
    durable: Vec<(Line, Note)>,
    revoked: Vec<(Line, KeyId)>,
}

impl StateDir {
    pub fn new(id: u64) -> Arc<Self> {
        Arc::new(Self { id: WitnessId(id), notes: Mutex::default() })
    }

    pub fn backup(&self) -> Arc<Self> {
        Arc::new(Self { id: self.id, notes: Mutex::new(self.notes.lock().clone()) })
    }

    pub fn lose_power(&self) {
        let notes = &mut *self.notes.lock();
        notes.cached = notes.durable.clone();
    }

    pub fn witness(self: &Arc<Self>, env: &Env, machine: Machine, copy: Option<String>) -> Witness {
        let role = if let Machine::Store(_) = machine { Role::Store } else { Role::Server };
        Witness::new(env, self.clone(), Member { role, name: machine.to_string() }, copy)
    }
}

impl Notebook for StateDir {
    fn id(&self) -> io::Result<WitnessId> {
        Ok(self.id)
    }

    fn read(&self, line: Line) -> io::Result<Vec<Note>> {
        Ok(self.notes.lock().cached.iter().filter(|(of, _)| *of == line).map(|(_, note)| *note).collect())
    }

    fn write(&self, line: Line, note: &Note) -> io::Result<()> {
        let cached = &mut self.notes.lock().cached;
        cached.retain(|(of, _)| *of != line);
        cached.push((line, *note));
        Ok(())
    }

    fn revoked(&self, line: Line) -> io::Result<Vec<KeyId>> {
        Ok(self.notes.lock().revoked.iter().filter(|(of, _)| *of == line).map(|(_, key)| *key).collect())
    }

    fn note_revoked(&self, line: Line, keys: &[KeyId]) -> io::Result<()> {
        self.notes.lock().revoked.extend(keys.iter().map(|key| (line, *key)));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let notes = &mut *self.notes.lock();
        notes.durable = notes.cached.clone();
        Ok(())
    }
}

/// Gives why it has ended. `copy` is its `--copy`.
pub async fn store(
    env: &Env,
    medium: Arc<Memory>,
    listener: Box<dyn Listener>,
    witness: &Witness,
    copy: Option<&str>,
) -> String {
    match Store::with_roster(env, medium)
        .await
        .inspect(|store| copy.iter().for_each(|name| store.declare_copy(name)))
    {
        Err(error) => error.to_string(),
        Ok(store) => serve(&store, listener, witness).await,
    }
}

pub async fn serve(store: &Store, listener: Box<dyn Listener>, witness: &Witness) -> String {
    futures::select_biased! {
        error = store.serve(listener).fuse() => error.to_string(),
        error = store.attend(witness).fuse() => error.to_string(),
    }
}

/// Does `run`, which is the life of `witness`'s server, once the first disk has opened.
pub async fn once_open(
    witness: &Witness,
    first: Labelled,
    machine: Machine,
    run: impl Future<Output = Result<(), Error>>,
) -> Result<(), Error> {
    let attending = witness.join(&first, &machine.to_string(), None, |why| tracing::info!("{why}")).await?;
    futures::select_biased! {
        ran = run.fuse() => ran,
        error = attending.fuse() => Err(error),
    }
}
