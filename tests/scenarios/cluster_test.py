"""Faults whose steps wait for `status`, on a cluster from `up`."""

import json
import subprocess
import sysconfig
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from signal import SIGCONT, SIGKILL

from ..blackbox.chain import Chain
from ..blackbox.checks import Checker
from ..blackbox.fixture import SEED, ClusterTest, wait_until
from ..blackbox.models import FORWARD
from ..blackbox.packets import NANOSECONDS_PER_SECOND
from ..blackbox.record import Json
from ..blackbox.traffic import generate_mixed_traffic
from .deployment import is_redundant_without, list_groups

LIBRARY_DIRECTORY = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}"


class LiveClusterTest(ClusterTest):
    def test_every_store_node_in_turn(self) -> None:
        self.start_cluster(Chain(), generate_mixed_traffic(SEED, 100_000))
        self.start_replay(5000)
        for index in range(3):
            name = f"store:{index}"
            self.wait_for_egress()
            self.send_signal(SIGKILL, name)
            self.start_store(f"replacement:{index}")
            self.wait_for_status(lambda status: is_redundant_without(status, name),
                                 f"the replicas of {name} were replaced")
        self.wait_for_egress()
        self.finish_replay()

    def test_wall_clock_steps(self) -> None:
        offset_path = self.directory / "clock-offset"
        offset_path.write_text("+0d\n")
        original_environment = dict(self.environment)
        # The initializers of jemalloc and libfaketime call each other and deadlock, so a library
        # without malloc takes jemalloc's name.
        library_path = self.directory / "libjemalloc.so.2"
        subprocess.run(["clang-16", "-shared", "-xc", "-", "-o", library_path],
                       input=b"int mallctl() { return 0; }", check=True)
        self.environment.update(LD_PRELOAD=f"{LIBRARY_DIRECTORY}/faketime/libfaketimeMT.so.1",
                                LD_LIBRARY_PATH=str(self.directory), FAKETIME_NO_CACHE="1",
                                FAKETIME_TIMESTAMP_FILE=str(offset_path),
                                FAKETIME_DONT_FAKE_MONOTONIC="1")
        # AddressSanitizer's allocator would read the clock, and so start libfaketime within malloc.
        self.add_sanitizer_option("allocator_release_to_os_interval_ms=-1")
        start_seconds = time.time()
        self.start_cluster(Chain(has_live_clock=True),
                           generate_mixed_traffic(SEED, 50_000, uses_timers=False))
        self.environment = original_environment
        for name in filter(lambda name: ":" in name, self.pids):
            self.assertIn("libfaketime", Path(f"/proc/{self.pids[name]}/maps").read_text())
        log_path = self.cluster_directory / "logs/controller.log"
        self.start_replay(5000)
        # Each pause causes elections under the wrong clock, and a log line that shows that clock.
        for days, name in (40, "store:0"), (-40, "store:1"):
            self.wait_for_egress()
            offset_path.with_suffix(".new").write_text(f"{days:+}d\n")
            offset_path.with_suffix(".new").replace(offset_path)
            self.pause_processes(name)
            self.wait_for_status(
                lambda status: all(group["leader"] not in (None, name)
                                   for group in list_groups(status)), f"{name} led no group")
            month = f"{datetime.now(UTC) + timedelta(days):%Y-%m}"
            wait_until(lambda: f'"time":"{month}' in log_path.read_text(),
                       f"a log line had {month}")
            self.send_signal(SIGCONT, name)
        resume_seconds = time.time()

        # Every flow would have expired after 40 days, which the final state would show.
        record = self.finish_replay()
        times = [frame.time_ns / NANOSECONDS_PER_SECOND for frame in record.egress]
        self.assertGreater(min(times), start_seconds - 1)
        self.assertEqual({row.partition for row in record.rows if row.egress_index >= 0
                          and times[row.egress_index] > resume_seconds},
                         set(range(self.chain.partition_count)), "no traffic after the faults")
        self.assertLess(max(times), time.time() + 1)
        offsets = map(json.loads, self.run_command("events", "--type=clock_offset").splitlines())
        self.assertIn(40, {round(event["offset_seconds"] / 86_400) for event in offsets})

    def test_replay_reports_no_wait_from_before_its_start(self) -> None:
        self.start_cluster(Chain(has_live_clock=True),
                           generate_mixed_traffic(SEED, 100, uses_timers=False))
        start_time = datetime.now(UTC)
        self.start_replay(5000, "--no-record")
        self.assertEqual(self.replay.wait(), 0)
        self.wait_for_events()
        delays = map(json.loads, self.run_command("events", "--type=packets_delayed").splitlines())
        self.assertEqual([delay for delay in delays if datetime.fromisoformat(delay["since"])
                          < start_time - timedelta(seconds=10)], [])

    def test_lost_majority_restarts_only_by_recover(self) -> None:
        chain = Chain()
        self.start_cluster(chain, generate_mixed_traffic(SEED, 50_000))
        self.start_replay(5000, "--no-record")
        self.wait_for_egress()
        self.send_signal(SIGKILL, "store:0", "store:1")
        for index in range(2):
            self.start_store(f"replacement:{index}")

        def is_lost(status: Json) -> bool:
            return all(group["health"] == "lost" for group in list_groups(status))

        self.wait_for_status(is_lost, "every group was lost")
        egress_byte_count = self.get_egress_byte_count()
        plan = json.loads(self.run_command("recover", "--json", expected_status=1))
        self.assertTrue(plan["groups"] and all(group["loss"] for group in plan["groups"]))
        time.sleep(3)  # Spare nodes are available, so a wrong automatic repair would happen now.
        status = json.loads(self.run_command("status", "--json", expected_status=1))
        self.assertTrue(is_lost(status))
        self.assertEqual(len(status["affected"]), chain.partition_count)
        self.assertEqual(self.get_egress_byte_count(), egress_byte_count)

        self.assertIsNone(self.replay.poll(), "the replay ended before `recover`")
        self.run_command("recover", "--accept-data-loss")
        self.wait_for_status(lambda status: status["redundant"], "every group had three replicas")
        record = self.finish_replay_across_recovery()
        self.assertGreater(self.get_egress_byte_count(), egress_byte_count)
        self.assertEqual({row.partition for row in record.rows[-5000:] if row.verdict == FORWARD},
                         set(range(chain.partition_count)))
        # Packets in flight may be lost across `recover`, but none may leave twice.
        self.assertEqual(list(Checker(record).check_delivery()), [])
        self.assertEqual(len({frame.data for frame in record.egress}), len(record.egress))
