//! Damage, nonsense and strangers, against a real store, server and nodes in one process.

mod damage;
mod decoders;
mod mutate;
mod nonsense;
mod rig;
mod strangers;
mod versions;
