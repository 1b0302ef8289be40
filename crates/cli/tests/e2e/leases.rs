//! Who leads and who is fenced when leases differ or the network fails. The trials are in `leases.py`, and
//! `sim/leases.rs` has more cases.

use crate::harness::Scratch;

/// In a network namespace of its own, so that its firewall touches nothing else.
fn trial(name: &str) {
    let scratch = Scratch::new();
    std::fs::write(scratch.path("leases.py"), include_str!("leases.py")).unwrap();
    scratch.ok(&format!("unshare --net python3 leases.py {name}"));
    scratch.ok("shoal check --dir D");
}

#[test]
fn a_leader_with_a_shorter_lease_lets_no_paused_node_read_what_was_overwritten() {
    trial("unequal_leases");
}
