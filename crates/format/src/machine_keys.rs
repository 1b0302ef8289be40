//! The volume's list of the TLS keys that have been issued to single machines.
//!
//! A key is listed before its files exist, and stays listed for ever. Revoking it is never undone, so anybody may
//! pass that news on to anybody, in any order.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Timestamp;
use crate::record::{Refusal, require};

/// As long as a host's name can be.
pub const MAX_NAME: usize = 64;
/// The list is part of every checkpoint and of the status.
pub const MAX_KEYS: usize = 16 << 10;

/// Names a public key. It is used only to refuse keys, so nothing is gained by making two collide.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(pub u64);

impl KeyId {
    /// Not of the whole certificate: its holder could change the signature's bytes and leave it valid.
    pub fn of(public_key: &[u8]) -> Self {
        Self(xxh3_64(public_key))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for KeyId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16).map(Self).ok_or(())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineKey {
    pub id: KeyId,
    /// Empty if it was revoked by its id, and had not been listed.
    pub name: String,
    pub issued: Timestamp,
    pub revoked: Option<Timestamp>,
}

/// A record of the journal.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum KeyChange {
    Issued { id: KeyId, name: String, at: Timestamp },
    Revoked { id: KeyId, at: Timestamp },
}

/// What an operator asks of the leader.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum KeyOrder {
    Issue {
        id: KeyId,
        name: String,
    },
    /// `key` is a name or an id. It must not be `asker`'s own.
    Revoke {
        key: String,
        asker: Option<KeyId>,
    },
}

pub fn check_name(name: &str) -> Result<(), Refusal> {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
    require!(
        (1..=MAX_NAME).contains(&name.len()) && name.chars().all(is_plain) && !name.starts_with('-'),
        "a key's name has 1 to {MAX_NAME} letters, digits, dots, dashes and underscores"
    );
    require!(name.parse::<KeyId>().is_err(), "a key's name can't be 16 hexadecimal digits, as its id is");
    Ok(())
}

/// Oldest first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct MachineKeys(pub Vec<MachineKey>);

impl MachineKeys {
    pub fn get(&self, id: KeyId) -> Option<&MachineKey> {
        self.0.iter().find(|key| key.id == id)
    }

    /// A name is used again only once its key is revoked, so no earlier one can be valid.
    pub fn latest(&self, name: &str) -> Option<&MachineKey> {
        self.0.iter().rfind(|key| key.name == name && !name.is_empty())
    }

    pub fn revoked(&self) -> impl Iterator<Item = KeyId> {
        self.0.iter().filter(|key| key.revoked.is_some()).map(|key| key.id)
    }

    /// A change that has been made already changes nothing.
    pub fn after(mut self, change: &KeyChange) -> Result<Self, Refusal> {
        match *change {
            KeyChange::Issued { id, .. } if self.get(id).is_some() => {}
            KeyChange::Issued { id, ref name, at } => {
                check_name(name)?;
                require!(
                    self.latest(name).is_none_or(|key| key.revoked.is_some()),
                    "{name} has a key already; revoke that first, or choose another name"
                );
                require!(self.0.len() < MAX_KEYS, "a volume can be issued only {MAX_KEYS} keys");
                self.0.push(MachineKey { id, name: name.clone(), issued: at, revoked: None });
            }
            KeyChange::Revoked { id, at } => match self.0.iter_mut().find(|key| key.id == id) {
                Some(key) => _ = key.revoked.get_or_insert(at),
                None => self.0.push(MachineKey { id, name: String::new(), issued: at, revoked: Some(at) }),
            },
        }
        Ok(self)
    }
}
