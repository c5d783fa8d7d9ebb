"""A planned stop, checked against the independent models."""

from .chain import Chain
from .checks import find_violations
from .fixture import SEED, ClusterTest
from .record import parse_json_lines
from .traffic import generate_mixed_traffic


class PlannedStopTest(ClusterTest):
    def test_save_and_resume_under_load_and_then_down_and_up(self) -> None:
        self.start_cluster(Chain(), generate_mixed_traffic(SEED, 60_000))
        self.start_replay(5000)
        self.wait_for_egress()
        self.run_command("save")
        self.run_command("resume")
        self.wait_for_egress()
        record = self.finish_replay()

        self.run_command("down")
        self.run_command("up", "--config", self.config_path, "--capture-time")
        record.state = parse_json_lines(self.run_command("state", "--json"))
        self.assertEqual(find_violations(record), [])
