"""Runs the fault schedules of examples/faults/ under load, and checks each record."""

import tomllib

from ..blackbox.chain import Chain
from ..blackbox.fixture import ROOT_DIRECTORY, SEED, ProductTest
from ..blackbox.traffic import generate_mixed_traffic


class ScheduleTest(ProductTest):
    def check_schedule(self, name: str, *effects: str) -> None:
        """`effects` are the counters of the summary that show that the faults hit the traffic."""
        path = ROOT_DIRECTORY / f"examples/faults/{name}.toml"
        self.write_input(Chain(instance_count=3), generate_mixed_traffic(SEED, 80_000))
        summary = self.run_capture("--faults", path, "--rate", 20_000)
        self.check_record()
        self.assertEqual(summary["faults_injected"], len(tomllib.loads(path.read_text())["fault"]))
        for effect in effects:
            self.assertGreater(summary[effect], 0, effect)

    def test_instance_crashes(self) -> None:
        self.check_schedule("instance-crashes", "instance_failovers", "replayed_packets")

    def test_instance_pauses_and_cuts(self) -> None:
        self.check_schedule("instance-pauses-and-cuts", "instance_failovers", "replayed_packets")

    def test_store_kill(self) -> None:
        self.check_schedule("store-kill", "leader_failovers")

    def test_store_restart(self) -> None:
        self.check_schedule("store-restart", "leader_failovers")

    def test_store_pauses_and_cuts(self) -> None:
        self.check_schedule("store-pauses-and-cuts", "leader_failovers")

    def test_control_plane_faults(self) -> None:
        self.check_schedule("control-plane-faults", "instance_failovers", "instance_moves")

    def test_control_plane_dead(self) -> None:
        self.check_schedule("control-plane-dead", "instance_failovers", "leader_failovers")

    def test_host_faults(self) -> None:
        self.check_schedule("host-faults", "instance_failovers", "leader_failovers")

    def test_leader_and_instance(self) -> None:
        self.check_schedule("leader-and-instance", "leader_failovers", "replayed_packets")

    def test_fault_during_recovery(self) -> None:
        self.check_schedule("fault-during-recovery", "instance_failovers", "leader_failovers",
                            "replayed_packets")
