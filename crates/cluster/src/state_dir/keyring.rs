//! The reservation keys of this machine's stores. Each is an empty file in `reservations/`, which its store keeps locked.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use shoal_format::witness::Role;
use shoal_store::takeover::{Key, Keyring};

use super::{StateDir, make_dir, sync_names};

/// In a store's state directory, or in the default one.
pub fn keyring(dir: Option<PathBuf>) -> Arc<dyn Keyring> {
    Arc::new(KeyFiles(StateDir::new(Role::Store, dir.or_else(|| super::default_state_dir(Role::Store)))))
}

struct KeyFiles(StateDir);

const DIR: &str = "reservations";

impl Keyring for KeyFiles {
    fn note(&self, key: Key) -> io::Result<()> {
        self.0.within(|dir| {
            let dir = dir.join(DIR);
            make_dir(&dir)?;
            let file =
                crate::files().mode(0o600).write(true).create_new(true).open(dir.join(key.to_string()))?;
            file.lock()?;
            file.sync_all()?;
            // The lock must last until the process has exited, whatever is dropped before that.
            std::mem::forget(file);
            sync_names(&dir)
        })
    }

    fn has_exited(&self, key: Key) -> bool {
        let file = self.0.within(|dir| File::open(dir.join(DIR).join(key.to_string())));
        file.is_ok_and(|file| file.try_lock_shared().is_ok())
    }

    fn forget(&self, key: Key) {
        let _ = self.0.within(|dir| fs::remove_file(dir.join(DIR).join(key.to_string())));
    }
}
