"""What `status` says that the placement survives, compared with the failures themselves."""

from signal import SIGKILL

from ..blackbox.chain import Chain
from ..blackbox.fixture import Argument
from ..blackbox.packets import UDP, Packet
from .deployment import DeploymentTest

PACKET = Packet(UDP, ("100.64.0.1", 5000), ("192.0.2.1", 4000))


class SurvivalTest(DeploymentTest):
    def start_hosts(self, domains: str, *store_options: Argument) -> None:
        """Each host has a store node, and its own address. Only the first has an instance."""
        self.start_etcd(self.reserve_etcd_urls())
        self.start_node("controller:0")
        for index, domain in enumerate(domains):
            self.start_node(f"store:{index}", f"--failure-domain={domain}",
                            f"--listen=127.0.0.{index + 1}:0", *store_options)
        self.start_node("instance:0", f"--failure-domain={domains[0]}", "--listen=127.0.0.1:0")
        self.wait_for_status(lambda status: len(status["nodes"]) == 4, "all nodes registered")
        chain = Chain(("nat",), partition_count=2, instance_count=1, has_live_clock=True)
        self.run_command("init", "--config", chain.write_config(self.directory))

    def wait_for_survival(self, *expected: bool) -> str:
        """Returns the obstacles."""
        status = self.wait_for_status(
            lambda status: expected == tuple(
                status["survives"][key] for key in ("any_host", "any_domain", "power_cut")),
            f"the placement survived {expected}")
        return str(status["survives"]["obstacles"])

    def start_spare(self) -> None:
        self.start_node("instance:1", "--failure-domain=c", "--listen=127.0.0.3:0")

    def test_traffic_continues_after_a_failure_that_the_placement_survives(self) -> None:
        self.start_hosts("abc")
        self.assertIn("nat needs host 127.0.0.1", self.wait_for_survival(False, False, True))
        self.start_spare()
        self.wait_for_survival(True, True, True)
        self.assertIn("any host: yes; any domain: yes; a power cut: yes",
                      self.run_command("status"))
        self.start_gateway()
        endpoint = self.forward_packet(PACKET).source
        self.send_signal(SIGKILL, "store:0", "instance:0")
        self.assertEqual(self.forward_packet(PACKET).source, endpoint)
        self.assertIn("no collector runs", self.wait_for_survival(False, False, False))
        self.start_command("collector", "collector", "--events-dir", self.directory / "events")
        self.assertIn("partition 0 needs host", self.wait_for_survival(False, False, True))

    def test_shared_domain_and_missing_disks_are_named(self) -> None:
        self.start_hosts("aac", "--memory-only")
        self.start_spare()
        obstacles = self.wait_for_survival(True, False, False)
        self.assertIn("partition 0 needs domain a", obstacles)
        self.assertIn("0 working disks", obstacles)
        self.send_signal(SIGKILL, "store:0", "store:1")
        self.wait_for_status(lambda status: len(status["affected"]) == 2, "the partitions stopped")
