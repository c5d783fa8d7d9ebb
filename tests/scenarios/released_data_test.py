"""The data that released commits stored, in the directory CHAINKEEPER_RELEASED, opens whole."""

import ctypes
import json
import os
import shutil
import unittest
from collections import defaultdict
from pathlib import Path

from ..blackbox.fixture import ProductTest
from ..blackbox.packets import UDP, Frame, Packet, encode_packet, write_capture
from ..blackbox.record import Json

RELEASED_DIRECTORY = os.environ.get("CHAINKEEPER_RELEASED")
AFTER_SAVE_SECONDS = 1_767_225_600 + 20


def parse_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def read_compressed_text(path: Path) -> str:
    compressed, text = path.read_bytes(), ctypes.create_string_buffer(1 << 20)
    ctypes.CDLL("libzstd.so.1").ZSTD_decompress(
        text, ctypes.c_size_t(len(text)), compressed, ctypes.c_size_t(len(compressed)))
    return text.value.decode()


def group_values(rows: list[Json]) -> dict[str, list[Json]]:
    """A key has several values if each partition has a row for it."""
    values = defaultdict(list)
    for row in rows:
        values[json.dumps([row["function"], row["table"], row["key"]])].append(row["value"])
    return values


@unittest.skipUnless(RELEASED_DIRECTORY, "CHAINKEEPER_RELEASED is not set")
class ReleasedDataTest(ProductTest):
    def expect_rows(self, expected_rows: list[Json]) -> None:
        """A later version may add fields to a row."""
        actual = group_values(parse_lines(self.run_command("state", "--json")))
        expected = group_values(expected_rows)
        self.assertEqual(set(actual), set(expected))
        for key, values in expected.items():
            self.assertCountEqual(
                [{name: value[name] for name in values[0]} for value in actual[key]], values, key)

    def test_restores_the_state_and_events_of_8ec9552(self) -> None:
        shutil.unpack_archive(f"{RELEASED_DIRECTORY}/8ec9552.tar.gz", self.directory)
        rows = parse_lines((self.directory / "rows.jsonl").read_text())
        events = parse_lines((self.cluster_directory / "events/events-00000001.jsonl").read_text())
        self.check_restores(rows, events)

    def check_restores(self, rows: list[Json], events: list[Json]) -> None:
        self.assertTrue(rows and events)
        self.addCleanup(self.run_command, "down", "--discard-state")
        # The second round restores what this version has saved.
        for _ in range(2):
            self.run_command("up", "--config", self.directory / "chain.toml", "--capture-time")
            self.expect_rows(rows)
            archived = parse_lines(self.run_command("events", "--json"))
            self.assertEqual(archived[:len(events)], events)
            self.assertLessEqual({event["event_type"] for event in archived[len(events):]},
                                 {"cluster_start"})
            self.run_command("down")

        # Only the restores prove that no release follows a partition's last event.
        last_time = max(event["timestamp"] for event in events
                        if event["event_type"] != "cluster_start")
        for block in [event for event in events if event["event_type"] == "nat_block"][::10]:
            (lease,) = parse_lines(self.run_command(
                "events", "--json", "--public-ip", block["public_ip"], "--port",
                block["first_port"], "--at", last_time))
            self.assertEqual(lease["subscriber_ip"], block["subscriber_ip"])

    def test_restores_the_state_and_events_of_290a17b4(self) -> None:
        shutil.unpack_archive(f"{RELEASED_DIRECTORY}/290a17b4.tar.gz", self.directory)
        rows = parse_lines((self.directory / "rows.jsonl").read_text())
        directory = self.cluster_directory / "events"
        events = parse_lines(read_compressed_text(directory / "events-00000001.jsonl.zst")
                             + (directory / "events-00000002.jsonl").read_text())
        for event in events:
            del event["line_hash"]  # `events` checks it, and does not print it.
        self.check_restores(rows, events)

    def test_logs_the_restored_blocks_of_8ec9552(self) -> None:
        shutil.unpack_archive(f"{RELEASED_DIRECTORY}/8ec9552.tar.gz", self.directory)
        rows = parse_lines((self.directory / "rows.jsonl").read_text())
        expected = [(row["key"], row["value"]["subscriber_ip"]) for row in rows
                    if (row["function"], row["table"]) == ("nat", "blocks")]
        self.assertTrue(expected)
        self.addCleanup(self.run_command, "down", "--discard-state")
        self.run_command("up", "--config", self.directory / "chain.toml", "--capture-time")
        # Capture time advances only with a packet. This one is later than the save.
        time_ns = AFTER_SAVE_SECONDS * 10**9
        packet = Packet(UDP, ("100.64.0.1", 5000), ("192.0.2.1", 4000))
        write_capture(self.input_path, [Frame(time_ns, encode_packet(packet))])
        self.run_command("replay", "--input", self.input_path,
                         "--output-dir", self.directory / "output")
        self.run_command("down")
        events = parse_lines(self.run_command("events", "--json", "--type", "restored_nat_block"))
        self.assertCountEqual(
            [("{public_ip}:{first_port}-{last_port}".format(**event), event["subscriber_ip"])
             for event in events], expected)
