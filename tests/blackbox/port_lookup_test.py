"""`events --public-ip` after a restore."""

import shutil
from datetime import datetime, timezone
from signal import SIGKILL

from .fixture import ClusterTest, read_pids, wait_until
from .packets import SYN, TCP, UDP, Packet, decode_packet, read_capture, write_capture
from .record import Json, parse_json_lines
from .traffic import make_frames

FIRST_SUBSCRIBER = "100.64.0.1"
SECOND_SUBSCRIBER = "100.64.0.2"
PUBLIC_ADDRESS = "198.18.0.1"
SERVER = ("198.19.0.1", 443)

# The pool has one block.
CONFIG = f"""cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
public_prefixes = ["{PUBLIC_ADDRESS}/32"]
port_block_size = 64512
block_reuse_delay = "0s"
tcp_transitory_timeout = "3600s"
"""


def format_current_time() -> str:
    return datetime.now(timezone.utc).isoformat()


class PortLookupTest(ClusterTest):
    def write_config(self, udp_timeout: str) -> None:
        self.config_path = self.directory / "chain.toml"
        self.config_path.write_text(f'{CONFIG}udp_timeout = "{udp_timeout}"\n')

    def send_packet(self, packet: Packet) -> Packet:
        """Returns the translated packet."""
        write_capture(self.input_path, make_frames([packet], 1))
        self.run_command("replay", "--input", self.input_path, "--output-dir",
                         self.output_directory)
        (frame,) = read_capture(self.output_directory / "egress.pcap")
        return decode_packet(frame.data)

    def wait_for_block_event(self, event_count: int) -> Json:
        def read_events() -> list[Json]:
            return parse_json_lines(self.run_command("events", "--type", "nat_block"))

        wait_until(lambda: len(read_events()) == event_count, f"{event_count} events were on disk")
        return read_events()[-1]

    def find_subscribers(self, port: int, time: str, expected_status: int = 0) -> list[str]:
        output = self.run_command("events", "--public-ip", PUBLIC_ADDRESS, "--port", port, "--at",
                                  time, "--json", expected_status=expected_status)
        return [lease["subscriber_ip"] for lease in parse_json_lines(output)]

    def test_outdated_state_returns_a_reassigned_block(self) -> None:
        first_packet = Packet(UDP, (FIRST_SUBSCRIBER, 5000), SERVER)
        self.write_config(udp_timeout="3600s")
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        public_endpoint = self.send_packet(first_packet).source
        self.run_command("save", "--state-dir", self.directory / "backup")
        self.run_command("resume")

        self.write_config(udp_timeout="1s")
        self.run_command("reload", "--config", self.config_path)
        self.send_packet(first_packet)
        self.assertEqual(self.wait_for_block_event(2)["action"], "release")
        self.send_packet(Packet(TCP, (SECOND_SUBSCRIBER, 5000), SERVER, SYN))
        reassignment_time = self.wait_for_block_event(3)["timestamp"]
        self.run_command("down", "--discard-state")

        shutil.copytree(self.directory / "backup", self.cluster_directory / "state",
                        dirs_exist_ok=True)
        self.write_config(udp_timeout="3600s")
        self.run_command("up", "--config", self.config_path, "--accept-outdated-state")
        self.assertEqual(self.send_packet(first_packet).source, public_endpoint)
        wait_until(lambda: "restored_from" in self.run_command("events"), "the collector started")
        port = public_endpoint[1]
        self.assertEqual(self.find_subscribers(port, reassignment_time), [SECOND_SUBSCRIBER])
        self.assertEqual(self.find_subscribers(port, format_current_time()), [FIRST_SUBSCRIBER])

        sealed_path = self.cluster_directory / "events/events-00000001.jsonl.zst"
        wait_until(lambda: not sealed_path.with_suffix("").exists(), "the first file was sealed")
        sealed_path.unlink()
        self.assertEqual(self.find_subscribers(port, format_current_time(), expected_status=3), [])

    def test_run_after_a_backup_of_the_cluster_directory_is_unknown(self) -> None:
        self.write_config(udp_timeout="3600s")
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        port = self.send_packet(Packet(UDP, (FIRST_SUBSCRIBER, 5000), SERVER)).source[1]
        self.run_command("down")
        stop_time = format_current_time()
        backup_path = shutil.copytree(self.cluster_directory, self.directory / "backup")
        self.run_command("up", "--config", self.config_path)
        lost_time = format_current_time()
        self.run_command("down")
        self.assertEqual(self.find_subscribers(port, stop_time, expected_status=3), [])

        shutil.rmtree(self.cluster_directory)
        backup_path.rename(self.cluster_directory)
        self.run_command("up", "--config", self.config_path)
        self.assertEqual(self.find_subscribers(port, format_current_time()), [FIRST_SUBSCRIBER])
        self.assertEqual(self.find_subscribers(port, lost_time, expected_status=3), [])

    def test_run_from_another_save_of_the_same_pause_is_unknown(self) -> None:
        self.write_config(udp_timeout="3600s")
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        port = self.send_packet(Packet(UDP, (FIRST_SUBSCRIBER, 5000), SERVER)).source[1]
        backup_path = self.directory / "backup"
        self.run_command("save", "--state-dir", backup_path / "state")
        self.run_command("down")
        shutil.copytree(self.cluster_directory / "events", backup_path / "events")
        self.run_command("up", "--config", self.config_path)
        lost_time = format_current_time()
        self.run_command("down")

        shutil.rmtree(self.cluster_directory)
        backup_path.rename(self.cluster_directory)
        self.run_command("up", "--config", self.config_path)
        self.assertEqual(self.find_subscribers(port, format_current_time()), [FIRST_SUBSCRIBER])
        self.assertEqual(self.find_subscribers(port, lost_time, expected_status=3), [])

    def test_lease_of_a_recovered_partition_continues_across_down_and_up(self) -> None:
        self.write_config(udp_timeout="3600s")
        self.run_command("up", "--config", self.config_path)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.pids = read_pids(self.cluster_directory)
        self.send_signal(SIGKILL, "store:0", "store:1")
        for index in range(2):
            self.start_store(f"new:{index}")
        self.wait_for_status(lambda status: all(group["health"] == "lost" for group in
                                                status["partitions"] + status["shards"]),
                             "every group was lost")
        self.run_command("recover", "--accept-data-loss")
        _, port = self.send_packet(Packet(UDP, (FIRST_SUBSCRIBER, 5000), SERVER)).source
        self.run_command("down")
        self.run_command("up", "--config", self.config_path)
        wait_until(lambda: "restored_from" in self.run_command("events"), "the collector started")
        self.assertEqual(self.find_subscribers(port, format_current_time()), [FIRST_SUBSCRIBER])
