"""While the controller is down, the API reads subscribers by the chain of its last read, which can
precede a reload.

The reload adds a scan detector and a subscriber prefix. In the control the API serves one read
before the controller stops.
"""

import os
import signal
import time

from .harness import IS_CONTROL, ApiClient, Cluster, make_config, run_case

DETECTOR = '[[function]]\ntype = "scan_detector"\n'


def check_reads(directory):
    cluster = Cluster(directory)
    cluster.start_cluster(make_config())
    cluster.start_api()
    client = ApiClient(cluster.create_token("provisioning"))
    assert client.send_request("GET", "/subscribers/100.64.0.7")[0] == 200
    cluster.reload_config(
        make_config(subscriber_prefixes=["100.64.0.0/16", "100.65.0.0/16"], later_tables=DETECTOR)
    )
    time.sleep(3)
    if IS_CONTROL:
        client.send_request("GET", "/subscribers/100.64.0.7")
    os.kill(
        next(pid for name, pid in cluster.read_pids().items() if name.startswith("controller")),
        signal.SIGKILL,
    )
    time.sleep(2)
    wrong_answers = []
    for address in ("100.64.0.7", "100.65.0.7"):
        assert client.send_request("PUT", f"/blocks/{address}")[0] == 200
        status, body = client.send_request("GET", f"/subscribers/{address}")
        print(status, body)
        if status != 503 and "block" not in body.get("functions", {}).get("scan_detector", {}):
            wrong_answers.append(f"{status} without the block of {address}")
    print(client.send_request("GET", "/blocks"))
    return (
        "each answered block, or status 503",
        " and ".join(wrong_answers) or "each answered block, or status 503",
    )


run_case(check_reads)
