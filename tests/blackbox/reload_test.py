"""A reload under load and faults.

Each configuration has a marker rule that alerts on every UDP packet with its own signature ID, so
the alerts show which configuration processed a packet. The models' rules do not change.
"""

from collections import Counter
from signal import SIGCONT, SIGKILL, SIGSTOP
from subprocess import TimeoutExpired

from .chain import Chain
from .checks import find_violations
from .fixture import SEED, ClusterTest
from .models import FORWARD, UNSENT
from .packets import UDP, decode_packet
from .record import Json, Record
from .traffic import generate_mixed_traffic

OLD_MARKER_ID = 9101
NEW_MARKER_ID = 9102


def is_marker_alert(event: Json) -> bool:
    return event.get("alert", {}).get("signature_id") in (OLD_MARKER_ID, NEW_MARKER_ID)


class ReloadTest(ClusterTest):
    def write_marker_rule(self, signature_id: int) -> None:
        self.chain.write_config(self.directory)
        with (self.directory / "chain.rules").open("a") as file:
            file.write(f'alert udp any any -> any any (msg:"udp"; dsize:>0; sid:{signature_id};)\n')

    def find_reload_sequences(self, record: Record) -> list[int]:
        """Returns, for each partition, the only sequence number that no packet has."""
        reload_sequences = []
        for partition in range(self.chain.partition_count):
            sequences = {row.sequence for row in record.rows
                         if row.partition == partition and row.verdict != UNSENT}
            gaps = set(range(min(sequences), max(sequences))) - sequences
            self.assertEqual(len(gaps), 1, f"partition {partition} lacks the sequences {gaps}")
            reload_sequences.append(gaps.pop())
        return reload_sequences

    def check_reloaded_record(self, record: Record) -> None:
        reload_sequences = self.find_reload_sequences(record)

        def is_after_reload(partition: int, sequence: int) -> bool:
            return sequence > reload_sequences[partition]

        actual = Counter((event["partition"], event["sequence"], event["alert"]["signature_id"])
                         for event in filter(is_marker_alert, record.events))
        expected = Counter(
            (row.partition, row.sequence,
             NEW_MARKER_ID if is_after_reload(row.partition, row.sequence) else OLD_MARKER_ID)
            for row, frame in zip(record.rows, record.inputs)
            if row.verdict == FORWARD and decode_packet(frame.data).protocol == UDP)
        self.assertEqual((actual - expected, expected - actual), ({}, {}))
        self.assertEqual({marker_id for _, _, marker_id in actual}, {OLD_MARKER_ID, NEW_MARKER_ID})

        # Without the markers and the reload's stamps, this is the record of a run with no reload.
        record.events = [event for event in record.events if not is_marker_alert(event)]
        for event in record.events:
            event["sequence"] -= is_after_reload(event["partition"], event["sequence"])
        record.rows = [
            row._replace(sequence=row.sequence - is_after_reload(row.partition, row.sequence))
            for row in record.rows]
        self.assertEqual(find_violations(record), [])

    def test_reload_that_loses_most_rules_needs_force(self) -> None:
        self.start_cluster(Chain(), generate_mixed_traffic(SEED, 100))
        (self.directory / "chain.rules").write_text("")
        self.run_command("reload", "--config", self.config_path, expected_status=2)
        self.assertIn("now uses",
                      self.run_command("reload", "--config", self.config_path, "--force"))

    def test_reload_takes_effect_at_one_stamp_while_nodes_fail(self) -> None:
        self.start_cluster(Chain(instance_count=3), generate_mixed_traffic(SEED, 80_000))
        self.write_marker_rule(OLD_MARKER_ID)
        self.run_command("reload", "--config", self.config_path)
        self.write_marker_rule(NEW_MARKER_ID)
        self.start_replay(5000)
        self.wait_for_egress()

        # The paused instance keeps the reload pending for the controller's node timeout.
        self.pause_processes("ids:0")
        reload = self.start_command("reload", "reload", "--config", self.config_path)
        self.wait_for_status(
            lambda status: "pending_config_version" in status or reload.poll() is not None,
            "the reload had begun")
        self.send_signal(SIGKILL, "store:0")
        self.send_signal(SIGCONT, "ids:0")
        try:
            reload.wait(3)
        except TimeoutExpired:
            self.replay.send_signal(SIGSTOP)  # Some packets must follow even a slow reload.
        self.assertEqual(reload.wait(), 0, (self.directory / "reload.log").read_text())
        self.replay.send_signal(SIGCONT)
        self.send_signal(SIGKILL, "ids:1", "nat:1")

        self.assertEqual(self.replay.wait(), 0, (self.directory / "replay.log").read_text())
        self.check_reloaded_record(self.read_record())
