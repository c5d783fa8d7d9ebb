"""Writes seeded input for a cluster, or checks the record of its replay on a new cluster."""

import argparse
import sys
from pathlib import Path

from .chain import Chain
from .checks import CHECKS, find_violations
from .packets import write_capture
from .record import parse_json_lines, read_record
from .traffic import LIVE_FLOW_COUNT, generate_mixed_traffic


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.blackbox", description=__doc__)
    parser.add_argument("command", choices=("generate", "check"))
    parser.add_argument("directory", type=Path,
                        help="has chain.toml, input.pcap and, for `check`, output/")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--packets", type=int, default=200_000)
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--instances", type=int, default=2)
    parser.add_argument("--shards", type=int, default=1, help="for each function")
    parser.add_argument("--live-flows", type=int, default=LIVE_FLOW_COUNT,
                        help="interleaved flows; a reply waits for its request's outcome, so a "
                             "longer round trip needs more of them for the same packet rate")
    parser.add_argument("--events", type=Path,
                        help="for `check`: the output of `chainkeeper events`, which then replaces "
                             "the events that the replay read")
    parser.add_argument("--live-clock", action="store_true",
                        help="for both commands: the cluster does not use the capture's times")
    arguments = parser.parse_args()
    directory: Path = arguments.directory
    if arguments.command == "generate":
        directory.mkdir(parents=True, exist_ok=True)
        Chain(partition_count=arguments.partitions, instance_count=arguments.instances,
              shard_count=arguments.shards,
              has_live_clock=arguments.live_clock).write_config(directory)
        write_capture(directory / "input.pcap",
                      generate_mixed_traffic(arguments.seed, arguments.packets,
                                             uses_timers=not arguments.live_clock,
                                             live_flow_count=arguments.live_flows))
        return 0
    record = read_record(directory / "input.pcap", directory / "output",
                         has_live_clock=arguments.live_clock)
    if arguments.events:
        record.events = parse_json_lines(arguments.events.read_text())
    violations = find_violations(record)
    print("\n".join(violations) or f"{len(record.rows)} packets pass all {len(CHECKS)} checks")
    return 1 if violations else 0


sys.exit(main())
