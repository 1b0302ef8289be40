//! The package, and `docs/deploying.md` followed to the letter, on machines that `deploying.sh` makes.

use crate::harness::Scratch;

#[test]
fn the_guide_works_from_installing_the_package_to_purging_it() {
    let (scratch, repo) = (Scratch::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let deb = scratch.ok(&format!("{repo}/packaging/build-deb $(command -v shoal) ."));
    scratch.ok(&format!(
        "unshare --mount --net --pid --kill-child --mount-proc \
         bash {repo}/crates/cli/tests/e2e/deploying.sh {repo}/docs/deploying.md {}",
        deb.trim()
    ));
    scratch.ok("test ! -e top/a");
}
