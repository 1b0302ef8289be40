//! Work that no program waits for.

pub mod damaged_data;
pub mod evacuate;
pub mod long_items;
pub mod open_files;
pub mod orphans;
