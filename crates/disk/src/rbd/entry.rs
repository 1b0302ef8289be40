//! The object that holds an image's `record`, and what can be done to it without the image: a claim closes images that
//! have since been renamed or deleted. Every call blocks.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_env::Env;
use shoal_format::{Term, codec};

use super::rados::{Change, Pool};
use super::record::{ADDRESS, BEAT, BRANCH, CLIENT, CLOSED, FENCED, HISTORY, NODE, STAMP, TERM, WRITTEN};
use super::stamp::Stamp;
use super::{blocklist, fenced};
use crate::{Access, Written};

pub type Keys = BTreeMap<String, Vec<u8>>;
pub type Pair = (String, Vec<u8>);

pub fn pair<T: Serialize + Default + PartialEq>(key: impl Into<String>, value: T) -> Pair {
    (key.into(), if value == T::default() { Vec::new() } else { codec::encode(&value) })
}

pub fn value<T: DeserializeOwned + Default>(keys: &Keys, key: &str) -> io::Result<T> {
    keys.get(key).map_or(Ok(T::default()), |bytes| decode(bytes))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    codec::decode(bytes, "record of who is fenced").map_err(io::Error::other)
}

pub struct Entry {
    pub env: Env,
    pool: Arc<Pool>,
    object: String,
    /// The pool that holds the image's bytes.
    data_pool: i64,
}

/// How far a record has seen its image.
pub struct Furthest {
    pub stamp: Stamp,
    /// Zero unless the image is closed. A claim moves the image to this branch, and only then the record.
    pub next_branch: u64,
    pub written: Option<Written>,
}

impl Furthest {
    pub fn of(keys: &Keys) -> io::Result<Self> {
        let stamp = Stamp { count: value(keys, STAMP)?, branch: value(keys, BRANCH)? };
        Ok(Self { stamp, next_branch: value(keys, CLOSED)?, written: value(keys, WRITTEN)? })
    }

    pub fn is_closed(&self) -> bool {
        self.next_branch != 0
    }

    /// Whether an image with this stamp has all that was acknowledged.
    pub fn is_reached_by(&self, found: Stamp) -> bool {
        let is_on_branch =
            found.branch == self.stamp.branch || self.is_closed() && found.branch == self.next_branch;
        self.stamp == Stamp::default() || is_on_branch && found.count >= self.stamp.count
    }
}

impl Entry {
    pub fn new(env: &Env, pool: Arc<Pool>, image: &str, data_pool: i64) -> Self {
        Self { env: env.clone(), pool, object: format!("shoal.{image}"), data_pool }
    }

    pub fn keys(&self, prefix: &str) -> io::Result<Keys> {
        self.pool.keys(&self.object, prefix)
    }

    pub fn change(&self, provided: Vec<Pair>, set: Vec<Pair>) -> io::Result<bool> {
        self.pool.change(&self.object, &Change { provided, set })
    }

    pub fn change_as_leader(&self, term: Term, set: Vec<Pair>) -> io::Result<()> {
        if self.change(vec![pair(TERM, term)], set)? { Ok(()) } else { Err(fenced()) }
    }

    pub fn beat(&self) -> Pair {
        pair(BEAT, self.env.random())
    }

    pub fn has_been_led(&self) -> io::Result<bool> {
        Ok(!self.keys(TERM)?.is_empty())
    }

    pub fn furthest(&self) -> io::Result<Furthest> {
        Furthest::of(&self.keys("lead/")?)
    }

    pub fn shut_out(&self, is_victim: impl Fn(Access) -> bool) -> io::Result<()> {
        let mut victims = Vec::new();
        for (key, access) in self.keys(CLIENT)? {
            victims.extend(is_victim(decode(&access)?).then_some(key));
        }
        if !victims.is_empty() {
            let addresses = Vec::from_iter(victims.iter().map(|key| &key[CLIENT.len()..]));
            blocklist::shut_out(&self.pool, self.data_pool, &addresses)?;
            self.change(Vec::new(), victims.into_iter().map(|key| (key, Vec::new())).collect())?;
        }
        Ok(())
    }

    /// Takes a term that nobody can follow, and shuts everybody out. It forgets the incarnations, whose numbers the volume
    /// may give out again. `None` if the image has gone on from `seen`.
    pub fn close(&self, seen: Option<&Furthest>) -> io::Result<Option<Term>> {
        let term = loop {
            let keys = self.keys("lead/")?;
            let (last, now): (Term, _) = (value(&keys, TERM)?, Furthest::of(&keys)?);
            if seen.is_some_and(|seen| seen.stamp != now.stamp) {
                return Ok(None);
            }
            let mut provided = vec![pair(TERM, last)];
            provided.extend(seen.map(|seen| pair(STAMP, seen.stamp.count)));
            let branch = if now.is_closed() { now.next_branch } else { self.env.random() | 1 };
            let set =
                vec![pair(TERM, last.next()), self.beat(), pair(ADDRESS, None::<&str>), pair(CLOSED, branch)];
            if self.change(provided, set)? {
                break last.next();
            }
        };
        let nodes = self.keys(NODE)?.into_keys().chain([FENCED.into()]);
        self.change_as_leader(term, nodes.map(|key| (key, Vec::new())).collect())?;
        self.shut_out(|_| true).map(|()| Some(term))
    }

    /// For a closed image: takes it for the latest as it is, provided that its journal reaches `written`.
    pub fn adopt(&self, term: Term, stamp: Stamp, written: Option<Written>) -> io::Result<()> {
        self.change_as_leader(
            term,
            vec![pair(STAMP, stamp.count), pair(BRANCH, stamp.branch), pair(WRITTEN, written)],
        )
    }

    /// Opens it as a new disk: no process that knew the old one is let in.
    pub fn reopen(&self, term: Term, stamp: Stamp) -> io::Result<()> {
        let history = pair(HISTORY, self.env.random() | 1);
        self.change_as_leader(term, vec![history, pair(BRANCH, stamp.branch), pair(CLOSED, 0u64)])
    }
}
