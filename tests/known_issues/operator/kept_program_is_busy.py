"""The program that `host` keeps cannot be started as a stand-in while that host's nodes run.

A node inherits the descriptor through which `host` writes the copy, so execve fails with ETXTBSY.
Each round starts `host` with an empty --program-dir, and executes the kept program as an instance
does. --control runs `upgrade --prepare` first, so that `host` copies nothing.
"""
import errno
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .site_harness import IS_CONTROL, log, report_result, run_in_namespaces, wait_until

ROUND_COUNT = 8


def list_holders(site, path):
    """Returns the command of each node that has `path` open."""
    return [
        Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
        for pid in site.list_descendants(site.processes["host-a"].pid)
        if str(path) in [os.path.realpath(link) for link in Path(f"/proc/{pid}/fd").iterdir()]
    ]


def run_case(site):
    site.start_etcd(["ops"])
    directory = site.directory / "programs"
    busy_count = 0
    for _ in range(ROUND_COUNT):
        shutil.rmtree(directory, ignore_errors=True)
        if IS_CONTROL:
            site.run_command("upgrade", "--prepare", "--program-dir", directory).check_returncode()
        site.start_host("a", store_count=2, instance_count=2)
        path = wait_until(lambda: next(directory.glob("?" * 16), None), "the program was kept")
        time.sleep(2)
        try:
            subprocess.run([path, "--version"], capture_output=True, check=True)
        except OSError as error:
            if error.errno != errno.ETXTBSY:
                raise
            busy_count += 1
            log(f"{error.strerror}; the file is open in", list_holders(site, path))
        site.send_signal(signal.SIGKILL, "host-a")
    return report_result(
        f"a kept program that starts after each of {ROUND_COUNT} starts of `host`",
        f"ETXTBSY after {busy_count}",
        busy_count == 0,
    )


run_in_namespaces(run_case)
