"""A spare that cannot take replicas does not block a repair."""

from pathlib import Path
from signal import SIGKILL

from ..blackbox.fixture import PROGRAM
from .deployment import DeploymentTest, is_redundant_without, list_groups

CONFIG = """cluster.partitions = 4
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "defective", instances = 2}]
"""


class RepairTest(DeploymentTest):
    program = Path(PROGRAM).with_name("chainkeeper_defective")

    def test_repair_skips_a_spare_whose_program_lacks_a_function(self) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        config_path = self.directory / "chain.toml"
        config_path.write_text(CONFIG)
        self.initialize_cluster(config_path, 2)
        # Its name makes it the first choice.
        self.start_process("store:3", PROGRAM, "store", "--name", "store:3", "--failure-domain", 3)
        self.start_store("store:4")
        self.wait_for_log("store:3", "cannot join cluster")

        self.send_signal(SIGKILL, "store:0")

        status = self.wait_for_status(lambda status: is_redundant_without(status, "store:0"),
                                      "every group had three replicas again")
        self.assertEqual({voter for group in list_groups(status) for voter in group["voters"]},
                         {"store:1", "store:2", "store:4"})
        self.assertRegex("\n".join(status["problems"]),
                         "store:3: cannot join the cluster: .*defective")
