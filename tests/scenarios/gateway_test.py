"""A gateway loses only the packets that it holds when it crashes, and counts those it drops."""

import json
import socket
import time
from signal import SIGCONT, SIGKILL

from ..blackbox.chain import Chain
from ..blackbox.fixture import TIMEOUT_SECONDS, wait_until
from ..blackbox.packets import UDP, Packet, decode_packet, encode_fragment
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER, SO_RCVBUFFORCE
from .deployment import DeploymentTest


def make_packet(source_port: int, payload: bytes) -> Packet:
    return Packet(UDP, ("100.64.0.1", source_port), ("192.0.2.1", 4000), payload=payload)


class GatewayFixture(DeploymentTest):
    edge_timeout_seconds = 30

    def setUp(self) -> None:
        super().setUp()
        chain = Chain(("nat", "rate_limiter"), partition_count=1, instance_count=1, window="1MiB")
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(chain.write_config(self.directory), 2,
                                f"--edge-timeout={self.edge_timeout_seconds}s")
        self.start_gateway()

    def read_counters(self) -> Json:
        complete_lines = (self.directory / "gateway.log").read_text().split("\n")[:-1]
        reports = [line for line in complete_lines if "gateway_drops" in line]
        return dict(json.loads(reports[-1]))

    def read_stored_packet_count(self) -> int:
        rows = parse_json_lines(self.run_command(
            "state", "--function=rate_limiter", "--table=subscribers", "--json"))
        return sum(row["value"]["passed_packets"] for row in rows)


