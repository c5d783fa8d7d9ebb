"""Changes the key or the version of a cluster on five hosts, under traffic and RADIUS.

Exit status: 0, 1 for a violation, or 77 without the permission to create namespaces.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from ..blackbox.chain import ALL_FUNCTIONS, ONE_SEGMENT, Chain
from ..blackbox.fixture import PROGRAM
from .hosts import Hosts
from .key_rotation import cut_off_old_key, rotate_key, rotate_key_with_crashes
from .maintenance_client import MaintenanceClient
from .topology import EXIT_SKIPPED, SANDBOX_COMMAND, can_create_sandbox
from .upgrade import OLD_PROGRAM, check_tally, upgrade_and_roll_back, upgrade_with_host_deaths

UPGRADE_CASES = (upgrade_and_roll_back, upgrade_with_host_deaths)
CASES = {case.__name__: case
         for case in (rotate_key, rotate_key_with_crashes, cut_off_old_key, *UPGRADE_CASES)}
TALLY_CHAIN = Chain((*ALL_FUNCTIONS, "tally"), settings={"tally": ""},
                    segments={**ONE_SEGMENT, "tally": "chain"})


def run_case(name: str) -> None:
    directory = Path(tempfile.mkdtemp(prefix="chainkeeper-maintenance-"))
    print(f"After a failure, the logs are in {directory}", flush=True)
    is_upgrade = CASES[name] in UPGRADE_CASES
    hosts = (Hosts(OLD_PROGRAM, directory, TALLY_CHAIN) if is_upgrade
             else Hosts(Path(PROGRAM), directory, Chain(segments=ONE_SEGMENT)))
    hosts.start_cluster()
    client = MaintenanceClient(hosts)
    with client.run_traffic():
        CASES[name](hosts, client)
    hosts.wait_until_healthy(waits_for_collectors=True)
    client.check_record()
    if is_upgrade:
        check_tally(hosts, client)
    shutil.rmtree(directory, ignore_errors=True)  # Running processes can create files.


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    name = parser.parse_args().case
    if os.getpid() == 1:
        run_case(name)
        return 0
    if not can_create_sandbox():
        return EXIT_SKIPPED
    return subprocess.call([*SANDBOX_COMMAND, sys.executable, "-m", "tests.network.maintenance",
                            name])


if __name__ == "__main__":
    sys.exit(main())
