//! A LUN with persistent reservations, which several machines reach, and the life of one store of a pair on it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_disk::witness::Witness;
use shoal_env::{Env, Listener};
use shoal_format::witness::WitnessId;
use shoal_store::takeover::{Door, Key, Keyring, Lun, stand_by};
use shoal_store::{Medium, Memory, Store};

use crate::witness;
use crate::world::Machine;

pub struct Array(Mutex<State>);

struct State {
    contents: Snapshot,
    registered: BTreeMap<Machine, Key>,
    holder: Option<Machine>,
    cut_off: BTreeSet<Machine>,
    /// With the machine that drew each.
    keys: Vec<(Machine, Key)>,
    preempts: usize,
}

/// What a LUN holds. Its reservation is no part of that.
pub struct Snapshot {
    medium: Arc<Memory>,
    beat: Vec<u8>,
}

impl Array {
    pub fn new(medium: Arc<Memory>) -> Arc<Self> {
        let (registered, holder, cut_off, keys, preempts) = Default::default();
        let contents = Snapshot { medium, beat: Vec::new() };
        Arc::new(Self(Mutex::new(State { contents, registered, holder, cut_off, keys, preempts })))
    }

    pub fn holder(&self) -> Option<Machine> {
        self.0.lock().holder
    }

    /// How often one machine has taken the reservation from another.
    pub fn preempts(&self) -> usize {
        self.0.lock().preempts
    }

    /// While it is cut off, each of that machine's commands fails.
    pub fn cut_off(&self, machine: Machine, is_cut_off: bool) {
        let cut_off = &mut self.0.lock().cut_off;
        _ = if is_cut_off { cut_off.insert(machine) } else { cut_off.remove(&machine) };
    }

    pub fn snapshot(&self) -> Snapshot {
        let Snapshot { medium, beat } = &self.0.lock().contents;
        Snapshot { medium: Arc::new(Memory::clone(medium)), beat: beat.clone() }
    }

    pub fn roll_back(&self, snapshot: Snapshot) {
        self.0.lock().contents = snapshot;
    }

    /// Gives why the store has ended.
    pub(crate) async fn run_store(
        self: &Arc<Self>,
        env: &Env,
        machine: Machine,
        mut listener: Box<dyn Listener>,
        (id, witness): (WitnessId, &Witness),
    ) -> String {
        let path = Arc::new(Path { array: self.clone(), machine });
        let (lun, keyring, door): (Arc<dyn Lun>, Arc<dyn Keyring>, _) =
            (path.clone(), path.clone(), Door::new(env));
        let starting = async {
            let tenure = door.keep(&mut *listener, stand_by(env, &lun, &keyring, id, &door)).await?;
            Store::with_tenure(env, path, Some(tenure)).await
        };
        match starting.await {
            Ok(store) => witness::serve(&store, listener, witness).await,
            Err(error) => error.to_string(),
        }
    }
}

/// One machine's.
struct Path {
    array: Arc<Array>,
    machine: Machine,
}

impl Path {
    fn command<T>(&self, work: impl FnOnce(&mut State) -> T) -> io::Result<T> {
        let state = &mut *self.array.0.lock();
        if state.cut_off.contains(&self.machine) { Err(io::Error::other("no path")) } else { Ok(work(state)) }
    }

    fn change<T>(&self, work: impl FnOnce(&mut Snapshot) -> io::Result<T>) -> io::Result<T> {
        self.command(|state| {
            if !state.registered.contains_key(&self.machine) {
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, "another store has taken over"));
            }
            assert_eq!(state.holder, Some(self.machine), "a store writes before it is the holder");
            work(&mut state.contents)
        })?
    }

    fn medium(&self) -> Arc<Memory> {
        self.array.0.lock().contents.medium.clone()
    }
}

impl Lun for Path {
    fn holder(&self) -> io::Result<Option<Key>> {
        self.command(|state| state.holder.map(|holder| state.registered[&holder]))
    }

    fn register(&self, key: Key) -> io::Result<()> {
        self.command(|state| _ = state.registered.insert(self.machine, key))
    }

    fn unregister(&self, key: Key) -> io::Result<()> {
        self.command(|state| {
            if state.registered.get(&self.machine) == Some(&key) {
                state.registered.remove(&self.machine);
                state.holder.take_if(|holder| *holder == self.machine);
            }
        })
    }

    fn reserve(&self, key: Key) -> io::Result<()> {
        self.command(|state| {
            if state.registered.get(&self.machine) == Some(&key) {
                state.holder.get_or_insert(self.machine);
            }
        })
    }

    fn preempt_and_abort(&self, key: Key, victim: Key) -> io::Result<()> {
        self.command(|state| {
            if state.registered.get(&self.machine) == Some(&key) {
                if state.holder.is_some_and(|holder| state.registered[&holder] == victim) {
                    state.holder = Some(self.machine);
                    state.preempts += 1;
                }
                state.registered.retain(|_, key| *key != victim);
            }
        })
    }

    fn read_beat(&self) -> io::Result<Vec<u8>> {
        self.command(|state| state.contents.beat.clone())
    }

    fn write_beat(&self, sector: &[u8]) -> io::Result<()> {
        self.change(|contents| {
            contents.beat = sector.into();
            Ok(())
        })
    }
}

/// A machine runs one store at a time.
impl Keyring for Path {
    fn note(&self, key: Key) -> io::Result<()> {
        self.array.0.lock().keys.push((self.machine, key));
        Ok(())
    }

    fn has_exited(&self, key: Key) -> bool {
        self.array.0.lock().keys.contains(&(self.machine, key))
    }

    fn forget(&self, key: Key) {
        self.array.0.lock().keys.retain(|noted| *noted != (self.machine, key));
    }
}

impl Medium for Path {
    fn size(&self) -> u64 {
        self.medium().size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        const EIO: i32 = 5;
        self.command(|state| state.contents.medium.read(offset, buffer))
            .map_err(|_| io::Error::from_raw_os_error(EIO))?
    }

    fn read_cached(&self, _: u64, _: &mut [u8]) -> bool {
        false
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.change(|contents| contents.medium.write(offset, data))
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        self.change(|contents| contents.medium.discard(offset, len))
    }

    fn flush(&self) -> io::Result<u64> {
        self.change(|contents| contents.medium.flush())
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        self.medium().stretch_at(offset)
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        self.command(|state| state.contents.medium.load_state())?
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        self.change(|contents| contents.medium.save_state(state))
    }
}
