"""The power fails during `down`, after its pause and before its manifest. Then `up` and `down` run.

docs/saved-state.md: an interrupted save leaves the cluster paused until the next `down`, `save` or
`resume`. With --control only the first `down` is killed.
"""

import json
import os
import signal
import time
from contextlib import suppress

from .harness import IS_CONTROL, PROGRAM, START, Cluster, make_config, run_case


def kill_local_cluster(pids):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass


def check_down(directory):
    cluster = Cluster(directory)
    del cluster.environment["CHAINKEEPER_ETCD"]
    up_arguments = "up", "--json", "--config", cluster.write_config(make_config())
    supervisor_pid = json.loads(cluster.run_command(*up_arguments))["pid"]
    pids = {
        process["name"]: process["pid"]
        for process in json.loads((directory / "cluster" / "processes.json").read_text())
    }
    os.kill(pids["collector"], signal.SIGSTOP)  # The save waits for it.
    cluster.send_accounting(START, "100.64.0.1", "alice")
    cluster.start_process("down", PROGRAM, "down")
    cluster.wait_for_status(
        lambda status: "paused" in str(status["problems"]), "the cluster was paused"
    )
    time.sleep(0.5)
    cluster.kill_all_processes()
    if IS_CONTROL:
        os.kill(pids["collector"], signal.SIGCONT)
    else:
        kill_local_cluster([supervisor_pid, *pids.values()])
        print("up prints:", cluster.run_command(*up_arguments).strip())
    cluster.print_status()

    result = cluster.try_command("down", "--timeout=30s")
    print("down prints:", (result.stdout + result.stderr).strip())
    return "exit status 0 of down", f"exit status {result.returncode} of down"


run_case(check_down)
