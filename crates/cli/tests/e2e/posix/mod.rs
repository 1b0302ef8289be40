//! What programs can observe through several mounts at once.
//!
//! Each test is the Python function of the same name in the file of its module's name. Locks, users
//! and signals belong to a whole process, so these can't be threads of this one.

use nix::sched::{CloneFlags, unshare};

use crate::harness::Scratch;

/// Runs a function on a fresh cluster, which must check clean afterwards.
fn run(module: &str, function: &str, flags: &str) {
    let has_faults = [
        "caches", "ends", "locks", "looks", "mappings", "modes", "pages", "paused", "pins", "preload",
        "setters", "sizes", "space", "timeouts", "twins", "untold", "wardens",
    ]
    .contains(&module);
    if ["pages", "wardens"].contains(&module) {
        // For this thread, and all that it starts.
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        Scratch::new().ok("ip link set lo up");
    }
    let cluster = if has_faults { Scratch::on_disk() } else { Scratch::new() }.with_cluster(flags);
    let scripts = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/posix");
    // Into a file: a pipe would stay open for as long as any process that a failure left behind.
    let under = if matches!(module, "asks" | "preload" | "ring_races") { "shoal run --" } else { "" };
    let script =
        format!("PYTHONPATH='{scripts}' {under} python3 -Buc 'import {module}; {module}.{function}()'");
    print!("{}", cluster.ok(&format!("chmod 755 .; trap 'cat output' EXIT; {script} &> output")));
    cluster.down_and_check();
}

macro_rules! scenarios {
    ($($module:ident { $($function:ident: $flags:expr,)* })*) => {$(
        mod $module {$(
            #[test]
            fn $function() {
                super::run(stringify!($module), stringify!($function), $flags);
            }
        )*}
    )*};
}

