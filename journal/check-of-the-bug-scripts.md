# The bug scripts of earlier reviews, on 0.2.0

The reviews of the first three releases left 204 scripts, outside this repository. On 46eaca09, **178 pass unchanged.** The other 26 assume something that this release changed on purpose.
To tell that from a fault, each was adapted in a copy, and run again. None shows a wrong answer.

## They pass once adapted

| Scripts | Assumption | Adaptation |
| --- | --- | --- |
| `address_moves_to_older_session`, `identity_bytes_replaced`, `listener_hangs_after_up`, `reused_session_id`, `short_ipv6_prefix`, `start_after_reload_dropped` | A look-up has `identity` after a session's last request | Also read `unconfirmed_identity` |
| `backup_copy_hides_gap` | The same; old files are not compressed; a block's next holder is certain at once | The same; delete the compressed file; wait for the 50 ms in which the previous holder's packets can leave |
| `idle_gateway_after_recover`, `replay_lost_outcomes_exits_0`, `restored_empty_keeps_holder`, `overdue_release_covers_gap`, `recover_repeats_timer_record`, `recovered_leader_hides_allocation`, `recovery_hides_standby_files`, `restore_trusts_operator_clock` | Killing the store nodes loses their state | `--memory-only` |
| `scan_store_stall_blocks_subscriber` | A store node is one process | Pause both |
| `nat_drain_doubles_udp_flows` | One socket can have 5,000 of 8,192 flows | 4,000 flows, since a socket now gets half. `NatDrainTest.CountsAMovedFlowOnce` has the case |
| `outdated_restore_names_previous_imsi` | Leases start at once after an outdated restore | `restore_quarantine = "0s"` |

## They assert an old promise or format

| Script | Now | The test that replaces it |
| --- | --- | --- |
| `paused_listener_reorders_sessions`, `recovered_leader_names_lost_holder` | The look-up names the right address and no person, because the requests prove none | `identity_lookup_test` |
| `nat_radius_order_gives_wrong_identity` | It reads the live row, whose owner is only reported, and never reaches a look-up | `identity_lookup_test` |
| `ids_timed_fragments_hide_signature` | A replay is passive. It raises `fragment.overlap` | `IdsLinuxDatagramTest` |
| `ids_stream_rules_depend_on_cuts` | The script is wrong: its replies end each message | `protocol_property_test.cc` |
| `appended_table_unchecked` | An upgrade that is not final can be rolled back. The third build starts without the other's rows, and forwards all packets | `test_table_that_an_upgrade_appended_is_checked_once_it_is_final` |
| `guards_against_alteration` | Its proxy searches for plain text, and every link is encrypted | `DatagramSessionTest.RefusesAnyAlteredBitAndThenAcceptsTheOriginal`, `AuthenticationTest.RefusesAMessageWithAnyAlteredByte` |
| `verify_accepts_damaged_record` | It parses the previous format of a run's record | `RunTest.LeavesARecordThatVerifyChecks` |

The last two were not adapted, and their causes are from their errors and the code.
