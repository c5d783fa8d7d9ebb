"""Failures that users reported of other products. CHAINKEEPER_REPORTS names their inputs."""

import csv
import json
import os
import re
import unittest
from collections import Counter
from pathlib import Path

from ..blackbox.fixture import ProductTest
from .deployment import DeploymentTest

REPORTS_DIRECTORY = os.environ.get("CHAINKEEPER_REPORTS", "")


@unittest.skipUnless(REPORTS_DIRECTORY, "CHAINKEEPER_REPORTS is not set")
class ReportedCaseTest(ProductTest):
    def run_case(self, name: str) -> None:
        self.config_path = Path(REPORTS_DIRECTORY, name, "chain.toml")
        self.input_path = self.config_path.with_name("input.pcap")
        self.summary = self.run_capture()
        self.assertTrue(self.summary["verified"])
        with (self.output_directory / "packets.csv").open() as rows:
            self.refusals = Counter((row["verdict"], row["function"], row["reason"])
                                    for row in csv.DictReader(rows) if row["verdict"] != "forward")
        with (self.output_directory / "events.jsonl").open() as lines:
            self.events = [json.loads(line) for line in lines]
        self.alert_counts = Counter(event["alert"]["signature_id"] for event in self.events
                                    if event["event_type"] == "alert")
        log = (self.directory / "run.log").read_text()
        self.named_lines = {int(line) for line in re.findall(r"test\.rules:(\d+)", log)}

    def test_alert_flood_is_bounded_and_counted(self) -> None:
        self.run_case("alert_flood")
        suppressed_counts = {event["signature_id"]: event["count"] for event in self.events
                             if event["event_type"] == "suppressed_alerts"}
        self.assertEqual(self.refusals, {})
        self.assertEqual(self.alert_counts, dict.fromkeys(range(1, 17), 256))
        self.assertEqual(suppressed_counts, dict.fromkeys(range(1, 17), 399 * 256))

    def test_closed_connections_free_their_ports(self) -> None:
        self.run_case("closed_connection_ports")
        self.assertEqual(self.refusals, {})

    def test_dht_socket_leaves_flows_for_other_devices(self) -> None:
        self.run_case("dht_flow_quota")
        with (self.output_directory / "packets.csv").open() as rows:
            verdicts = [row["verdict"] for row in csv.DictReader(rows)]
        self.assertEqual(verdicts[-3:], ["forward"] * 3)

    def test_rule_with_an_empty_address_set_is_named(self) -> None:
        self.run_case("empty_address_set")
        self.assertEqual(self.named_lines, {1})

    def test_fragmented_udp_stream_is_forwarded(self) -> None:
        self.run_case("fragmented_udp_rate")
        self.assertEqual(self.refusals, {})

    def test_incomplete_fragments_hide_no_signature(self) -> None:
        self.run_case("incomplete_fragments")
        self.assertEqual(self.alert_counts, {1: 1})

    def test_late_dns_replies_are_no_scan(self) -> None:
        self.run_case("late_dns_replies")
        self.assertEqual([event for event in self.events if event["event_type"] == "scan"], [])

    def test_malformed_rule_stops_no_feed(self) -> None:
        self.run_case("malformed_feed_rule")
        self.assertEqual((self.alert_counts, self.named_lines), ({1: 1}, {2}))

    def test_scanner_behind_a_nat64_blocks_no_other_host(self) -> None:
        self.run_case("nat64_prefix_source")
        (source,) = [event["src_ip"] for event in self.events if event["event_type"] == "scan"]
        self.assertNotIn(":", source)
        with (self.output_directory / "packets.csv").open() as rows:
            self.assertEqual([row["verdict"] for row in csv.DictReader(rows)][-2:], ["forward"] * 2)

    def test_stun_responses_from_an_alternate_address_are_no_scan(self) -> None:
        self.run_case("stun_alternate_address")
        self.assertEqual([event for event in self.events if event["event_type"] == "scan"], [])
        self.assertEqual(self.refusals, {})

    def test_zero_total_length_is_taken_from_the_frame(self) -> None:
        self.run_case("offload_zero_length")
        self.assertEqual((self.alert_counts, self.refusals), ({1: 1}, {}))

    def test_pppoe_session_is_inspected(self) -> None:
        self.run_case("pppoe_session")
        self.assertEqual((self.alert_counts, self.summary["packets"]["forwarded"]), ({1: 1}, 8))

    def test_allowed_server_name_passes(self) -> None:
        self.run_case("server_name_allowlist")
        self.assertEqual((self.alert_counts, self.refusals), ({}, {}))

    def test_records_before_a_truncated_one_are_read(self) -> None:
        self.run_case("truncated_last_record")
        self.assertEqual((self.alert_counts, self.summary["packets"]["forwarded"]), ({1: 1}, 7))


@unittest.skipUnless(REPORTS_DIRECTORY, "CHAINKEEPER_REPORTS is not set")
class AlertFloodTest(DeploymentTest):
    def test_alert_flood_causes_no_failover(self) -> None:
        """The long timeouts leave only the causes that do not depend on the machine's load."""
        case_directory = Path(REPORTS_DIRECTORY, "alert_flood")
        self.start_etcd(self.reserve_etcd_urls())
        # The cluster has a live clock, and the capture has only the client's packets.
        config_path = case_directory / "chain.toml"
        self.initialize_cluster(config_path, 2, "--failure-timeout=10s", "--stall-timeout=60s")
        self.run_command("replay", "--input", case_directory / "input.pcap", "--output-dir",
                         self.output_directory)
        self.assertEqual(self.read_summary()["packets"]["forwarded"], 401)
        status = self.wait_for_status(
            lambda status: (status["partitions"][0].get("packets"),
                            status["partitions"][0].get("lag_packets")) == (401, 0),
            "the leader reported every packet as committed")
        failover_counts = [node["instance_failovers"] + node["leader_failovers"]
                           for node in status["nodes"] if node["name"].startswith("store")]
        self.assertEqual(failover_counts, [0, 0, 0])
