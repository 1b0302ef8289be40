//! Who leads and who is fenced when leases differ or the network fails. The trials are in `leases.py`, and
//! `sim/leases.rs` and `sim/outages.rs` have more cases.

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

#[test]
fn cutting_all_nodes_off_from_the_servers_for_ten_seconds_costs_no_mount() {
    trial("servers_unreachable");
}

#[test]
fn a_total_outage_of_thirty_seconds_costs_no_mount() {
    trial("total_outage");
}

#[test]
fn a_store_that_nobody_reaches_costs_no_mount_and_leaders_take_no_turns() {
    trial("second_store_unreachable");
}

#[test]
fn a_leader_that_is_cut_off_from_its_second_store_is_replaced() {
    trial("leader_cut_off_from_second_store");
}

#[test]
fn a_busy_node_that_is_cut_off_keeps_its_mount_its_changes_and_its_file_lock() {
    trial("busy_node_cut_off");
}
