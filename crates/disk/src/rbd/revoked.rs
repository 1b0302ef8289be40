//! The revoked keys of machines, in an image's record. Every call blocks.
//!
//! Ceph knows nothing of those keys, so this only tells a process that it must end, and the next leader whom to refuse.
//! A rollback leaves the record alone, and a claim hands the keys on to the new image's.

use std::io;

use shoal_format::machine_keys::KeyId;
use shoal_format::reservation::Unwelcome;

use super::entry::{Entry, pair};

const REVOKED: &str = "revoked/";

impl Entry {
    pub fn revoke(&self, keys: &[KeyId]) -> io::Result<()> {
        if !keys.is_empty() {
            self.change(Vec::new(), keys.iter().map(|id| pair(format!("{REVOKED}{id}"), true)).collect())?;
        }
        Ok(())
    }

    pub fn revoked(&self) -> io::Result<Vec<KeyId>> {
        Ok(self.keys(REVOKED)?.keys().filter_map(|key| key[REVOKED.len()..].parse().ok()).collect())
    }

    /// Fails if this process's key is among them.
    pub fn refuse_own_key(&self) -> io::Result<()> {
        match self.env.own_key() {
            Some(id) if !self.keys(&format!("{REVOKED}{id}"))?.is_empty() => {
                self.env.revocations().add([id]);
                Err(io::Error::other(Unwelcome::Revoked))
            }
            _ => Ok(()),
        }
    }
}