class GatewayTest(GatewayFixture):
    edge_timeout_seconds = 5

    def wait_for_gateway_status(self, health: str, state: str, packet_count: int) -> Json:
        def list_gateways(status: Json) -> list[Json]:
            return [node for node in status["nodes"] if node["role"] == "gateway"]

        return list_gateways(self.wait_for_status(
            lambda status: status["health"] == health
            and [(node["state"], node["packets"]) for node in list_gateways(status)]
            == [(state, packet_count)], f"the cluster was {health} with a {state} gateway"))[0]

    def test_outer_congestion_mark_is_not_discarded(self) -> None:
        """RFC 6040: a marked packet whose sender does not support ECN is dropped."""
        congestion_experienced = 3
        self.router.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, congestion_experienced)
        self.send_packet(make_packet(5000, b"marked"))
        self.router.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 0)
        self.assertEqual(self.forward_packet(make_packet(5000, b"unmarked")).payload, b"unmarked")

    def test_status_follows_the_gateway(self) -> None:
        self.forward_packet(make_packet(5000, b""))
        gateway = self.wait_for_gateway_status("healthy", "in_use", 1)
        self.assertEqual(gateway["inside"]["received"], {"packets": 1, "bytes": 28})
        self.assertRegex(self.run_command("status"), r"GATEWAY .*DELAY\ngateway@127\S+ +in_use")

        self.pause_processes("instance:0")
        self.send_packet(make_packet(5000, b""))
        self.wait_for_status(lambda status: any(
            problem.startswith(f"{gateway['name']}: packets are delayed")
            for problem in status["problems"]), "the delay was a problem")
        gateway = self.wait_for_gateway_status("unavailable", "in_use", 2)
        self.assertEqual(gateway["in_flight"], 1)
        self.assertGreaterEqual(gateway["delay_us"]["max"], 1_000_000)
        self.send_signal(SIGCONT, "instance:0")
        self.wait_for_gateway_status("healthy", "in_use", 2)

        self.pause_processes("gateway")
        self.wait_for_gateway_status("unavailable", "dead", 2)
        self.gateway.kill()
        self.gateway.wait()
        self.wait_for_gateway_status("unavailable", "dead", 2)
        self.start_gateway()
        self.wait_for_gateway_status("healthy", "in_use", 0)

    def test_overlapping_successor_replaces_a_gateway(self) -> None:
        self.forward_packet(make_packet(5000, b""))
        assert isinstance(self.gateway.args, list)
        self.start_process("successor", *self.gateway.args)
        self.wait_for_log("successor", "gateway_drops")
        self.gateway.terminate()
        self.gateway.wait()
        time.sleep(4)  # The leaders report a silent gateway after 2 s.
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")

    def test_gateway_stays_registered_until_it_is_forgotten(self) -> None:
        name = self.wait_for_gateway_status("healthy", "in_use", 0)["name"]
        self.forward_packet(make_packet(5000, b""))
        self.run_command("gateway", "forget", name, expected_status=2)
        self.gateway.terminate()
        self.gateway.wait()
        self.wait_for_status(lambda status: status["health"] == "unavailable" and any(
            f"`chainkeeper gateway forget {name}`" in problem for problem in status["problems"]),
            "the status named the command")
        self.assertEqual(json.loads(self.run_command("gateway", "forget", name, "--json")),
                         {"forgotten": name})
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")

    def test_crash_loses_only_the_packets_in_flight(self) -> None:
        ports = range(5000, 5020)
        translated_packets = [self.forward_packet(make_packet(port, b"")) for port in ports]
        self.pause_processes("instance:0")
        for port in ports:
            self.send_packet(make_packet(port, b"in flight"))
        self.wait_for_status(
            lambda status: status["partitions"][0].get("packets") == 2 * len(ports),
            "the packets in flight were stamped")
        self.gateway.kill()
        self.gateway.wait()
        self.send_signal(SIGCONT, "instance:0")

        self.start_gateway()
        self.assertEqual([self.forward_packet(make_packet(port, b"")) for port in ports],
                         translated_packets)
        self.assertEqual(self.read_stored_packet_count(), 3 * len(ports))
        self.wait_for_status(lambda status: status["partitions"][0].get("window_bytes") == 0,
                             "the outcomes of the dead gateway were discarded")
        self.gateway.terminate()
        self.assertEqual(self.gateway.wait(), 0)
        self.assertEqual(self.read_counters()["outside"]["sent"]["packets"], len(ports))

    def test_packet_that_waited_for_the_edge_timeout_reaches_no_function(self) -> None:
        self.forward_packet(make_packet(5000, b"first"))
        self.pause_processes("gateway")
        self.send_packet(make_packet(5000, b"expired"))
        time.sleep(self.edge_timeout_seconds + 1)
        self.send_signal(SIGCONT, "gateway")
        self.assertEqual(self.forward_packet(make_packet(5000, b"recent")).payload, b"recent")
        self.assertEqual(self.read_stored_packet_count(), 2)
        self.gateway.terminate()
        self.assertEqual(self.gateway.wait(), 0)
        counters = self.read_counters()
        self.assertEqual((counters["gateway_drops"]["lost_in_cluster"], counters["chain_drops"]),
                         (1, {}))

    def test_packet_of_a_forgotten_gateway_reaches_no_function(self) -> None:
        self.forward_packet(make_packet(5000, b"first"))
        name = self.wait_for_gateway_status("healthy", "in_use", 1)["name"]
        self.pause_processes("gateway")
        self.send_packet(make_packet(5000, b"expired"))
        send_time = time.monotonic()
        self.wait_for_status(lambda status: any(
            "gateway forget" in problem for problem in status["problems"]), "it was silent")
        self.run_command("gateway", "forget", name)
        time.sleep(max(send_time + 4 - time.monotonic(), 0.5))
        self.send_signal(SIGCONT, "gateway")
        self.assertEqual(self.forward_packet(make_packet(5000, b"recent")).payload, b"recent")

    def test_packet_that_waited_for_a_leader_does_not_expire(self) -> None:
        self.forward_packet(make_packet(5000, b"first"))
        partition = self.wait_for_status(lambda status: status["redundant"],
                                         "it was redundant")["partitions"][0]
        followers = [name for name in partition["voters"] if name != partition["leader"]]
        self.pause_processes(*followers)
        time.sleep(2)  # The leader steps down.
        self.send_packet(make_packet(5000, b"waiting"))
        time.sleep(self.edge_timeout_seconds + 1)
        self.send_signal(SIGCONT, *followers)
        self.assertEqual(decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):]).payload,
                         b"waiting")

    def test_packets_that_waited_for_a_stalled_instance_do_not_expire(self) -> None:
        self.forward_packet(make_packet(5000, b"first"))
        instances = [node["name"] for node in self.wait_for_partition_leaders()["nodes"]
                     if node["role"] == "instance"]
        self.pause_processes(*instances)
        # Most of them exceed the gateway's credit, and so get no stamp during the stall.
        payloads = [b"%04d" % index + bytes(500) for index in range(3000)]
        for payload in payloads:
            self.send_packet(make_packet(5000, payload))
            time.sleep(0.0002)
        # A new leader continues the suspension.
        for index in range(2 * self.edge_timeout_seconds + 2):
            self.pause_processes(f"store:{index % 3}")
            time.sleep(0.3)
            self.send_signal(SIGCONT, f"store:{index % 3}")
            time.sleep(0.2)
        self.router.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**25)
        self.send_signal(SIGCONT, *instances)
        for payload in payloads:
            self.assertEqual(decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):]).payload,
                             payload)

    def test_packet_expires_after_an_outage_of_over_a_minute(self) -> None:
        self.forward_packet(make_packet(5000, b"first"))
        names = ("store:0", "store:1", "store:2", "gateway")
        self.pause_processes(*names)
        self.send_packet(make_packet(5000, b"expired"))
        time.sleep(62)
        self.send_signal(SIGCONT, *names)
        self.assertEqual(self.forward_packet(make_packet(5000, b"recent")).payload, b"recent")

    def test_gateway_restarts_while_etcd_is_down(self) -> None:
        translated_packet = self.forward_packet(make_packet(5000, b""))
        self.assertEqual((self.cluster_directory / "gateway-cluster").stat().st_mode & 0o077, 0)
        self.send_signal(SIGKILL, "etcd-0")
        self.gateway.kill()
        self.gateway.wait()
        self.start_gateway()
        self.assertEqual(self.forward_packet(make_packet(5000, b"")), translated_packet)

    def test_successor_on_the_same_interfaces_may_have_another_name(self) -> None:
        self.forward_packet(make_packet(5000, b""))
        self.gateway.terminate()
        self.gateway.wait()
        self.wait_for_status(lambda status: any(
            "gateway forget" in problem for problem in status["problems"]), "it was silent")
        assert isinstance(self.gateway.args, list)
        self.start_process("successor", *self.gateway.args, "--name=renamed")
        self.wait_for_status(lambda status: not any(
            "gateway forget" in problem for problem in status["problems"]) and any(
            node["name"] == "renamed" for node in status["nodes"]), "it had a successor")


