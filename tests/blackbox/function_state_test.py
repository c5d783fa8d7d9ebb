"""Expiry, full tables, shared buckets and thresholds, and reloads, with faults between steps."""

from dataclasses import replace

from .chain import (AGGREGATE_PLAN_RANGE, DEFAULT_PLAN_RANGE, FUNCTION_SETTINGS, IPV6_RANGE,
                    POOL_RANGE)
from .checks import format_mapping_key
from .exchange import ExchangeTest, Probe, make_probes
from .models import FORWARD, NO_MAPPING, OVER_RATE, SOURCE_BLOCKED, Verdict
from .packets import (ACK, FIN, ICMP, IP_HEADER, RST, TCP, UDP, UDP_HEADER, IcmpError, Packet,
                      decode_packet, read_capture, reverse_packet)

DROP_RULE_ID = 9101
DROP_RULE = f'drop dns any any -> any any (dns.query; content:"forbidden"; sid:{DROP_RULE_ID};)\n'
FORBIDDEN_QUERY = bytes.fromhex("0001 0100 0001 0000 0000 0000") + b"\x09forbidden\0\0\1\0\1"
DROPPED_BY_RULE = Verdict("drop", "ids", "drop_rule")
OVER_AGGREGATE = Verdict("drop", "rate_limiter", "over_aggregate_rate")
MIN_DATAGRAM_BYTES = IP_HEADER.size + UDP_HEADER.size


def make_replies(requests: list[Packet], verdict: Verdict = FORWARD) -> list[Probe]:
    return make_probes(map(reverse_packet, requests), verdict)


def make_rule_matches(requests: list[Packet]) -> list[Probe]:
    return make_probes((request._replace(payload=FORBIDDEN_QUERY) for request in requests),
                       DROPPED_BY_RULE, (DROP_RULE_ID,))


def make_sized_probes(requests: list[Packet], byte_count: int,
                      verdict: Verdict = FORWARD) -> list[Probe]:
    payload = bytes(byte_count - MIN_DATAGRAM_BYTES)
    return make_probes((request._replace(payload=payload) for request in requests), verdict)


