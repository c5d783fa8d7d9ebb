"""Runs a matrix of partial network failures against real processes, and prints a table.

A case is named ROLE-ROLE-KIND. Exit status: 0 if every case passes, 1 if one fails, and 77
without the permission to create namespaces and nftables rules.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from ..blackbox.fixture import PROGRAM
from .cases import Case, list_cases
from .topology import EXIT_SKIPPED, SANDBOX_COMMAND, can_create_sandbox
from .trial import Result, Settings, Trial


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/fault-matrix", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("patterns", nargs="*", default=[".*"], metavar="PATTERN",
                        help="regular expressions for whole names of cases")
    parser.add_argument("--list", action="store_true", help="only print the names")
    parser.add_argument("--program", type=Path, default=PROGRAM, help="the binary under test")
    parser.add_argument("--duration", type=float, default=40, help="of each fault, in seconds")
    parser.add_argument("--jobs", type=int, default=8, help="cases that run at the same time")
    parser.add_argument("--rate", type=int, default=100, help="packets/s in each direction")
    parser.add_argument("--stores", type=int, default=3, help="the number of store nodes")
    parser.add_argument("--tolerance", type=float, default=0,
                        help="seconds added to each time limit, for a slow machine")
    parser.add_argument("--sandboxed", nargs=2, help=argparse.SUPPRESS)
    return parser.parse_args()


def run_in_sandbox(case: Case) -> Result:
    directory = tempfile.mkdtemp(prefix=f"chainkeeper-{case.name}-")
    process = subprocess.run(
        [*SANDBOX_COMMAND, sys.executable, "-m", "tests.network", *sys.argv[1:], "--sandboxed",
         case.name, directory], stdout=subprocess.PIPE, check=False)
    result = (Result(**json.loads(process.stdout)) if process.returncode == 0
              else Result(failures=["the trial did not finish"]))
    if result.failures:
        result.failures.append(f"logs in {directory}")
    else:
        shutil.rmtree(directory, ignore_errors=True)  # Running processes can create files.
    return result


def run_matrix(cases: list[Case], job_count: int) -> int:
    print("| Case | Longest delay (s) | Traffic back (s) | Controller back (s) "
          "| Collector back (s) | Dropped by the fault | Lost | Health | Result |\n"
          + "| --- " * 9 + "|", flush=True)
    passed_count = 0
    with ThreadPoolExecutor(job_count) as executor:
        for case, result in zip(cases, executor.map(run_in_sandbox, cases)):
            passed_count += not result.failures
            print(f"| {case.name} | {result.max_delay_seconds:.3f} "
                  f"| {result.traffic_recovery_seconds:.3f} "
                  f"| {result.controller_recovery_seconds:.1f} "
                  f"| {result.collector_recovery_seconds:.1f} | {result.dropped_count} "
                  f"| {result.lost_count} | {result.health} "
                  f"| {'; '.join(result.failures) or 'passed'} |", flush=True)
    print(f"\n{passed_count} of {len(cases)} cases passed.")
    return int(passed_count < len(cases))


def main() -> int:
    arguments = parse_arguments()
    cases = {case.name: case for case in list_cases()}
    for pattern in arguments.patterns:
        if not any(re.fullmatch(pattern, name) for name in cases):
            sys.exit(f'no case matches "{pattern}"; see --list')
    selected_cases = [case for name, case in cases.items()
                      if any(re.fullmatch(pattern, name) for pattern in arguments.patterns)]
    if arguments.list:
        print("\n".join(case.name for case in selected_cases))
    elif arguments.sandboxed:
        name, directory = arguments.sandboxed
        settings = Settings(arguments.program.resolve(), arguments.duration, arguments.rate,
                            arguments.stores, arguments.tolerance)
        print(json.dumps(asdict(Trial(cases[name], settings, Path(directory)).run_case())))
    elif can_create_sandbox():
        return run_matrix(selected_cases, arguments.jobs)
    else:
        print("SKIPPED: this needs root, and permission to create namespaces", file=sys.stderr)
        return EXIT_SKIPPED
    return 0


sys.exit(main())