scenarios! {
    files {
        links_special_files_and_times: "--nodes 2",
        attributes_reach_64_kib: "--nodes 2",
        an_unnamed_file_is_linked_or_vanishes: "--nodes 2",
        holes_are_found_punched_and_copied: "--nodes 2",
        appends_from_all_nodes_stay_whole: "--nodes 4",
        one_exclusive_create_wins: "--nodes 4",
        a_listing_neither_skips_nor_repeats: "--nodes 3",
        a_seek_in_a_directory_finds_its_name_whatever_has_come_or_gone: "--nodes 2 --servers 1",
        a_seek_to_the_start_of_a_directory_shows_new_names_and_spoils_no_place: "--nodes 2 --servers 1",
        a_seek_far_back_in_a_directory_is_exact: "--nodes 2 --servers 1",
        what_is_removed_while_open_can_still_be_looked_at: "--nodes 2",
    }
    immutable {
        no_call_on_any_node_changes_a_file_or_a_directory: "--nodes 2 --servers 2",
        a_file_that_could_be_stored_to_is_busy: "--nodes 2 --servers 1 --set lease=1h",
        a_store_on_a_node_that_was_not_heard_is_refused_at_its_sync: "--nodes 2 --servers 1",
        a_program_under_shoal_run_is_refused_too: "--nodes 2 --servers 1 --set lease=1h",
    }
    directories {
        a_listing_goes_on_from_its_offset_on_any_node_and_after_a_restart: "--nodes 3 --servers 1",
        an_offset_whose_name_has_gone_is_exact_or_refused: "--nodes 3 --servers 1",
        a_busy_directorys_times_change_when_it_does_and_only_then: "--nodes 5 --servers 1 --set busy_time=1h",
        a_mount_that_keeps_reading_a_busy_directory_misses_no_change: "--nodes 5 --servers 1 --set busy_time=1h",
        a_path_through_a_busy_directory_waits_for_none_of_its_writers: "--nodes 5 --servers 1 --set busy_time=1h --set lease=1h --set lock_idle_time=1h",
        a_search_gives_each_path_once_and_each_file_a_path_whatever_is_renamed: "--nodes 2 --servers 1",
    }
    caches {
        a_name_that_is_being_replaced_always_opens: "--nodes 3",
        names_and_attributes_follow_other_nodes: "--nodes 2",
        a_directory_that_another_node_moved_can_be_moved_on: "--nodes 2",
        a_directory_is_found_in_what_used_to_be_beneath_it: "--nodes 2",
        a_moved_directory_is_found_while_other_files_are_renamed: "--nodes 2",
        a_former_owner_has_no_say: "--nodes 2",
        a_former_mode_lets_nobody_in_and_keeps_nobody_out: "--nodes 2",
        a_new_owner_has_a_say: "--nodes 2",
        a_new_owner_of_a_whole_tree_has_a_say_over_the_files_that_another_kernel_holds: "--nodes 2 --servers 1",
        a_listing_that_is_slow_to_be_taken_in_brings_no_deleted_file_back: "--nodes 3 --servers 1 --set lease=30s",
        a_kernel_never_hides_a_change_that_another_node_has_seen: "--nodes 2",
        a_directory_that_others_are_changing_is_given_up_without_waiting_for_names_to_run_out: "--nodes 2 --servers 1 --set lease=1h",
        acls_follow_other_nodes: "--nodes 2",
        mappings_see_writes_and_are_seen: "--nodes 2",
        a_mapping_under_page_faults_is_never_stale: "--nodes 2",
        nodes_write_through_mappings_at_once: "--nodes 4",
        a_node_killed_in_the_middle_of_a_revocation_dies: "--nodes 3",
    }
    modes {
        a_mount_that_root_did_not_make_goes_by_no_former_mode_or_owner: "--nodes 2 --servers 1",
        a_new_mode_reaches_a_file_that_has_no_path_or_its_call_fails: "--nodes 2 --servers 1",
        a_new_mode_reaches_a_mount_that_is_left_only_in_another_namespace: "--nodes 2 --servers 1",
        new_modes_cost_no_call_an_error_while_directories_are_locked_and_files_written: "--nodes 2 --servers 1",
        a_late_answer_to_a_link_brings_no_former_mode_back: "--nodes 2 --servers 1",
    }
    lent_names {
        a_name_in_steady_use_is_gone_once_another_node_has_seen_it_go: "--nodes 3 --servers 1",
        a_name_in_steady_use_is_moved_and_removed_by_either_node: "--nodes 2 --servers 1",
        a_name_that_is_wanted_before_its_loan_begins_is_given_up: "--nodes 3 --servers 1 --set lease=1h",
        a_path_in_steady_use_takes_no_lookup_of_its_directories: "--nodes 2 --servers 1",
        a_starved_rename_that_went_by_a_kept_name_loses_to_another_nodes: "--nodes 2 --servers 1",
    }
    moves {
        a_working_directory_follows_another_nodes_renames: "--nodes 2 --servers 1",
        a_parent_is_right_though_the_node_was_paused_during_the_move: "--nodes 2 --servers 1",
        nodes_that_move_each_others_working_directories_do_not_wait_for_each_other: "--nodes 2 --servers 1",
        a_working_directory_that_another_node_removes_or_replaces_has_no_path: "--nodes 2 --servers 1",
        a_working_directory_that_was_removed_during_a_pause_has_no_path: "--nodes 2 --servers 1",
        a_working_directory_on_a_users_mount_follows_renames_and_removals: "--nodes 2 --servers 1",
        nodes_that_remove_each_others_working_directories_do_not_wait_for_each_other: "--nodes 2 --servers 1",
        a_rename_waits_for_a_kernel_in_which_a_starved_caller_has_locked_the_parent: "--nodes 2 --servers 1",
        a_name_comes_back_however_late_an_unseen_caller_drops_it: "--nodes 2 --servers 1",
        deep_moves_make_no_loop: "--nodes 2 --servers 1",
    }
    snapshots {
        a_deleted_tree_is_browsed_searched_and_restored_on_another_node: "--nodes 2",
        it_holds_what_no_node_had_synced_and_a_renamed_file_once: "--nodes 2 --servers 1 --set commit_interval=1h",
        nothing_changes_it_and_it_has_the_permissions_of_its_time: "--nodes 2 --servers 1",
        held_space_shows_and_a_full_volume_goes_on_once_one_is_deleted: "--nodes 2 --servers 1 --size 64MiB",
        a_full_volume_loses_no_store_to_a_page_that_a_snapshot_has: "--nodes 2 --servers 1 --size 64MiB",
        a_schedule_and_many_long_names_are_listed_and_outlast_a_restart: "--nodes 2 --servers 1 --set snapshot_schedule=1s:2",
    }
    feed {
        the_lines_lead_from_any_snapshot_to_any_other_for_any_user_and_directory: "--nodes 2 --servers 1",
        each_change_is_one_line_up_to_the_present_and_bad_input_is_refused: "--nodes 2 --servers 1 --size 256MiB --set commit_interval=1h",
        a_follower_has_no_gap_or_repeat_across_failovers_and_a_pause: "--nodes 2",
    }
    backup_histories {
        no_run_takes_the_last_copy_of_what_no_user_gave_up: "--nodes 1 --servers 1 --size 128MiB --set page_bytes=4KiB --set page_parity=false --set deferral=never",
    }
    backups {
        a_backup_equals_its_snapshot_wherever_earlier_runs_were_killed: "--nodes 2 --servers 1",
        only_what_changed_is_copied_across_a_failover_and_after_an_interruption: "--nodes 2",
        a_destination_with_anything_else_is_refused_and_a_failure_is_never_success: "--nodes 2 --servers 1",
        strays_and_failures_hold_up_no_other_file_on_ext4: "--nodes 2 --servers 1",
        strays_and_failures_hold_up_no_other_file_on_xfs: "--nodes 2 --servers 1",
        strays_and_failures_hold_up_no_other_file_on_btrfs: "--nodes 2 --servers 1",
        deletions_make_room_on_a_full_destination: "--nodes 2 --servers 1",
    }
    quotas {
        a_tree_is_limited_on_every_node_by_every_way_in: "--nodes 2",
        a_user_is_limited_and_sees_only_what_it_may: "--nodes 2 --servers 1",
        a_program_under_shoal_run_is_refused_and_loses_nothing: "--nodes 2 --servers 1",
        trees_that_are_made_and_removed_under_churn_equal_find: "--nodes 3",
    }
    totals {
        du_equals_find_under_churn_and_after_a_failover: "--nodes 3 --set commit_interval=1h",
        du_shows_a_user_only_what_find_does: "--nodes 2 --servers 1",
    }
    programs {
        a_file_is_never_both_running_and_open_for_writing: "--nodes 2 --servers 1",
        a_close_or_an_exit_frees_it_at_once: "--nodes 2 --servers 1",
        a_program_stays_busy_whatever_becomes_of_its_mode: "--nodes 2 --servers 1",
    }
    races {
        a_rename_can_come_between_the_path_of_a_chmod_and_its_change: "--nodes 2 --servers 1",
        the_first_quarter_of_all_pairs_of_changes: "--nodes 2 --servers 1",
        the_second_quarter_of_all_pairs_of_changes: "--nodes 2 --servers 1",
        the_third_quarter_of_all_pairs_of_changes: "--nodes 2 --servers 1",
        the_last_quarter_of_all_pairs_of_changes: "--nodes 2 --servers 1",
    }
    ring_races {
        all_pairs_with_a_change_through_a_ring: "--nodes 2 --servers 1 --set commit_interval=1h",
    }
    unseen {
        a_token_has_one_holder_at_a_time: "--nodes 2 --servers 1",
        what_another_node_has_renamed_or_linked_is_found_moved_and_removed: "--nodes 2 --servers 1",
        a_member_of_a_group_keeps_its_rights_when_others_lose_theirs: "--nodes 2 --servers 1",
        a_member_of_a_group_keeps_its_rights_through_a_descriptor_from_before: "--nodes 2 --servers 1",
        root_keeps_its_rights_over_what_another_node_has_given_away: "--nodes 2 --servers 1",
        files_that_mknod_has_made_are_used_and_forgotten: "--nodes 2 --servers 1",
        no_name_is_added_once_another_node_has_closed_the_directory: "--nodes 2 --servers 1",
        no_file_of_anothers_is_removed_from_a_sticky_directory: "--nodes 2 --servers 1",
    }
    renames {
        a_directory_is_passed_by_renaming_it_to_and_fro: "--nodes 3 --servers 1",
        every_exchange_is_made_once: "--nodes 3 --servers 1",
        a_slow_call_is_not_stale_though_directories_keep_changing_places_under_its_name: "--nodes 2 --servers 1",
        a_token_is_passed_by_renaming_it_to_and_fro: "--nodes 3 --servers 1",
        a_file_that_was_seen_as_the_source_is_not_replaced_in_a_sticky_directory: "--nodes 2 --servers 1",
    }
    looks {
        a_root_that_may_not_open_by_handle_says_so_and_gives_no_zeros: "--nodes 2 --servers 1",
        a_mount_that_has_been_detached_still_takes_in_owners_and_sizes: "--nodes 2 --servers 1",
    }
    timeouts {
        a_starved_lookup_keeps_no_former_attributes: "--nodes 2 --servers 1",
        a_starved_lookup_keeps_no_former_name: "--nodes 2 --servers 1",
        a_starved_lookup_keeps_no_former_attributes_on_a_paused_node: "--nodes 2 --servers 1",
        a_starved_lookup_keeps_no_former_name_on_a_paused_node: "--nodes 2 --servers 1",
        a_starved_lookup_keeps_no_former_attributes_on_a_dead_mount: "--nodes 2 --servers 1",
    }
    loans {
        a_new_file_shows_each_change_at_once: "--nodes 2 --servers 1",
        a_lent_directory_shows_each_change_at_once: "--nodes 2 --servers 1 --set commit_interval=1h",
        a_lent_directory_shows_a_change_that_its_kernel_does_not_make: "--nodes 2 --servers 1",
        a_loan_runs_out_before_a_stopped_nodes_lease: "--nodes 2 --servers 1 --set commit_interval=1h",
        a_starved_caller_keeps_no_attributes_of_a_file_that_was_new: "--nodes 2 --servers 1",
        the_kernel_keeps_no_attributes_that_another_node_could_change: "--nodes 2 --servers 1 --set commit_interval=1h --set lease=1h",
        two_lookups_in_a_lent_directory_do_not_pass_for_a_rename: "--nodes 2 --servers 1 --set commit_interval=1h",
    }
    mappings {
        a_lock_shows_what_its_last_holder_stored_behind_many_dirty_pages: "--nodes 2",
        a_counter_under_a_lock_is_never_stale_beside_other_stores: "--nodes 3",
        a_store_never_undoes_another_nodes_write_to_the_same_page: "--nodes 2",
        nodes_store_to_their_own_bytes_of_the_same_pages: "--nodes 3",
        files_with_dirty_pages_are_made_longer_from_all_nodes: "--nodes 3",
        sqlite_in_wal_mode_keeps_every_row: "--nodes 2",
        many_stores_outlast_six_seconds_with_no_leader: "--nodes 2",
        a_copy_that_ends_within_a_page_is_whole: "--nodes 2 --servers 1",
        a_store_to_bytes_that_were_punched_is_kept: "--nodes 2 --servers 1",
        a_read_into_a_mapping_outlasts_an_open: "--nodes 2 --servers 1 --set lease=60s",
        reads_into_a_mapping_outlast_another_nodes_reads: "--nodes 2 --servers 1",
    }
    pins {
        no_call_on_either_node_loses_a_read_that_is_under_way: "--nodes 2 --servers 1 --set lease=1h",
        another_node_waits_for_a_pinned_page_and_sees_the_read: "--nodes 2 --servers 1 --set lease=1h",
        a_read_that_outlasts_that_wait_is_merged_before_anybody_here_can_look: "--nodes 2 --servers 1 --set lease=2s",
        late_bytes_undo_no_store_of_another_nodes: "--nodes 2 --servers 1 --set lease=2s",
        an_msync_merges_late_bytes_into_a_page_that_has_come_back_and_is_being_written: "--nodes 2 --servers 1 --set lease=2s",
        a_read_is_kept_though_the_warden_drops_its_page: "--nodes 2 --servers 1 --set lease=2s --set lock_idle_time=1h",
        a_read_is_kept_though_it_outlasts_its_mapping_and_its_descriptor: "--nodes 2 --servers 1 --set lease=2s",
        a_page_that_is_held_for_ever_holds_up_another_node_only_once: "--nodes 2 --servers 1 --set lease=2s",
        the_next_sync_fails_if_more_pages_are_pinned_than_can_be_watched: "--nodes 2 --servers 1",
        a_sweep_during_a_test_for_pins_loses_no_read_and_fails_no_sync: "--nodes 2 --servers 1 --set lease=2s --set lock_idle_time=1h",
        only_a_read_that_outlasts_its_watch_fails_a_sync: "--nodes 2 --servers 1",
        a_store_of_the_old_byte_after_a_read_stays_once_there_was_a_fault_or_a_sync: "--nodes 2 --servers 1 --set lease=2s",
        late_bytes_undo_no_call_of_another_nodes_that_puts_the_old_ones_back: "--nodes 2 --servers 1 --set lease=5s",
        a_write_that_could_not_wait_for_late_bytes_stays_and_their_sync_fails: "--nodes 2 --servers 1 --set lease=2s",
        writers_of_a_file_that_nobody_maps_ask_nobody: "--nodes 2 --servers 1",
        asynchronous_reads_fill_a_mapping_while_both_nodes_use_the_file: "--nodes 2 --servers 1",
        one_long_read_fills_a_mapping_while_the_file_is_mapped_and_resized: "--nodes 2 --servers 1",
        two_nodes_read_into_alternate_slices_of_one_mapping: "--nodes 2 --servers 1",
        two_nodes_read_asynchronously_into_alternate_slices_of_one_mapping: "--nodes 2 --servers 1",
        two_nodes_read_each_others_mapped_files_into_their_own: "--nodes 2 --servers 1 --set lease=1h",
    }
    twins {
        random_calls_on_two_nodes_with_lasting_mappings_match_a_copy_in_memory: "--nodes 2 --servers 1",
        atomic_additions_from_two_nodes_all_count: "--nodes 2 --servers 1",
        stores_and_writes_are_kept_while_their_page_is_cut_punched_and_appended_to: "--nodes 2 --servers 1",
        a_twin_that_changes_hands_shows_no_other_files_bytes_and_loses_no_store: "--nodes 2 --servers 1",
        every_call_sees_another_nodes_append_beside_a_mapping: "--nodes 2 --servers 1",
        sendfile_never_gives_older_bytes_than_a_load_has: "--nodes 2 --servers 1",
        a_syncfs_waits_for_stores_that_the_node_has_not_seen: "--nodes 2 --servers 1 --set commit_interval=1h",
        a_time_that_is_set_after_a_store_stays_and_breaks_no_lease: "--nodes 2 --servers 1",
        a_program_that_runs_is_known_by_its_own_path: "--nodes 2 --servers 1",
        a_mapping_keeps_what_its_descriptor_had_until_it_is_unmapped: "--nodes 2 --servers 1",
        a_mount_refuses_just_the_mappings_that_it_cannot_keep: "--nodes 2 --servers 1",
    }
    sizes {
        an_open_file_ends_where_other_nodes_left_it: "--nodes 2",
        a_node_that_was_fenced_follows_its_open_files_again: "--nodes 2",
        a_lock_waits_for_a_fenced_node_to_catch_up: "--nodes 2",
        what_was_truncated_is_never_sent_as_zeros: "--nodes 2",
        a_call_decides_whether_it_appends: "--nodes 2",
        flagged_appends_from_all_nodes_stay_whole: "--nodes 4",
    }
    ends {
        asynchronous_appends_from_all_nodes_stay_whole: "--nodes 3",
        asynchronous_appends_get_past_a_busy_appender: "--nodes 2",
        asynchronous_writes_side_by_side_land_where_they_were_aimed: "--nodes 3",
        an_asynchronous_write_is_refused_only_at_a_former_end: "--nodes 2",
        an_asynchronous_write_that_must_not_append_never_does: "--nodes 2 --servers 1",
        a_failed_asynchronous_write_cuts_off_nobodys_append: "--nodes 2",
        a_dead_mount_gives_no_false_end: "--nodes 3",
        a_node_without_a_lease_gives_no_false_end: "--nodes 2",
        a_seek_that_waits_through_a_lapse_finds_the_true_end: "--nodes 2",
        a_mount_that_root_did_not_make_gives_no_false_end: "--nodes 2",
        a_mount_that_root_did_not_make_gives_no_false_end_without_a_lease: "--nodes 2",
        a_file_that_is_open_for_appending_too_gives_no_false_end_without_a_lease: "--nodes 2",
        an_append_during_an_outage_waits_and_is_made: "--nodes 2 --servers 1 --set lease=8s",
        an_append_is_seen_whatever_else_is_being_done_to_the_file: "--nodes 2",
        an_append_waits_for_a_caller_that_is_starved_of_its_answer: "--nodes 2",
        a_mount_says_whether_its_sendfile_goes_through_the_cache: "--nodes 2",
    }
    setters {
        a_reader_fails_no_starved_create_that_only_writes: "--nodes 2 --set lock_idle_time=1h",
        an_append_waits_for_a_starved_caller_that_the_mount_cannot_see: "--nodes 2",
        callers_that_the_mount_cannot_see_change_files_as_usual: "--nodes 2",
        an_append_waits_for_a_starved_link: "--nodes 2 --set lock_idle_time=1h",
        an_append_waits_for_a_starved_create: "--nodes 2 --set lock_idle_time=1h",
        a_starved_caller_gives_a_dead_mount_no_false_end: "--nodes 2",
        a_starved_caller_gives_a_node_without_a_lease_no_false_end: "--nodes 2",
        an_answer_that_is_sent_after_the_lease_gives_no_false_end: "--nodes 2",
        a_truncation_succeeds_though_its_node_stops_as_it_answers: "--nodes 2",
        a_link_succeeds_though_its_node_stops_as_it_answers: "--nodes 2 --set lock_idle_time=1h",
        a_create_succeeds_though_its_node_stops_as_it_answers: "--nodes 2 --set lock_idle_time=1h",
    }
    wardens {
        nothing_changes_under_the_mappings_or_ends_of_suspended_nodes_though_they_are_most: "--nodes 3 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        a_machine_that_answers_nothing_is_not_waited_for: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        a_reset_does_not_end_the_wait: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        a_stranger_on_the_port_of_a_warden_that_has_gone_is_not_waited_for: "--nodes 2 --servers 1 --set lease=6s --set absence_timeout=1h --set lock_idle_time=1h",
        a_stranger_at_a_wardens_port_gets_no_word_and_no_priority: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        a_read_at_the_end_of_an_endless_file_holds_up_nobody: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        an_unseen_caller_that_is_long_done_holds_up_nobody: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        an_eviction_ends_the_wait: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=3s --set lock_idle_time=1h",
        a_starved_caller_that_cannot_be_hurried_gives_a_dead_mount_no_false_end: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        a_starved_caller_gives_a_dead_mount_no_false_end_though_its_warden_is_killed_too: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
        a_starved_caller_that_cannot_be_hurried_gives_a_paused_node_no_false_end: "--nodes 2 --servers 1 --set lease=2s --set absence_timeout=1h --set lock_idle_time=1h",
    }
    untold {
        no_call_shows_an_end_that_a_paused_follower_lacks: "--nodes 3 --set lease=60s",
        no_call_shows_an_end_that_the_writers_own_kernel_lacks: "--nodes 2 --set lease=60s",
        a_starved_seek_shows_no_end_that_a_paused_follower_lacks: "--nodes 3 --set lease=60s",
        a_follower_answers_while_its_last_page_waits_for_the_writer: "--nodes 2",
    }
    users {
        modes_sticky_and_setgid_directories_and_acls_are_enforced: "--nodes 2",
        a_search_shows_what_its_caller_could_find: "--nodes 2",
        a_container_finds_only_what_it_could_and_its_capabilities_count_only_there: "--nodes 2 --servers 1",
        a_cover_hides_its_directory_wherever_another_node_moves_that: "--nodes 2 --servers 1",
    }
    deep {
        gigabytes_of_paths_take_little_memory: "--nodes 2 --servers 1",
        many_deep_trees_are_searched_a_few_at_a_time: "--nodes 2 --servers 1",
        a_path_that_is_too_deep_is_refused_only_to_those_who_would_be_given_it: "--nodes 2 --servers 1",
    }
    attributes {
        random_queries_and_their_tables_match_a_walk_under_churn_and_a_failover: "--nodes 3 --set page_bytes=256 \
            --set rest_time=0s --set node_cache_bytes=0 --set search_tried_files=4 --set merge_delay=20ms",
        a_directory_that_nodes_share_has_the_time_that_stat_gives: "--nodes 2 --servers 1 --set busy_time=1h \
            --set commit_interval=1h --set lock_idle_time=1h",
    }
    queries {
        random_queries_match_a_walk_while_the_index_is_compacted: "--nodes 3 --servers 1 --set page_bytes=256 \
            --set list_entries=8 --set compact_fan_in=2 --set compact_delay=10ms --set compact_slice_entries=200 \
            --set rest_time=0s --set node_cache_bytes=0 --set search_window_bytes=1KiB --set search_tried_files=4 \
            --set commit_interval=1h --set lock_idle_time=1h",
    }
    space {
        an_unlinked_file_lasts_until_its_last_close_or_that_nodes_death: "--nodes 3 --set absence_timeout=5s",
        a_volume_is_filled_and_emptied_ten_times: "--nodes 2 --size 128MiB",
        a_fragmented_file_is_deleted_in_pieces: "--nodes 2 --size 1GiB --set journal_bytes=1MiB --set absence_timeout=5s",
    }
    shuffle {
        many_mounts_act_as_one_local_directory: "--nodes 3",
        eight_nodes_shuffle_a_few_directories: "--nodes 8",
    }
    asks {
        random_calls_on_directories_give_what_local_ones_do: "--nodes 2 --servers 1",
        new_directories_take_one_wait_each_and_their_first_files_none: "--nodes 2 --servers 1",
        a_shared_directory_takes_any_name_and_keeps_exact_times: "--nodes 2 --servers 1",
        calls_that_fall_back_on_the_mount_ask_for_no_times: "--nodes 6 --servers 1 --set lock_idle_time=1h",
        a_sandbox_that_forbids_directories_gets_none: "--nodes 2 --servers 1",
    }
    preload {
        random_calls_give_what_a_local_directory_does: "--nodes 2 --servers 1",
        every_call_counts_though_the_program_is_killed_or_stopped: "--nodes 2 --servers 1",
        each_name_has_one_maker_however_programs_are_stopped: "--nodes 2 --servers 1",
        the_kernel_keeps_nothing_that_a_ring_changes: "--nodes 2 --servers 1",
        a_descriptor_becomes_real_wherever_its_file_has_gone: "--nodes 2 --servers 1",
        // So that no commit ends a file's lease between two lines.
        streams_signals_threads_and_bad_pointers: "--nodes 1 --servers 1 --set commit_interval=1h",
        a_call_that_goes_past_the_library_changes_nothing: "--nodes 2 --servers 1",
        a_look_that_goes_past_the_library_is_refused_and_not_misled: "--nodes 1 --servers 1",
        a_program_that_begins_under_a_filter_of_its_own_makes_no_call_of_the_librarys: "--nodes 2 --servers 1",
        a_mount_that_is_made_read_only_ends_its_leases: "--nodes 1 --servers 1 --set commit_interval=1h --set lock_idle_time=1h",
        a_mount_that_is_made_read_only_takes_no_further_call: "--nodes 1 --servers 1",
        the_library_calls_no_hook_of_its_own_and_no_old_form_of_a_function: "--nodes 1 --servers 1",
        permissions_and_limits_are_the_kernels: "--nodes 2 --servers 1",
        nothing_is_taken_for_a_node_that_is_dead_or_past_its_lease: "--nodes 2 --servers 1 --set commit_interval=1h",
        a_long_series_of_files_needs_no_request: "--nodes 2 --servers 1 --set lease=30s",
        a_path_that_the_library_follows_obeys_every_change: "--nodes 2 --servers 1",
        what_survives_a_crash_is_a_prefix_across_rings: "--nodes 2 --servers 1",
        a_full_volume_refuses_the_call_that_does_not_fit: "--nodes 2 --servers 1 --size 128MiB",
        archivers_go_through_the_ring_and_leave_the_same_tree: "--nodes 2 --servers 1",
        a_mount_that_root_did_not_make_gives_rings_and_real_descriptors: "--nodes 1 --servers 1",
        a_file_that_is_open_for_writing_through_a_ring_cannot_be_run: "--nodes 2 --servers 1",
        a_hostile_ring_harms_only_its_own_files: "--nodes 2 --servers 1",
    }
    locks {
        random_locks_match_a_local_file: "--nodes 3",
        locks_end_with_their_process_or_description: "--nodes 2",
        closing_any_descriptor_of_a_new_file_ends_its_locks: "--nodes 2 --servers 1",
        no_lock_call_overtakes_a_close_that_the_kernel_has_held_back: "--nodes 2 --servers 1 --set lease=60s",
        a_refusal_waits_for_the_holder_to_hear_of_a_close: "--nodes 2 --set lease=60s",
        a_wait_ends_with_the_lock_a_signal_or_a_deadlock: "--nodes 2",
        locks_and_waits_outlast_the_leader: "--nodes 2",
        a_node_that_dies_leaves_or_is_fenced_loses_its_locks: "--nodes 4 --set absence_timeout=1h",
        four_nodes_raise_a_counter_while_leaders_die: "--nodes 4",
        sqlite_is_updated_from_four_nodes: "--nodes 4",
    }
    pages {
        pages_among_thousands_of_faults_go_though_their_node_is_paused_at_the_last_moment: "--nodes 2 --servers 1",
        a_node_that_is_cut_off_with_thousands_of_faults_keeps_its_mount: "--nodes 2 --servers 1",
        a_paused_node_with_a_few_faults_keeps_its_mount: "--nodes 2 --servers 1",
        a_node_that_is_cut_off_with_thousands_of_dirty_pages_loses_the_clean_and_keeps_its_stores: "--nodes 2 --servers 1 --set lease=6s",
        stores_that_were_held_behind_a_fence_undo_nothing_and_end_the_mount: "--nodes 2 --servers 1 --set lease=6s",
        a_mount_ends_if_its_pages_cannot_go_though_its_node_runs: "--nodes 2 --servers 1",
        a_mount_ends_if_its_pages_are_too_many_to_go_in_any_time: "--nodes 2 --servers 1",
        a_writer_waits_for_a_long_sweep_and_the_stores_beneath_it_fail: "--nodes 2 --servers 1",
        stores_that_were_held_on_a_full_volume_are_kept: "--nodes 2 --servers 1 --size 128MiB --set lock_idle_time=1h",
        on_a_full_volume_a_mapped_hole_is_refused_and_other_stores_are_kept: "--nodes 2 --servers 1 --size 128MiB",
        stores_that_were_held_and_failed_fail_the_sync: "--nodes 2 --servers 1 --size 128MiB",
        a_store_that_was_held_replaces_a_damaged_last_sector: "--nodes 2 --servers 1 --size 128MiB --set data_cache_bytes=4KiB",
        the_kernel_holds_no_more_pages_than_the_warden_has_time_for: "--nodes 2 --servers 1 --set lease=3500ms --set lock_idle_time=1h",
        no_more_files_are_open_for_reading_than_the_warden_has_time_for: "--nodes 1 --servers 1 --set lease=4s",
        the_kernel_holds_no_more_acls_than_the_warden_has_time_for: "--nodes 1 --servers 1 --set lease=4s --set lock_idle_time=1h",
        a_write_waits_until_another_nodes_stores_are_committed: "--nodes 2 --servers 1 --set lease=1h --set lock_idle_time=1h",
    }
    paused {
        // So that only the lease limits what the kernel may keep.
        a_paused_nodes_kernel_cache_never_answers_with_what_has_changed: "--nodes 2",
        a_paused_nodes_mapped_pages_and_acls_are_never_read_stale: "--nodes 2 --set lock_idle_time=1h",
        a_paused_nodes_stores_go_with_its_lock_and_its_other_pages_are_never_read_stale: "--nodes 2 --set lock_idle_time=1h",
        a_dead_nodes_mapped_pages_are_never_read_stale: "--nodes 2 --set lock_idle_time=1h",
        a_file_with_a_thousand_faults_keeps_no_other_mapped: "--nodes 1 --set lease=10s --set lock_idle_time=1h",
        a_node_that_is_stopped_leaves_no_page_mapped: "--nodes 1 --set lock_idle_time=1h",
        a_node_whose_warden_is_killed_saves_all_and_leaves_no_page_mapped: "--nodes 2 --set lock_idle_time=1h",
        a_node_that_slept_through_a_chown_learns_of_it: "--nodes 2",
        a_paused_node_does_not_let_a_former_owner_touch_a_file: "--nodes 2",
        a_node_that_is_cut_off_takes_back_mapped_pages: "--nodes 2 --servers 1 --set lock_idle_time=1h",
        a_page_that_is_read_again_as_the_lease_ends_goes_too: "--nodes 1 --servers 1 --set lease=12s --set lock_idle_time=1h",
        a_node_that_is_slow_to_leave_spares_the_next_mount: "--nodes 2 --servers 1 --set lease=60s",
        a_page_that_waits_for_the_store_keeps_no_other_cached: "--nodes 2 --servers 1 --set lock_idle_time=1h",
        nor_do_more_pages_than_the_kernel_would_ask_for_at_once: "--nodes 2 --servers 1 --set lock_idle_time=1h",
        a_file_that_was_freed_behind_a_fence_fails_every_call_and_no_other_does: "--nodes 2 --set absence_timeout=5s",
        a_node_that_lost_changes_fails_every_form_of_sync: "--nodes 2 --set commit_interval=1h --set lock_idle_time=1h",
    }
}
