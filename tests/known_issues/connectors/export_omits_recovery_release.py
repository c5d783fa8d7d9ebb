"""A lease that `recover --accept-data-loss` ends has no release in the syslog export.

With --restore, the restore of an earlier backup ends it.
With --control no store node fails, and `subscriber release` ends the lease.
"""

import json
import shutil
import socket
import sys
import threading
from contextlib import suppress
from pathlib import Path

from .harness import IS_CONTROL, Deployment, make_config, poll_until, run_case, wait_until

IS_RESTORE = "--restore" in sys.argv
SUBSCRIBER, LATER_SUBSCRIBER = "100.64.0.7", "100.64.0.8"
EXPORT = '[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:6514"]\n'
CONFIG = make_config('restore_quarantine = "0s"', later_tables=EXPORT)


def receive_events(listener: socket.socket, events: list[dict]) -> None:
    while True:
        with suppress(OSError), listener.accept()[0] as connection:
            with connection.makefile("rb") as stream:
                events.extend(json.loads(line[line.index(b"{"):]) for line in stream)


def recover_without_disks(cluster: Deployment) -> None:
    for index in range(3):
        cluster.processes[f"store:{index}"].kill()
    for index in range(3):
        cluster.processes[f"store:{index}"].wait()
        shutil.rmtree(cluster.directory / f"data-{index}")
        cluster.start_node(f"store:{index}")
    wait_until(lambda: cluster.get_status()["partitions"][0]["health"] == "lost", "it was lost")
    wait_until(
        lambda: cluster.run_command("recover", "--accept-data-loss", check=False).returncode == 0,
        "`recover` succeeded",
    )


def restore_backup(cluster: Deployment, backup_directory: Path) -> None:
    for process in cluster.gateway, *cluster.processes.values():
        process.terminate()
        process.wait()
    for name in "etcd", "data-0", "data-1", "data-2":
        shutil.rmtree(cluster.directory / name)
    cluster.start_etcd()
    cluster.start_cluster(CONFIG, "--state-dir", backup_directory, "--accept-outdated-state")
    cluster.start_collector("events")
    cluster.start_gateway()


def check_export(directory: Path) -> tuple[list[str], list[str]]:
    events: list[dict] = []
    listener = socket.create_server(("127.0.0.1", 6514))
    threading.Thread(target=receive_events, args=[listener, events], daemon=True).start()

    def list_actions(address: str) -> list[str]:
        return sorted({event["action"] for event in events
                       if event["event_type"] == "nat_block" and address in event.values()})

    cluster = Deployment(directory)
    cluster.start_cluster(CONFIG)
    cluster.start_collector("events")
    cluster.start_gateway()
    if IS_RESTORE:
        cluster.run_command("backup", "--state-dir", directory / "backup")
    cluster.translate_packet(SUBSCRIBER)
    wait_until(lambda: list_actions(SUBSCRIBER), "the allocation was exported")
    if IS_CONTROL:
        cluster.run_command("subscriber", "release", SUBSCRIBER)
    elif IS_RESTORE:
        restore_backup(cluster, directory / "backup")
    else:
        recover_without_disks(cluster)
    cluster.translate_packet(LATER_SUBSCRIBER)
    wait_until(lambda: list_actions(LATER_SUBSCRIBER), "a later allocation was exported")
    poll_until(lambda: len(list_actions(SUBSCRIBER)) > 1, 3)
    return ["allocate", "release"], list_actions(SUBSCRIBER)


run_case(check_export)
