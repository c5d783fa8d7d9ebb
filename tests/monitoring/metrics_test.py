"""Checks the files in monitoring/ and the manual against the output of a real cluster."""

import json
import re
import signal
import socket
import subprocess
import urllib.parse
from collections.abc import Callable
from http import HTTPStatus
from urllib.error import HTTPError

from ..blackbox.chain import ALL_FUNCTIONS, FUNCTION_SETTINGS, Chain
from ..blackbox.fixture import ROOT_DIRECTORY, SEED, ClusterTest, wait_until
from ..blackbox.packets import UDP, Packet, encode_packet
from ..blackbox.record import Json
from ..blackbox.traffic import generate_mixed_traffic
from .scrape import read_url, sum_samples

METRIC_NAME = r"chainkeeper_[a-z_]+"
# RFC 7348 section 5 for VNI 2, the outside, and then an Ethernet header for IPv4.
VXLAN_HEADERS = bytes.fromhex("08000000 00000200 020000000002 020000000001 0800")
# The NAT drops it, because the public port has no mapping.
UNMAPPED_DATAGRAM = VXLAN_HEADERS + encode_packet(Packet(UDP, ("192.0.2.1", 53), ("198.18.0.1", 9)))


class MetricsTest(ClusterTest):
    def scrape_targets(self, pattern: str = "*") -> list[str]:
        texts = []
        for path in self.directory.glob(f"targets/{pattern}.json"):
            (address,) = json.loads(path.read_text())[0]["targets"]
            self.assertTrue(address.startswith("127.0.0.1:"))
            texts.append(read_url(f"http://{address}/metrics"))
        return texts

    def wait_for_metrics(self, is_expected: Callable[[str], object], description: str) -> list[str]:
        """Returns the texts of the first scrape whose concatenation is expected."""
        texts: list[str] = []

        def is_done() -> object:
            roles = ("controller", "store", "gateway", "radius", "api", *self.chain.functions)
            texts[:] = [text for role in roles for text in self.scrape_targets(f"{role}*")]
            try:
                texts.extend(self.scrape_targets("collector*"))
            except HTTPError as error:
                # A slow fsync can block the collector's event loop for 2 s.
                if error.code != HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
                return False
            return is_expected("".join(texts))

        wait_until(is_done, description)
        return texts

    def wait_for_sum(self, pattern: str, prefix: str, expected: int) -> None:
        wait_until(lambda: sum_samples("".join(self.scrape_targets(pattern)), prefix) == expected,
                   f"{prefix} was {expected}")

    def run_promtool(self, *arguments: str, text: str = "") -> None:
        result = subprocess.run(["promtool", *arguments], input=text, text=True,
                                cwd=ROOT_DIRECTORY, capture_output=True)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def start_gateway(self) -> Callable[[bytes], object]:
        """Returns a function that sends a datagram to the gateway's VXLAN port."""
        router = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        router.bind(("127.0.0.1", 0))
        host, port = self.reserve_udp_address()
        peer_flags = [flag for side in ("inside", "outside")
                      for flag in (f"--{side}-peer=127.0.0.1:{router.getsockname()[1]}",
                                   f"--{side}-peer-mac=02:00:00:00:00:01")]
        self.gateway = self.start_command("gateway", "gateway", "--mode=vxlan",
                                          f"--listen={host}:{port}", *peer_flags)
        wait_until(lambda: "forwarding" in (self.directory / "gateway.log").read_text(),
                   "the gateway started")
        return lambda datagram: router.sendto(datagram, (host, port))

    def start_prometheus(self) -> str:
        """Runs a server with the configuration of the manual, and returns the URL of its API."""
        manual = (ROOT_DIRECTORY / "docs/monitoring.md").read_text()
        config_path = self.directory / "prometheus.yml"
        config_path.write_text(manual.split("```yaml")[1].split("```")[0].replace("15s", "1s")
                               .replace("/usr/share/chainkeeper", str(ROOT_DIRECTORY))
                               .replace("/tmp/", f"{self.directory}/"))
        log_path = self.directory / "prometheus.log"
        with log_path.open("wb") as log:
            server = subprocess.Popen(["prometheus", f"--config.file={config_path}",
                                       f"--storage.tsdb.path={self.directory / 'series'}",
                                       "--web.listen-address=127.0.0.1:0"], stderr=log)
        self.addCleanup(server.wait)
        self.addCleanup(server.kill)
        for text in ('"Listening on"', "Server is ready"):
            wait_until(lambda: text in log_path.read_text(), f"Prometheus logged {text}")
        (address,) = re.findall(r'"Listening on" address=(\S+)', log_path.read_text())
        return f"http://{address}/api/v1"

    def test_cluster_serves_the_documented_metrics_and_logs_json(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        frames = generate_mixed_traffic(SEED, 2000, uses_timers=False)
        export = ('[[export]]\nformat = "syslog"\n'
                  f'destinations = ["tcp://127.0.0.1:{self.reserve_port()}"]\n')
        self.start_cluster(Chain(ALL_FUNCTIONS, has_live_clock=True,
                                 settings={"ids": FUNCTION_SETTINGS["ids"] + export}), frames)
        self.run_command("replay", "--input", self.input_path, "--output-dir",
                         self.output_directory)
        self.wait_for_sum("controller*", "partition_packets_total", len(frames))
        self.run_command("keygen", self.directory / "secret")
        self.start_command("radius", "radius", "--listen=127.0.0.1:0", "--secret-file",
                           self.directory / "secret")
        wait_until(lambda: "listening" in (self.directory / "radius.log").read_text(),
                   "the RADIUS listener started")
        self.create_certificate("api")
        self.start_command("api", "api", "--listen=127.0.0.1:0", "--cert-file",
                           self.directory / "api.pem", "--tls-key-file", self.directory / "api.key")
        wait_until(lambda: "listening" in (self.directory / "api.log").read_text(),
                   "the API started")
        self.start_gateway()(UNMAPPED_DATAGRAM)
        self.wait_for_sum("gateway*", 'gateway_chain_dropped_packets_total{function="nat"', 1)
        self.wait_for_sum("controller*", "partition_packets_total", len(frames) + 1)

        # `up` does not wait for the collector, and some metrics need a leader in every group.
        texts = self.wait_for_metrics(
            lambda text: sum_samples(text, "collector_events_total") > 0 and "export_sender" in text
            and sum_samples(text, "cluster_converged"),
            "the collector had written events and the cluster had converged")
        # With the gateway, the listener and the API, and without etcd.
        self.assertEqual(len(texts), len(self.pids) + 2)
        for text in texts:
            self.run_promtool("check", "metrics", text=text)
        output = "".join(texts)
        self.assertGreaterEqual(sum_samples(output, "store_packets_total"), len(frames))
        for name in ("store_busy_seconds_total", "instance_busy_seconds_total"):
            self.assertGreater(sum_samples(output, name), 0, name)
        for resource, table in (("flows", "flows"), ("port_blocks", "blocks")):
            rows = self.run_command("state", "--json", "--function=nat", "--table", table)
            counts = dict(re.findall(
                rf'usage{{function="nat",partition="(\d+)",resource="{resource}"}} (\d+)', output))
            self.assertEqual(sum(map(int, counts.values())), len(rows.splitlines()), resource)
        self.assertEqual(set(re.findall(r'resource="rules"} (\d+)', output)), {"2"})
        names = set(re.findall(f"^{METRIC_NAME}", output, re.MULTILINE))
        for file_name in ("alerts.yml", "dashboard.json"):
            content = (ROOT_DIRECTORY / "monitoring" / file_name).read_text()
            self.assertEqual(set(re.findall(METRIC_NAME, content)) - names, set(), file_name)
        manual = (ROOT_DIRECTORY / "docs/monitoring.md").read_text()
        documented_names = re.findall(r"`([a-z]+_[a-z_]+)`", manual.split("## ")[2])
        self.assertEqual({f"chainkeeper_{name}" for name in documented_names}, names)

        for path in [self.directory / "gateway.log", *self.cluster_directory.glob("logs/*")]:
            if path.stem not in ("etcd", "supervisor"):
                fields = {tuple(json.loads(line)) for line in path.read_text().splitlines()}
                self.assertEqual(fields, {("time", "level", "node", "message")}, path)

    def test_metrics_of_the_alerts_follow_faults(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        self.start_cluster(Chain(("nat",), 4, instance_count=2), [])
        self.wait_for_sum("controller*", "function_instances", 2)
        self.send_signal(signal.SIGKILL, "store:0", "nat:0")
        # Four partitions and the NAT's shard.
        self.wait_for_sum("controller*", 'cluster_groups{health="degraded"}', 5)
        self.wait_for_sum("controller*", "function_instances", 1)
        self.send_signal(signal.SIGKILL, "store:1")
        self.wait_for_sum("controller*", "cluster_stopped_partitions", 4)
        self.wait_for_sum("controller*", "cluster_status_available", 1)
        self.send_signal(signal.SIGKILL, "etcd")
        self.wait_for_sum("controller*", "cluster_status_available", 0)

    def test_gateway_shows_a_stall_without_etcd(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        self.start_cluster(Chain(("nat",), 4, has_live_clock=True), [])
        send_datagram = self.start_gateway()
        self.wait_for_sum("gateway*", "gateway_stall_seconds", 0)
        self.send_signal(signal.SIGKILL, "store:0", "store:1", "etcd")

        def is_stalled() -> bool:
            send_datagram(UNMAPPED_DATAGRAM)
            text = "".join(self.scrape_targets("gateway*"))
            return sum_samples(text, "gateway_stall_seconds") >= 1

        wait_until(is_stalled, "gateway_stall_seconds was at least 1")

    def test_restarted_gateway_replaces_the_target_file_of_its_predecessor(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        self.start_cluster(Chain(("nat",), 4, has_live_clock=True), [])
        self.start_gateway()
        first_gateway = self.gateway
        self.start_gateway()
        first_gateway.kill()
        first_gateway.wait()
        self.start_gateway()
        self.assertEqual(len(self.scrape_targets("gateway*")), 2)

    def test_failure_of_one_instance_counts_less_often_than_its_failovers(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        self.start_cluster(Chain(("nat",), 32, instance_count=2), [])
        self.send_signal(signal.SIGKILL, "nat:0")

        def is_counted() -> bool:
            text = "".join(self.scrape_targets("store*"))
            return 0 < sum_samples(text, "store_peer_failures_total") < sum(
                sum_samples(text, f"store_{kind}_failovers_total")
                for kind in ("instance", "leader"))

        wait_until(is_counted, "the store nodes counted the failure")

    def test_planned_stops_remove_target_files(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        self.start_cluster(Chain(("nat", "rate_limiter"), 1, has_live_clock=True), [])
        self.assertTrue(self.scrape_targets("rate_limiter*"))
        self.write_input(Chain(("nat",), 1, has_live_clock=True), [])
        self.run_command("reload", "--config", self.config_path)
        self.assertEqual(list(self.directory.glob("targets/rate_limiter*")), [])
        self.run_command("down")
        self.assertEqual(list(self.directory.glob("targets/nat*")), [])

    def test_alert_rules_fire(self) -> None:
        self.run_promtool("check", "rules", "--lint-fatal", "monitoring/alerts.yml")
        self.run_promtool("test", "rules", "tests/monitoring/alert_cases.yml")

    def test_every_dashboard_query_has_data_and_legend_labels_in_prometheus(self) -> None:
        self.environment["CHAINKEEPER_METRICS_DIR"] = str(self.directory / "targets")
        self.start_cluster(Chain(("nat",), 4, has_live_clock=True), [])
        # Each process must get the target file of its predecessor, or that target stays down.
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        send_datagram = self.start_gateway()
        api_url = self.start_prometheus()

        def run_query(expression: str) -> list[Json]:
            send_datagram(UNMAPPED_DATAGRAM)
            send_datagram(b"not VXLAN")
            query = urllib.parse.quote(expression.replace("$__rate_interval", "1m"))
            return list(json.loads(read_url(f"{api_url}/query?query={query}"))["data"]["result"])

        dashboard = json.loads((ROOT_DIRECTORY / "monitoring/dashboard.json").read_text())
        for target in (target for panel in dashboard["panels"] for target in panel["targets"]):
            wait_until(lambda: run_query(target["expr"]), f"{target['expr']} had data")
            legend_labels = set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
            for series in run_query(target["expr"]):
                self.assertLessEqual(legend_labels, set(series["metric"]), target["expr"])
        target_count = len(self.wait_for_metrics(bool, "every target answered"))
        wait_until(lambda: len(run_query("up == 1")) == target_count, "every target was up")
