//! Immutable B+trees from byte keys to byte values: building, reading and merging them.
//!
//! A value of `None` is a tombstone, which only runs and the middle level hold. [`shoal_format::page`] has the layout.
//!
//! There is one way to write a tree: from left to right, with a [`Builder`]. To change a tree is to
//! build another from the items of the leaves that change and, between those, whole subtrees of the
//! old one. [`update`] does that in one task, and [`merge`] in many.

mod ahead;
mod builder;
mod changes;
mod cursor;
mod deferral;
mod diff;
mod front;
mod inodes;
mod layers;
mod level;
mod load;
mod lookup;
mod merge;
mod pages;
mod rewrite;
mod scan;
mod stretch;
mod trails;

pub use ahead::{fetch_inner, leaves_over};
pub use builder::Builder;
pub use cursor::Cursor;
pub use diff::{Difference, diff};
pub use front::{drop_front, sectors_of};
pub use inodes::visit_inodes;
pub use layers::{Layers, Reach, read_leaf};
pub use lookup::{Detail, cached_leaves, get, get_many, leaves_of};
pub use merge::{able_to_catch_up, conflicts, give_up, keys_in_doubt, may_join, merge, quarantine};
pub use pages::{fetch_pages, fetch_top, read_many};
pub use rewrite::{Updated, update};
pub use scan::Scan;
pub use stretch::{Stretch, read_stretch};
pub use trails::{follow, shorten, shorten_by_reading};
