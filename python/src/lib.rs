//! `shoal._native`: what the Python package can't do in Python, or not fast enough.
//!
//! Nothing here waits with the GIL held, and none of our threads ever takes it. So Python's other
//! threads run while we wait, and an interpreter that is busy or exiting holds up nothing in the cluster.

mod backup;
mod batches;
mod changes;
mod cold;
mod conveyor;
mod copy;
mod errors;
mod exit;
mod fork;
mod import;
mod joined;
mod last_sync;
mod library;
mod operator;
mod search;
mod snapshots;
mod text;
mod totals;
mod wait;

/// For this module alone. The C library's took a fifth of an ingest's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        backup::backup,
        changes::Changes,
        cold::move_data,
        conveyor::Conveyor,
        copy::copy,
        errors::QueryError,
        import::import_tags,
        library::Library,
        operator::{check, order},
        search::{Index, Search},
        snapshots::{create_snapshot, delete_snapshot, snapshots},
        text::{tag_name, xattrs},
        totals::{change_quota, du, quotas},
    };

    #[pymodule_export]
    #[expect(non_upper_case_globals)]
    const __version__: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const PIECE: usize = crate::library::PIECE;
    #[pymodule_export]
    const LAST_SYNC: u64 = crate::last_sync::SECONDS;

    #[pymodule_init]
    fn init(_module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::last_sync::install()
    }
}
