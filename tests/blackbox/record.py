"""What was sent, and the files in which `run` or `replay` reports what came back."""

import csv
import json
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

from .chain import ALL_FUNCTIONS
from .models import Verdict
from .packets import Endpoint, Frame, read_capture

Json = dict[str, Any]


class Row(NamedTuple):
    """One row of packets.csv. An empty number is -1."""

    input_index: int
    partition: int
    sequence: int
    verdict: Verdict
    egress_index: int
    latency_us: float


@dataclass
class Record:
    functions: tuple[str, ...]
    inputs: list[Frame]
    rows: list[Row]
    egress: list[Frame]
    events: list[Json]
    state: list[Json]
    has_live_clock: bool = False

    def get_table(self, function: str, *tables: str) -> dict[str, Json]:
        return {row["key"]: row["value"] for row in self.state
                if row["function"] == function and row["table"] in tables}

    def get_mappings(self) -> dict[str, Endpoint]:
        return {key: (value["public_ip"], value["public_port"])
                for key, value in self.get_table("nat", "mappings").items()}

    def get_buckets(self) -> dict[str, Json]:
        return self.get_table("rate_limiter", "subscribers", "aggregate_subscribers")

    def get_events(self, event_type: str) -> list[Json]:
        return [event for event in self.events if event["event_type"] == event_type]


def parse_json_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def read_rows(path: Path) -> list[Row]:
    get_verdict = cache(Verdict)
    with path.open(newline="") as file:
        return [Row(int(row["input_index"]), int(row["partition"] or -1),
                    int(row["sequence"] or -1),
                    get_verdict(row["verdict"], row["function"], row["reason"]),
                    int(row["egress_index"] or -1), float(row["latency_us"] or -1))
                for row in csv.DictReader(file)]


def read_record(input_path: Path, output_directory: Path,
                functions: tuple[str, ...] = ALL_FUNCTIONS, has_live_clock: bool = False) -> Record:
    return Record(functions, list(read_capture(input_path)),
                  read_rows(output_directory / "packets.csv"),
                  list(read_capture(output_directory / "egress.pcap")),
                  parse_json_lines((output_directory / "events.jsonl").read_text()),
                  parse_json_lines((output_directory / "state.jsonl").read_text()), has_live_clock)