class FunctionStateTest(ExchangeTest):
    def make_requests(self, protocol: int, addresses: list[str]) -> list[Packet]:
        return [self.make_request(protocol, address) for address in addresses]

    def test_nat_flows_expire_on_time(self) -> None:
        self.start_chain(nat=f'public_prefixes = ["{POOL_RANGE}0.0/20"]\nicmp_timeout = "240s"\n')
        echoes, idle, refreshed = (self.make_requests(protocol, self.allocate_subscribers(20))
                                   for protocol in (ICMP, UDP, UDP))
        connections = self.open_connections(self.allocate_subscribers(60))
        established = [connection.make_segment(0, ACK) for connection in connections[:20]]
        fins = [connection.make_segment(side, FIN | ACK)
                for connection in connections[20:40] for side in (0, 1)]
        resets = [connection.make_segment(0, RST) for connection in connections[40:]]
        self.run_step(0, make_probes(echoes + idle + refreshed + fins + resets))
        # Each step compares the table of mappings. A flow may expire 0.2% late, but never early.
        self.run_step(239.999, make_replies(refreshed))
        self.remove_mappings(echoes + fins[::2] + resets)
        self.run_step(240.481, make_probes(established))
        self.run_step(299.999, make_probes(established))
        expired = [request._replace(source=self.mappings[format_mapping_key(UDP, request.source)])
                   for request in idle]
        self.remove_mappings(idle)
        self.run_step(300.601, make_replies(expired, NO_MAPPING))
        self.remove_mappings(refreshed + established)
        self.limiter.counters.clear()  # The buckets expire too.
        self.run_step(300 + 7440 * 1.002, make_replies(expired, NO_MAPPING))
        self.assertEqual(self.record.get_table("nat", "flows", "blocks", "subscribers"), {})

    def test_blocked_flows_and_sources_expire_on_time(self) -> None:
        self.start_chain(DROP_RULE, scan_detector='threshold = 1\nblock_duration = "120s"\n')
        scanners = self.allocate_subscribers(20)
        # Remote hosts start these flows, which the IDS forgets after 120 s without an answer.
        flows = [Packet(UDP, (f"2001:db8:{number}::1", 4000), (address, 53))
                 for number, address in enumerate(self.allocate_subscribers(40, IPV6_RANGE), 1)]
        self.run_step(0, make_rule_matches(flows) + make_probes(self.make_requests(TCP, scanners)))
        self.run_step(4, make_probes(self.make_requests(TCP, scanners), SOURCE_BLOCKED))
        self.run_step(119.999, make_probes(flows[:20], DROPPED_BY_RULE)
                      + make_probes(self.make_requests(TCP, scanners), SOURCE_BLOCKED))
        self.run_step(135.001, make_probes(flows[20:] + self.make_requests(TCP, scanners)))
        self.assertEqual(self.record.get_table("scan_detector", "blocks"), {})

    def test_full_nat_tables_refuse_new_flows_and_evict_none(self) -> None:
        self.start_chain(nat=FUNCTION_SETTINGS["nat"]
                         + "max_flows_per_subscriber = 20\nmax_flows_per_partition = 30\n")
        addresses = self.allocate_subscribers(self.chain.partition_count + 1)
        flows = self.make_requests(UDP, addresses)
        self.run_step(0, make_probes(flows))
        partitions = [row.partition for row in self.record.rows]
        first, second, *others = (address for address, partition in zip(addresses, partitions)
                                  if partition == max(partitions, key=partitions.count))
        flows += self.make_requests(UDP, [first] * 19 + [second] * 4)
        over_quota = make_probes(self.make_requests(UDP, [first] * 20),
                                 Verdict("drop", "nat", "flow_quota"))
        self.run_step(1, make_probes(flows) + over_quota)
        self.assert_event_values("nat_quota", "reason", ["flow_quota"])
        flows += self.make_requests(UDP, [second] * (5 - len(others)))
        refused = self.make_requests(UDP, [second] * 20)
        table_full = make_probes(refused, Verdict("drop", "nat", "table_full"))
        self.run_step(2, make_probes(flows) + table_full)
        self.assert_event_values("nat_quota", "reason", ["table_full"])
        self.assert_scan_counters([first], attempts=40, refused=20)
        self.run_step(3, table_full + make_replies(flows))
        self.assert_event_values("nat_quota", "reason", [])
        (_, error), = read_capture(self.output_directory / "generated.pcap")
        host_unreachable = IcmpError(3, 1).encode_reply(reverse_packet(refused[0]))
        self.assertEqual((decode_packet(error).destination[0], error[IP_HEADER.size:]),
                         (second, host_unreachable[IP_HEADER.size:]))
        self.remove_mappings(flows)
        self.limiter.counters.clear()  # The buckets expire too.
        self.run_step(7200, make_probes(refused))

    def test_full_tables_of_other_functions_forward_and_evict_none(self) -> None:
        self.start_chain(DROP_RULE, scan_detector="max_subscriber_flows = 30\n",
                         ids=FUNCTION_SETTINGS["ids"] + "max_flows = 20\n")
        addresses = self.allocate_subscribers(1)
        queries = [request._replace(destination=(request.destination[0], 53))
                   for request in self.make_requests(UDP, addresses * 40)]
        tracked, untracked = queries[:20], queries[20:]
        self.run_step(0, make_rule_matches(tracked))
        self.run_step(1, make_rule_matches(untracked))
        # Only a flow with a row stays blocked.
        self.run_step(2, make_probes(untracked) + make_probes(tracked, DROPPED_BY_RULE))
        self.assertEqual(self.get_ids_counter("flow_limit_hits"), 2 * len(untracked))
        self.assert_scan_counters(addresses, attempts=30)

    def test_aggregate_bucket_passes_exactly_its_tokens(self) -> None:
        self.start_chain(rate_limiter=f"""[[function.plan]]
prefixes = ["{AGGREGATE_PLAN_RANGE}0.0/16"]
rate = "8kbit/s"
burst = 2000
aggregate_rate = "800kbit/s"
aggregate_burst = 100000
""")
        flows = self.make_requests(UDP, self.allocate_subscribers(75, AGGREGATE_PLAN_RANGE))
        early, late = flows[:50], flows[50:]
        # The forwarded packets need every token, so no drop or repeated operation may take any.
        self.run_step(0, make_sized_probes(early, 1200) + make_sized_probes(early, 801, OVER_RATE)
                      + make_sized_probes(early, 800))
        self.run_step(0, make_sized_probes(late, MIN_DATAGRAM_BYTES, OVER_AGGREGATE)
                      + make_sized_probes(late, 1500, OVER_AGGREGATE)
                      + make_sized_probes(early, MIN_DATAGRAM_BYTES, OVER_RATE))
        self.run_step(0.5, make_sized_probes(late * 4, 500))
        self.run_step(0.5, make_sized_probes(early, MIN_DATAGRAM_BYTES, OVER_AGGREGATE)
                      + make_replies(flows))

    def test_ids_thresholds_are_exact_over_all_partitions(self) -> None:
        limit, threshold, both, detection_filter = range(9101, 9105)
        self.start_chain("".join(
            f'alert udp any any -> any any (content:"counted"; {option} track by_dst, count 10, '
            f"seconds 60; sid:{signature_id};)\n" for signature_id, option in (
                (limit, "threshold:type limit,"), (threshold, "threshold:type threshold,"),
                (both, "threshold:type both,"), (detection_filter, "detection_filter:"))))
        # All matches of a step have the same alerts, so their order does not matter.
        for seconds, match_count, alerts in (
                (0, 9, (limit,)), (1, 1, (limit, threshold, both)),
                (2, 9, (detection_filter,)), (59, 1, (threshold, detection_filter)),
                (61, 9, (limit,)), (62, 1, (limit, threshold, both))):
            self.run_step(seconds, [
                Probe(Packet(UDP, (address, 4000), (f"{server_prefix}{number}", 8080),
                             payload=b"counted"), events=alerts)
                for address_range, server_prefix in ((DEFAULT_PLAN_RANGE, "192.0.2."),
                                                     (IPV6_RANGE, "2001:db8::"))
                for number in range(1, 11)
                for address in self.allocate_subscribers(match_count, address_range)])

    def test_reload_of_other_functions_keeps_their_state(self) -> None:
        self.start_chain(scan_detector="threshold = 3\n",
                         rate_limiter='rate = "8kbit/s"\nburst = 3000\n')
        empty, full, mapped = (self.make_requests(UDP, self.allocate_subscribers(20))
                               for _ in range(3))
        scanners = self.allocate_subscribers(20)
        self.run_step(0, make_probes(full + mapped + self.make_requests(TCP, scanners)))
        self.run_step(1, make_sized_probes(empty * 2, 1500) + make_replies(full + mapped))
        self.run_step(2, make_replies(empty))

        drained_address, _ = self.mappings[format_mapping_key(UDP, mapped[0].source)]
        replace(self.chain, settings={
            "nat": FUNCTION_SETTINGS["nat"].replace('"]', '", "203.0.113.0/24"]')
            + f'filtering = "address_dependent"\ndrained_prefixes = ["{drained_address}"]\n',
            "scan_detector": "threshold = 2\n",
            "rate_limiter": 'rate = "16kbit/s"\nburst = 1500\n'}).write_config(self.directory)
        reload = self.start_command("reload", "reload", "--config", self.config_path)
        self.replace_instances()
        self.assertEqual(reload.wait(), 0, (self.directory / "reload.log").read_text())

        moved_keys = [key for key, (address, _) in self.mappings.items()
                      if address == drained_address and key.startswith("UDP")]
        for key in moved_keys:
            self.drained_mappings[key] = self.mappings.pop(key)
        # An empty bucket has refilled for 1 s at the old rate, and for 0.1 s at the new one.
        self.run_step(2.1, make_sized_probes(empty, 1201, OVER_RATE)
                      + make_sized_probes(empty, 1200) + make_sized_probes(full, 1500)
                      + make_probes(full, OVER_RATE)
                      + make_probes(mapped + self.make_requests(ICMP, scanners)))
        self.assertNotIn(drained_address, [self.mappings[key][0] for key in moved_keys])
        unsolicited = [request._replace(destination=(f"192.0.2.{number}", 8080))
                       for number, request in enumerate(mapped, 1)]
        self.run_step(6, make_replies(unsolicited, Verdict("drop", "nat", "filtered"))
                      + make_replies(mapped)
                      + make_probes(self.make_requests(TCP, scanners), SOURCE_BLOCKED))
        self.assert_event_values("scan", "src_ip", scanners)
