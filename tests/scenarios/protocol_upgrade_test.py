"""A local cluster on its way to the protocol and state version of tests/next_release."""

import os
import signal
from contextlib import suppress
from pathlib import Path
from select import select

from ..blackbox.fixture import PROGRAM, read_pids
from ..blackbox.packets import UDP, Packet
from ..blackbox.record import Json, parse_json_lines
from .deployment import DeploymentTest

OLD_PROGRAM = Path(PROGRAM).with_name("chainkeeper_tally")
NEW_PROGRAM = Path(PROGRAM).with_name("chainkeeper_tally_next")
OLD_VERSIONS, NEW_VERSIONS = (8, "tally 0"), (9, "tally 1")
# In one segment, the instances outlast the removal of a function.
CONFIG = """cluster = {partitions = 1, store_nodes = 4}
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "nat", public_prefixes = ["198.18.0.0/30"], segment = "chain"}, %s]
"""
TALLY = '{type = "tally", segment = "chain"}'
PACKET = Packet(UDP, ("100.64.0.1", 5000), ("192.0.2.1", 4000), payload=b"")


class ProtocolUpgradeTest(DeploymentTest):
    def start_old_cluster(self, function: str) -> None:
        self.program = OLD_PROGRAM
        self.addCleanup(self.run_command, "down", "--discard-state", expected_status=None)
        result, = parse_json_lines(
            self.run_command("up", "--json", "--config", self.write_chain(function)))
        self.supervisor_pid = result["pid"]

    def write_chain(self, function: str) -> Path:
        path = self.directory / "chain.toml"
        path.write_text(CONFIG % function)
        return path

    def switch_program(self, program: Path) -> None:
        self.program = program
        self.run_command("restart", "--upgrade")

    def get_versions(self) -> tuple[int, str]:
        report, = parse_json_lines(self.run_command("upgrade", "--json"))
        return report["protocol_version"], report["state_versions"][-1]

    def count_one_packet(self) -> Json:
        """Returns the value of each table of the tally after one more packet."""
        self.start_gateway()
        self.forward_packet(PACKET)
        self.gateway.terminate()
        self.gateway.wait()
        (self.directory / "gateway.log").unlink()
        self.run_command("gateway", "forget", "gateway@127.0.0.1")
        rows = parse_json_lines(self.run_command("state", "--function=tally", "--json"))
        return {row["table"]: row["value"] for row in rows}

    def test_old_supervisor_restarts_scales_and_saves_a_finalized_cluster(self) -> None:
        self.start_old_cluster(TALLY)
        self.assertEqual(self.count_one_packet(), {"counts": 1, "sum": 2})
        self.switch_program(NEW_PROGRAM)
        self.run_command("upgrade", "--finalize")
        self.assertEqual(self.get_versions(), NEW_VERSIONS)
        self.run_command("restart")
        for count in (3, 2):
            self.run_command("scale", "chain", count)
        self.run_command("down")
        self.run_command("up", "--config", self.write_chain(TALLY))
        self.assertEqual(self.get_versions(), NEW_VERSIONS)
        self.assertEqual(self.count_one_packet(), {"wide_counts": 2, "sum": 2, "next_sum": 2})

    def test_function_that_returns_after_an_upgrade_uses_its_new_table_indexes(self) -> None:
        self.start_old_cluster(TALLY)
        self.switch_program(NEW_PROGRAM)
        self.run_command("upgrade", "--finalize")
        for function in ("", TALLY):
            self.run_command("reload", "--config", self.write_chain(function))
        self.assertEqual(self.count_one_packet(), {"wide_counts": 1, "next_sum": 2})
        self.assertIn('"changed":false',
                      self.run_command("reload", "--json", "--config", self.write_chain(TALLY)))

    def test_new_program_adds_a_function_to_old_nodes(self) -> None:
        self.start_old_cluster("")
        self.program = NEW_PROGRAM
        self.run_command("reload", "--config", self.write_chain(TALLY))
        self.assertEqual(self.count_one_packet(), {"counts": 1, "sum": 2})

    def test_function_that_is_added_before_the_finalization_rolls_back(self) -> None:
        self.start_old_cluster("")
        self.switch_program(NEW_PROGRAM)
        self.run_command("reload", "--config", self.write_chain(TALLY))
        self.assertEqual(self.get_versions(), OLD_VERSIONS)
        self.switch_program(OLD_PROGRAM)
        self.assertEqual(self.count_one_packet(), {"counts": 1, "sum": 2})
        self.switch_program(NEW_PROGRAM)
        self.run_command("upgrade", "--finalize")
        self.assertEqual(self.count_one_packet(), {"wide_counts": 2, "sum": 2, "next_sum": 2})

    def test_planned_stop_before_the_finalization_rolls_back(self) -> None:
        self.start_old_cluster(TALLY)
        self.switch_program(NEW_PROGRAM)
        self.run_command("down")
        self.run_command("up", "--config", self.write_chain(TALLY))
        self.assertEqual(self.get_versions(), OLD_VERSIONS)
        self.assertEqual(self.count_one_packet(), {"counts": 1, "sum": 2})
        self.switch_program(OLD_PROGRAM)
        self.program = NEW_PROGRAM
        self.run_command("down")
        self.program = OLD_PROGRAM
        self.run_command("up", "--config", self.write_chain(TALLY))
        self.assertEqual(self.count_one_packet(), {"counts": 2, "sum": 4})

    def test_program_with_a_new_shard_table_restarts_from_the_disks(self) -> None:
        self.start_old_cluster(TALLY)
        self.wait_for_status(lambda status: status["survives"]["power_cut"],
                             "the disks had every group")
        pids = [self.supervisor_pid, *read_pids(self.cluster_directory).values()]
        for descriptor in [os.pidfd_open(pid) for pid in pids]:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            select([descriptor], [], [])
            os.close(descriptor)
        self.program = NEW_PROGRAM
        self.run_command("up", "--config", self.write_chain(TALLY))
        self.assertEqual(self.get_versions(), OLD_VERSIONS)
        self.assertEqual(self.count_one_packet(), {"counts": 1, "sum": 2})
