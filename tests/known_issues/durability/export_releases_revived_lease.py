"""A `recover` from outdated directories revives a lease, which the export then releases again.

The control restarts the store nodes from their current directories.
"""

import json
import re
import shutil
import signal
import socket
import threading

from . import harness

EXPORT = '[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:6514"]\n'
STORES = ["store-0", "store-1", "store-2"]
SUBSCRIBER = "100.64.0.1"


def receive_records(server, stream):
    while True:
        with server.accept()[0] as connection:
            while data := connection.recv(65536):
                stream += data


def list_actions(stream, address):
    lines = dict.fromkeys(re.findall(r'\{"timestamp"[^{}]*"nat_block"[^{}]*\}', stream.decode()))
    return [record["action"] for record in map(json.loads, lines)
            if record["subscriber_ip"] == address]


def acquire_lease(cluster, address):
    if cluster.count_served_subscribers([address], 30) != 1:
        raise harness.SetupError(f"{address} got no lease")


def wait_for_release(stream, address):
    if not harness.poll_until(lambda: "release" in list_actions(stream, address), 60):
        raise harness.SetupError(f"the export has no release for {address}")


def check_releases(directory):
    stream = bytearray()
    threading.Thread(target=receive_records, daemon=True,
                     args=(socket.create_server(("127.0.0.1", 6514)), stream)).start()
    cluster = harness.Cluster(directory)
    cluster.create_cluster(harness.make_config(1, nat_settings='udp_timeout = "5s"') + EXPORT)
    acquire_lease(cluster, SUBSCRIBER)
    cluster.send_signal(signal.SIGSTOP, *STORES)
    for index, name in enumerate(STORES):
        shutil.copytree(cluster.get_disk_path(index), directory / f"{name}-copy")
    cluster.send_signal(signal.SIGCONT, *STORES)
    wait_for_release(stream, SUBSCRIBER)

    cluster.kill_processes(*STORES)
    for index, name in enumerate(STORES):
        if not harness.IS_CONTROL:
            shutil.rmtree(cluster.get_disk_path(index))
            shutil.copytree(directory / f"{name}-copy", cluster.get_disk_path(index))
        cluster.start_store(index)
    if not harness.IS_CONTROL and not harness.poll_until(
            lambda: cluster.try_command("recover", "--accept-data-loss").returncode == 0, 30):
        raise harness.SetupError("`recover` failed for 30 s")
    acquire_lease(cluster, "100.64.0.2")
    wait_for_release(stream, "100.64.0.2")
    actions = list_actions(stream, SUBSCRIBER)
    return actions.count("allocate"), actions.count("release")


harness.run_case(check_releases)
