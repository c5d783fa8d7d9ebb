"""A flow keeps its translation and every packet while functions are added, upgraded and removed."""

import re
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path

from ..blackbox.fixture import PROGRAM, Argument, read_pids, wait_until
from ..blackbox.packets import UDP, Packet, decode_packet
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER
from .deployment import DeploymentTest

OLD_PROGRAM, NEW_PROGRAM = (Path(PROGRAM).with_name(f"chainkeeper_marker_{n}") for n in (1, 2))
CONFIG = """cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "nat", public_prefixes = ["198.18.0.0/30"]}, %s]
"""
MARKER, LIMITER = '{type = "marker"}', '{type = "rate_limiter"}'
PACKET = Packet(UDP, ("100.64.0.1", 5000), ("192.0.2.1", 4000), payload=b"", identification=9)


class UpgradeTest(DeploymentTest):
    program = OLD_PROGRAM

    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(CONFIG % LIMITER)
        self.addCleanup(self.run_command, "down", "--discard-state", expected_status=None)
        self.run_command("up", "--config", self.config_path)
        self.start_gateway()
        self.packets: list[bytes] = []
        self.exchange_packet()

    def exchange_packet(self) -> None:
        self.send_packet(PACKET)
        self.packets.append(self.router.recv(65536)[len(INSIDE_HEADER):])

    def list_marks(self) -> list[int]:
        return [int.from_bytes(packet[4:6], "big") for packet in self.packets]

    def run_with_traffic(self, *arguments: Argument) -> None:
        with ThreadPoolExecutor() as executor:
            command = executor.submit(self.run_command, *arguments)
            while not command.done():
                self.exchange_packet()
            command.result()
        self.exchange_packet()

    def reload_chain(self, *functions: str) -> None:
        self.config_path.write_text(CONFIG % ", ".join(functions))
        self.run_with_traffic("reload", "--config", self.config_path)

    def read_values(self, *options: str) -> list[Json]:
        rows = parse_json_lines(self.run_command("state", *options, "--json"))
        return [row["value"] for row in rows]

    def check_flow(self, expected_marks: list[int]) -> None:
        marks = self.list_marks()
        self.assertEqual([mark for mark, _ in groupby(marks)], expected_marks)
        self.assertEqual(len({decode_packet(packet).source for packet in self.packets}), 1)
        subscriber, = self.read_values("--function=rate_limiter", "--table=subscribers")
        self.assertEqual(subscriber["passed_packets"], len(marks))

    def check_sums(self) -> None:
        expected_sum = sum(mark for mark in self.list_marks() if mark != PACKET.identification)
        self.assertEqual(self.read_values("--function=marker"), [expected_sum] * 2)

    def test_function_is_added_upgraded_and_removed(self) -> None:
        self.reload_chain(MARKER, LIMITER)
        self.assertRegex(self.run_command("status"), "nat x2 > marker x2 > rate_limiter x2")

        self.program = NEW_PROGRAM
        self.run_with_traffic("restart", "--upgrade")
        self.check_sums()
        status = self.get_status()
        builds = {node["build"] for node in status["nodes"]
                  if node["role"] != "gateway" and node["state"] != "dead"}
        self.assertEqual(builds, {status["controller"]["build"]})
        self.assertIn(builds.pop(), self.run_command("--version"))

        self.reload_chain(LIMITER)
        self.check_flow([9, 1, 2, 9])
        self.assertNotIn("marker", str(read_pids(self.cluster_directory)))
        self.wait_for_status(lambda status: status["health"] == "healthy", "it was healthy")
        wait_until(lambda: self.run_command("events", "--json").count("chain_changed") == 2,
                   "both changes of the chain were collected")
        self.assertEqual(self.run_command("events", "--json").count("build_changed"), 3)

    def test_planned_stop_keeps_the_state_of_an_added_function(self) -> None:
        self.reload_chain(MARKER, LIMITER)
        self.run_command("down")
        self.gateway.kill()
        self.gateway.wait()
        self.run_command("up", "--config", self.config_path)
        self.start_gateway()
        self.exchange_packet()
        self.check_flow([9, 1])
        self.check_sums()

    def test_processes_of_another_build_are_listed_and_prevent_the_finalization(self) -> None:
        def list_other_commands() -> list[str]:
            report, = parse_json_lines(self.run_command("upgrade", "--json"))
            return sorted(re.split(r"\W", name)[0] for name in report["other_builds"])

        collector = self.start_command("standby", "collector", "--events-dir",
                                       self.directory / "standby")
        self.wait_for_log("standby", "collecting")
        self.program = NEW_PROGRAM
        self.run_with_traffic("restart", "--upgrade")
        wait_until(lambda: list_other_commands() == ["collector", "gateway"], "both were listed")
        for process in (self.gateway, collector):
            self.run_command("upgrade", "--finalize", expected_status=2)
            process.terminate()
            process.wait()
        wait_until(lambda: not list_other_commands(), "no process was listed")
        self.run_command("upgrade", "--finalize")

    def test_table_that_an_upgrade_appended_is_checked_once_it_is_final(self) -> None:
        self.reload_chain(MARKER, LIMITER)
        for build in (3, 1, 3):
            self.program = OLD_PROGRAM.with_name(f"chainkeeper_marker_{build}")
            self.run_with_traffic("restart", "--upgrade")
        self.run_with_traffic("upgrade", "--finalize", "--force")  # The gateway is old.
        self.check_flow([9, 1, 3, 1, 3])
        self.check_sums()
        self.program = OLD_PROGRAM
        self.run_command("restart", "--upgrade", "--timeout=10s", expected_status=2)
        self.run_command("down")
        manifest = (self.cluster_directory / "state/manifest").read_bytes()
        for name in (b"partition_appended", b"shared_appended"):
            self.assertIn(name, manifest)
        self.run_command("up", "--config", self.config_path, expected_status=2)
