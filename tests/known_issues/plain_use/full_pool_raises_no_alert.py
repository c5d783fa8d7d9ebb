"""A named pool of the NAT is exhausted. One of the shipped alerts must become pending.

--control exhausts a default pool of the same size.
"""

import json
import os
import socket
import struct
import subprocess
import time
import urllib.request

from .local_cluster import CHAIN, LocalCluster
from .servers import IS_CONTROL, ROOT_DIRECTORY, log, poll_until, report_result, wait_until

from ..sandbox import run_main

SMALL_POOL = 'public_prefixes = ["198.19.0.0/30"]\nport_block_size = 4096\n'  # 60 blocks.
SUBSCRIBER_COUNT = 200


def make_frame(index):
    """Returns VXLAN with VNI 1, Ethernet, IPv4 and UDP."""
    header = struct.pack(
        "!BBHHHBBH4s4s",
        0x45,
        0,
        28,
        0,
        0x4000,
        64,
        17,
        0,
        socket.inet_aton(f"100.64.0.{index + 1}"),
        socket.inet_aton("192.0.2.1"),
    )
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    return (
        bytes.fromhex("08000000 00000100 02434b000000 020000000001 0800")
        + header[:10]
        + checksum.to_bytes(2)
        + header[12:]
        + struct.pack("!4H", 5000, 4000, 8, 0)
    )


def query_prometheus(expression):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        reply = opener.open("http://127.0.0.1:9090/api/v1/query", f"query={expression}".encode())
    except OSError:
        return []
    return json.load(reply)["data"]["result"]


def run_case(directory):
    os.environ["CHAINKEEPER_METRICS_DIR"] = str(directory / "targets")
    cluster = LocalCluster(
        directory,
        CHAIN.replace('public_prefixes = ["198.18.0.0/24"]\n', SMALL_POOL)
        if IS_CONTROL
        else CHAIN
        + '[[function.pool]]\nname = "business"\nsubscriber_prefixes = ["100.64.0.0/24"]\n'
        + SMALL_POOL,
    )
    cluster.start_gateway()
    (directory / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [str(ROOT_DIRECTORY / "monitoring/alerts.yml")],
                "scrape_configs": [
                    {
                        "job_name": "chainkeeper",
                        "file_sd_configs": [{"files": [f"{directory}/targets/*.json"]}],
                    }
                ],
            }
        )
    )
    subprocess.Popen(
        [
            "prometheus",
            f"--config.file={directory}/prometheus.yml",
            f"--storage.tsdb.path={directory}/prometheus",
            "--web.listen-address=127.0.0.1:9090",
        ],
        stderr=subprocess.DEVNULL,
    )
    router = socket.socket(type=socket.SOCK_DGRAM)
    router.bind(("127.0.0.2", 4789))

    def send_packets_and_query(expression):
        for index in range(SUBSCRIBER_COUNT):
            router.sendto(make_frame(index), ("127.0.0.1", 4789))
        return query_prometheus(expression)

    wait_until(
        lambda: send_packets_and_query(
            'chainkeeper_function_dropped_packets_total{reason="pool_exhausted"}>0'
        ),
        "Prometheus had drops of the exhausted pool",
    )
    time.sleep(3)  # Until then, ChainkeeperControlPlaneDown can be pending.
    alerts = poll_until(lambda: send_packets_and_query("ALERTS"), 20, 1) or []
    log(
        "highest usage:",
        query_prometheus("max(chainkeeper_function_usage/chainkeeper_function_limit)")[0]["value"][
            1
        ],
        "health:",
        cluster.get_status()["health"],
    )
    return report_result(
        "an alert while the NAT refuses subscribers as pool_exhausted",
        sorted({alert["metric"]["alertname"] for alert in alerts}),
        bool(alerts),
    )


run_main(run_case)