class GatewayOverloadTest(GatewayFixture):
    """On a slow machine the queued packets wait for over 5 s, and must not expire."""

    edge_timeout_seconds = 600

    def test_every_packet_of_an_overload_is_forwarded_or_counted(self) -> None:
        self.assertEqual(self.count_packets_of_overload(waits_for_input=True),
                         {"queue_full", "receive_buffer_full"})

    def test_input_that_outlasts_a_stall_is_forwarded_or_counted(self) -> None:
        """What meets a full queue after the stall has ended is dropped as `overload`."""
        self.assertEqual(self.count_packets_of_overload(waits_for_input=False) - {"overload"},
                         {"queue_full", "receive_buffer_full"})

    def count_packets_of_overload(self, waits_for_input: bool) -> set[str]:
        """Checks that the counters have every packet, and returns the reasons of the drops."""
        # A paused process is an overload on any machine.
        packet = make_packet(5000, bytes(1400))
        self.pause_processes("instance:0", "gateway")
        sent_count = 50_000
        self.send_packet(packet, sent_count)
        self.send_signal(SIGCONT, "gateway")

        def overflow_queue() -> bool:
            nonlocal sent_count
            for _ in range(20):
                self.send_packet(packet, 100)
                sent_count += 100
                time.sleep(0.001)
            return bool(self.read_counters()["gateway_drops"]["queue_full"] > 0)

        def count_finished_packets() -> int:
            counters = self.read_counters()
            return int(counters["outside"]["sent"]["packets"]
                       + sum(counters["gateway_drops"].values()))

        def count_read_or_lost_packets() -> int:
            counters = self.read_counters()
            return int(counters["inside"]["received"]["packets"]
                       + counters["gateway_drops"]["receive_buffer_full"])

        wait_until(overflow_queue, "the gateway's queue was full")
        self.wait_for_status(
            lambda status: any("wait in its queues" in problem for problem in status["problems"]),
            "it named the gateway's queues")
        if waits_for_input:
            wait_until(lambda: count_read_or_lost_packets() == sent_count, "the input was read")
        self.send_signal(SIGCONT, "instance:0")
        wait_until(lambda: count_finished_packets() >= sent_count, "every packet was counted")
        self.gateway.terminate()
        self.assertEqual(self.gateway.wait(), 0)
        self.assertEqual(count_finished_packets(), sent_count)
        counters = self.read_counters()
        self.assertEqual(self.read_stored_packet_count(), counters["outside"]["sent"]["packets"])
        return {reason for reason, count in counters["gateway_drops"].items() if count}


