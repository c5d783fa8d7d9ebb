"""Look-ups in the directories of several collectors, against a client's record."""

import shutil
import subprocess
import time
from signal import SIGCONT, SIGKILL

from ..blackbox.fixture import wait_until
from .port_record import UNKNOWN, PortRecordTest


class CollectorsTest(PortRecordTest):
    def start_with_collectors(self, *names: str) -> None:
        self.start_etcd(self.reserve_etcd_urls())
        self.initialize_cluster(self.config_path, 2)
        for name in names:
            self.start_collector(name)
            self.wait_for_log(name, "collecting 2 of 2")
        self.start_client()
        self.wait_for_translations()

    def start_collector(self, name: str, *flags: str) -> None:
        self.collector = self.start_command(name, "collector", "--events-dir",
                                            self.directory / name, *flags)
        self.pids[name] = self.collector.pid

    def wait_for_problem(self, text: str) -> None:
        self.wait_for_status(
            lambda status: status["health"] == "degraded" and text in str(status["problems"]),
            f'`status` said "{text}"')

    def wait_until_healthy(self) -> None:
        time.sleep(1)  # A new collector reports a gap only after its first commit.
        self.wait_for_status(lambda status: status["health"] == "healthy", "no problem was left")

    def list_block_events(self, *names: str) -> list[str]:
        return sorted(self.run_command(
            "events", "--type=nat_block",
            *(f"--events-dir={self.directory / name}" for name in names)).splitlines())

    def test_each_directory_answers_after_outages_without_the_control_plane(self) -> None:
        self.start_with_collectors("first", "second")
        self.wait_until_healthy()
        # To the cluster, a paused collector is one that is cut off, or whose disk hangs.
        self.pause_processes("first")
        self.wait_for_problem("first is down, slow or cannot write, so new records reach only one")
        self.pause_processes("etcd-0", "controller:0")
        self.wait_for_translations()
        self.send_signal(SIGCONT, "first")
        self.send_signal(SIGKILL, "second")
        self.wait_for_translations()
        self.send_signal(SIGCONT, "etcd-0", "controller:0")
        self.wait_for_problem("second is down")
        self.start_collector("second")
        self.wait_until_healthy()
        self.send_signal(SIGKILL, "store:0")
        self.wait_for_translations()

        self.stop_traffic()
        events = self.list_block_events("first", "second")
        self.assertEqual(len(events), len(set(events)))
        self.assertGreaterEqual(len(events), 2 * len(self.translations))
        for name in "first", "second":
            wait_until(lambda: self.list_block_events(name) == events, f"{name} had every event")
            self.check_lookups([self.directory / name])

    def test_empty_disk_answers_with_status_3_until_it_has_caught_up(self) -> None:
        self.start_with_collectors("first", "second")
        self.collector.kill()
        self.collector.wait()
        shutil.rmtree(self.directory / "second")
        self.wait_for_problem("second is down")
        self.wait_for_translations()
        self.pause_processes("first")
        self.start_collector("second")
        self.wait_for_translations(count=8)
        self.stop_traffic()
        self.check_partial_lookups(self.directory / "second")

        self.send_signal(SIGCONT, "first")
        wait_until((self.directory / "second/copies").exists, "a file was copied")
        self.wait_until_healthy()
        self.check_lookups([self.directory / "second"])

        self.send_signal(SIGKILL, "first", "second")
        self.wait_for_problem("no disk")
        self.start_collector("second", "--single")
        self.wait_until_healthy()

    def test_failing_disk_gives_an_alarm_and_loses_nothing(self) -> None:
        self.start_with_collectors("first", "second")
        # Each write of the checkpoint then fails as on a full disk.
        link = self.directory / "second/checkpoint.partial"
        wait_until(lambda: subprocess.run(["ln", "-s", "/dev/full", link], capture_output=True,
                                          check=False).returncode == 0, "the link was created")
        self.wait_for_log("second", "No space left on device")
        self.wait_for_problem("second is down, slow or cannot write")
        self.wait_for_translations()
        self.check_partial_lookups(self.directory / "second")
        link.unlink()
        self.start_collector("second")
        self.wait_until_healthy()
        self.stop_traffic()
        self.check_lookups([self.directory / "second"])

    def test_retention_removes_old_files_and_makes_no_answer_wrong(self) -> None:
        self.start_with_collectors("first")
        self.start_collector("second", "--retention=4s")
        directory = self.directory / "second"
        wait_until(lambda: list(directory.glob("events-00000003.jsonl.zst")), "a file was sealed")
        self.wait_for_log("second", "events-00000003.jsonl.zst, which is older than --retention")
        self.wait_for_translations()
        self.pause_processes("second")
        self.stop_traffic()
        self.check_partial_lookups(directory)
        first = self.translations[0]
        self.assertEqual(self.look_up_holder([directory], first.endpoint,
                                             first.receive_seconds + 0.1).holder, UNKNOWN)
        self.check_lookups([self.directory / "first"])
        self.run_command("collector", "--retention=0d", expected_status=2)
