"""The size of a prefix's subscribers does not change unnoticed while the prefix is removed."""

from pathlib import Path

from ..blackbox.fixture import ClusterTest

CONFIG = """cluster.partitions = 2
network.subscriber_prefixes = ["100.64.0.0/10", %s]
network.range = [%s]
function = [{type = "rate_limiter", plan = [{name = "gold"}]}]
"""
PREFIX = '"2001:db8:100::/40"'
RANGE = f"{{prefixes = [{PREFIX}], subscriber_prefix_length = 56}}"
ADDRESS = "2001:db8:100:705::1"


class SubscriberSizeTest(ClusterTest):
    def write_chain(self, prefix: str = "", subscriber_range: str = "") -> Path:
        path = self.directory / "chain.toml"
        path.write_text(CONFIG % (prefix, subscriber_range))
        return path

    def test_removed_prefix_cannot_return_with_larger_subscribers(self) -> None:
        self.addCleanup(self.run_command, "down", "--discard-state", expected_status=None)
        self.run_command("up", "--config", self.write_chain(PREFIX))
        self.run_command("subscriber", "set-plan", ADDRESS, "gold")
        self.run_command("reload", "--config", self.write_chain())
        self.run_command("down")
        self.run_command("up", "--config", self.write_chain(PREFIX, RANGE), expected_status=2)
        self.run_command("up", "--config", self.write_chain())
        self.run_command("reload", "--config", self.write_chain(PREFIX, RANGE), expected_status=2)

        self.run_command("reload", "--config", self.write_chain(PREFIX))
        self.assertIn("gold", self.run_command("state", "--json", "--table=assigned_plans"))
        self.run_command("subscriber", "release", ADDRESS)
        self.run_command("reload", "--config", self.write_chain())
        self.run_command("reload", "--force", "--config", self.write_chain(PREFIX, RANGE))
        self.assertEqual(self.run_command("state", "--json", "--table=assigned_plans"), "")
