"""Floods of alerts from the public rules, which CHAINKEEPER_CAPTURES has, harm no bystander."""

import json
import os
import time
import unittest
from collections import Counter
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from ..blackbox.chain import DEFAULT_PLAN_RANGE, Chain, format_address
from ..blackbox.fixture import SEED
from ..blackbox.packets import ACK, UDP, Packet
from ..blackbox.record import Json
from ..blackbox.router import Router, Source
from ..blackbox.traffic import SUBSCRIBER_COUNT, Packets, Traffic
from .deployment import DeploymentTest

RULES_PATH = Path(os.environ.get("CHAINKEEPER_CAPTURES", ""), "rules/et-open-2024-04.rules.gz")
SHELLCODE_ID, SHELLCODE_CONTENT = 2012092, bytes.fromhex("e8 00 00 00 00 0f a9")
DNS_ID, DNS_NAME = 2025531, b"\x08suggedin\x04info\0"
MATCHES_PER_SEGMENT = 200
SEGMENTS_PER_CONNECTION = 700  # Within the default stream_depth of 1 MiB.
SEGMENTS_PER_SECOND = 4000  # 46 Mbit/s.
QUERIES_PER_SUBSCRIBER = 1000  # Within the alert budgets.
MAX_ALERTS_PER_HOST = 4096


class FloodTraffic(Traffic):
    def generate_shellcode_flow(self) -> Packets:
        connection = self.make_connection(format_address(DEFAULT_PLAN_RANGE, SUBSCRIBER_COUNT))
        yield from self.generate_handshake(connection)
        for _ in range(SEGMENTS_PER_CONNECTION):
            yield connection.make_segment(1, ACK, SHELLCODE_CONTENT * MATCHES_PER_SEGMENT)

    def generate_dns_queries(self, index: int) -> Packets:
        client = format_address(DEFAULT_PLAN_RANGE, SUBSCRIBER_COUNT + index), 5000
        for _ in range(QUERIES_PER_SUBSCRIBER):
            name = b"\x0c" + self.random.randbytes(6).hex().encode() + DNS_NAME
            query = bytes.fromhex("0001 0100 0001 0000 0000 0000") + name + b"\0\1\0\1"
            yield Packet(UDP, client, ("192.0.2.53", 53), payload=query)


@unittest.skipUnless(RULES_PATH.exists() and os.getuid() == 0,
                     "needs CHAINKEEPER_CAPTURES, and root for the router's receive buffer")
class PublicRuleFloodTest(DeploymentTest):
    # These timeouts leave only the causes of a failover that do not depend on the machine's load.
    store_flags: tuple[str, ...] = ("--failure-timeout=10s", "--stall-timeout=60s")
    connection_count = 20
    queries_per_second = 20_000

    def start_chain(self, partition_count: int) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        chain = Chain(partition_count=partition_count, has_live_clock=True,
                      settings={"ids": f'rules = ["{RULES_PATH}"]\n'})
        self.initialize_cluster(chain.write_config(self.directory), 8, *self.store_flags)
        self.start_gateway("--threads=2")
        self.traffic = FloodTraffic(SEED)

    def start_collector(self) -> None:
        self.start_command("collector", "collector", "--events-dir", self.directory / "events")

    def count_failovers(self, status: Json) -> int:
        return sum(node["instance_failovers"] + node["leader_failovers"]
                   for node in status["nodes"] if node["role"] == "store")

    def run_flood(self, flood: Source) -> Json:
        """Returns the status after every packet has left unchanged, and with no failover."""
        def generate_bystander_flows() -> Iterator[Packets]:
            while flood.ready_senders or any(
                    sender.source is flood for sender, *_ in router.in_flight.values()):
                yield self.traffic.generate_udp_flow(self.traffic.choose_subscriber(), 10)

        first_status = self.wait_for_status(lambda status: status["converged"], "it converged")
        router = Router([self.router], self.gateway_address)
        bystanders = Source(generate_bystander_flows(), 500, 50)
        start_time = time.monotonic()
        router.exchange_packets(flood, bystanders)
        print(f"\nThe flood took "
              f"{time.monotonic() - start_time:.1f} s. {len(bystanders.delays_seconds)} of "
              f"bystanders waited up to {max(bystanders.delays_seconds) * 1000:.0f} ms.")
        self.subscribers = {address for _, (address, _) in router.model.mapped_endpoints}
        status = self.wait_for_status(
            lambda status: sum(partition.get("packets", 0) - partition.get("lag_packets", 0)
                               for partition in status["partitions"]) == len(router.record.rows),
            "the leaders reported every packet as committed")
        # The IDS drops a segment of a sender that has no steps left, so that it is retransmitted.
        drop_count = sum(drop["packets"] for drop in status["drops"]
                         if (drop["function"], drop["reason"]) == ("ids", "inspection_limit"))
        while len(router.optional_packets) > drop_count:
            router.receive_packet()
        self.assertEqual(len(router.optional_packets), drop_count)
        self.assertEqual(router.violations, [])
        self.assertEqual(self.count_failovers(status), self.count_failovers(first_status))
        return status

    def count_alerts(self) -> Counter[int | None]:
        """Counts by signature, and discarded events under None. No `nat_block` may be missing."""
        self.wait_for_events()
        counts: Counter[int | None] = Counter()
        block_holders = set()
        lines = self.run_command("events", "--events-dir", self.directory / "events").splitlines()
        for event in map(json.loads, lines):
            if event["event_type"] == "alert":
                counts[event["alert"]["signature_id"]] += 1
            elif event["event_type"] == "events_discarded":
                counts[None] += event["count"]
            elif event["event_type"] == "nat_block":
                block_holders.add(event["subscriber_ip"])
        self.assertEqual(block_holders, self.subscribers)
        return counts

    def test_one_subscriber_repeats_the_content_of_a_rule(self) -> None:
        self.start_chain(partition_count=4)
        self.start_collector()
        start_time = time.monotonic()
        flows = islice(iter(self.traffic.generate_shellcode_flow, None), self.connection_count)
        self.run_flood(Source(flows, SEGMENTS_PER_SECOND, 4, may_lose_payload=True))
        minute_count = 2 + (time.monotonic() - start_time) // 60
        counts = self.count_alerts()
        self.assertGreaterEqual(counts[SHELLCODE_ID], MAX_ALERTS_PER_HOST // 2)
        self.assertLessEqual(counts[SHELLCODE_ID], MAX_ALERTS_PER_HOST // 2 * minute_count)
        self.assertEqual(counts[None], 0)

    def test_dns_alerts_without_a_collector(self) -> None:
        self.start_chain(partition_count=1)
        subscriber_count = 160
        flows = map(self.traffic.generate_dns_queries, range(subscriber_count))
        status = self.run_flood(Source(flows, self.queries_per_second, 2))
        self.start_collector()
        counts = self.count_alerts()
        self.assertGreater(counts[None], 0)
        self.assertEqual(counts[None], status["partitions"][0]["discarded_events"])
        self.assertEqual(counts[DNS_ID] + counts[None], subscriber_count * QUERIES_PER_SUBSCRIBER)