class ThreadsTest(DeploymentTest):
    def receive_ip_packet(self) -> bytes:
        return self.router.recv(65536)[len(INSIDE_HEADER):]

    def test_hairpins_and_fragments_cross_threads_in_order(self) -> None:
        self.start_cluster(
            Chain(("nat",), partition_count=3, instance_count=1, has_live_clock=True), [])
        self.start_gateway("--threads=5")
        subscribers = [(f"100.64.0.{index}", 5000) for index in range(1, 13)]
        public_endpoints = [self.forward_packet(Packet(UDP, source, ("192.0.2.1", 4000))).source
                            for source in subscribers]
        payloads = [bytes([index]) for index in range(50)]
        for index, source in enumerate(subscribers):
            for payload in payloads:
                self.send_packet(Packet(UDP, source, public_endpoints[index - 1], payload=payload))
            self.assertEqual(
                [decode_packet(self.receive_ip_packet()) for _ in payloads],
                [Packet(UDP, public_endpoints[index], subscribers[index - 1], payload=payload)
                 for payload in payloads])

        # Each fragment has its own outer source port, so different threads read them.
        for source in subscribers:
            packet = Packet(UDP, source, ("192.0.2.1", 4000), payload=bytes(56), identification=7)
            for offset in (48, 32, 16, 0):
                with socket.socket(type=socket.SOCK_DGRAM) as sender:
                    sender.bind(("127.0.0.1", 0))
                    sender.sendto(INSIDE_HEADER + encode_fragment(packet, offset, 16),
                                  self.gateway_address)
            self.assertCountEqual([self.receive_ip_packet()[7] * 8 for _ in range(4)],
                                  [0, 16, 32, 48])


class ReplacedClusterTest(DeploymentTest):
    def test_gateway_exits_if_a_capture_time_cluster_replaces_its_own(self) -> None:
        self.start_cluster(
            Chain(("nat",), partition_count=1, instance_count=1, has_live_clock=True), [])
        self.start_gateway()
        self.run_command("down", "--discard-state")
        self.assertIsNone(self.gateway.poll())

        self.run_command("up", "--config", self.config_path, "--capture-time")
        self.assertEqual(self.gateway.wait(TIMEOUT_SECONDS), 2)
        self.assertIn("cannot carry live traffic", (self.directory / "gateway.log").read_text())
