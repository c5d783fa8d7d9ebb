"""Functions that share their instances."""

from dataclasses import replace

from ..blackbox.chain import ONE_SEGMENT, Chain
from ..blackbox.fixture import SEED, ClusterTest, read_pids
from ..blackbox.traffic import generate_mixed_traffic

FAULTS = """fault = [
  {at = 0.1, action = "withhold_commits", target = "store", duration = "500ms"},
  {at = 0.2, action = "kill", target = "rate_limiter:0"},
  {at = 0.3, action = "scale", target = "scan_detector", instances = 4},
  {at = 0.5, action = "restart", target = "store:shared-leader", duration = "100ms"},
  {at = 0.6, action = "pause", target = "chain:1", duration = "300ms"},
  {at = 0.7, action = "move", target = "chain", fraction = 0.2},
]"""


class SegmentTest(ClusterTest):
    def check_faults(self, segments: dict[str, str]) -> None:
        path = self.directory / "faults.toml"
        path.write_text(FAULTS)
        self.write_input(Chain(instance_count=3, segments=segments),
                         generate_mixed_traffic(SEED, 80_000))
        summary = self.run_capture("--faults", path, "--rate", 20_000)
        self.check_record()
        self.assertEqual(summary["faults_injected"], 6)
        for effect in ("instance_failovers", "leader_failovers", "replayed_packets"):
            self.assertGreater(summary[effect], 0, effect)

    def test_one_segment_survives_faults(self) -> None:
        self.check_faults(ONE_SEGMENT)

    def test_inner_segment_without_payload_survives_faults(self) -> None:
        self.check_faults({"scan_detector": "chain", "rate_limiter": "chain"})

    def test_planned_stop_joins_the_functions_and_commands_keep_their_names(self) -> None:
        self.start_cluster(Chain(), generate_mixed_traffic(SEED, 5000))
        self.start_replay(20_000)
        self.finish_replay()
        rows = self.run_command("state", "--json")
        self.assertIn('"flows"', rows)
        replace(self.chain, segments=ONE_SEGMENT).write_config(self.directory)
        self.run_command("reload", "--config", self.config_path, expected_status=2)
        self.run_command("down")
        self.run_command("up", "--config", self.config_path, "--capture-time")

        self.run_command("scale", "ids", 3)
        self.run_command("drain", "nat:0")
        self.assertEqual(self.run_command("state", "--json"), rows)
        status = self.get_status()
        self.assertEqual([(function["name"], function["segment"], function["instances"])
                          for function in status["functions"]],
                         [(name, "chain", 2) for name in self.chain.functions])
        self.assertIn("chain:2", read_pids(self.cluster_directory))
