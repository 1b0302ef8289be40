//! Damage, nonsense and strangers, against a real store, server and nodes in one process.

mod damage;
mod decoders;
mod holdups;
mod kept;
mod last_batch;
mod mutate;
mod nonsense;
mod records;
mod rig;
mod searchers;
mod stalls;
mod strangers;
mod totals;
mod upgrades;
mod versions;
