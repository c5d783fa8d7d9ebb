"""An export's receiver is down all the time. ChainkeeperExportLagging must stay pending.

Prometheus runs the shipped rules with the scrape interval of docs/monitoring.md. It evaluates them
each second, and three servers scrape at different offsets, so that three minutes suffice.
--control runs one collector instead of two.
"""

import json
import os
import subprocess
import time
import urllib.request

from .local_cluster import CHAIN, LocalCluster
from .servers import IS_CONTROL, PROGRAM, ROOT_DIRECTORY, START_TIME, SetupError, log, report_result

from ..sandbox import run_main

PORTS = (9091, 9092, 9093)
END_SECONDS = 170


def get_pending_start(port):
    """Returns None if the alert is neither pending nor firing."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    alerts = json.load(opener.open(f"http://127.0.0.1:{port}/api/v1/alerts"))["data"]["alerts"]
    return min(
        (
            alert["activeAt"]
            for alert in alerts
            if alert["labels"]["alertname"] == "ChainkeeperExportLagging"
        ),
        default=None,
    )


def run_case(directory):
    os.environ["CHAINKEEPER_METRICS_DIR"] = str(directory / "targets")
    cluster = LocalCluster(
        directory,
        CHAIN + '[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:6514"]\n',
    )
    if not IS_CONTROL:
        subprocess.Popen(
            [PROGRAM, "collector", "--events-dir", directory / "second"], stderr=subprocess.DEVNULL
        )
    cluster.start_listener()
    cluster.start_session(0)
    for port in PORTS:
        (directory / f"{port}.yml").write_text(
            json.dumps(
                {
                    "global": {
                        "scrape_interval": "15s",
                        "evaluation_interval": "1s",
                        "external_labels": {"replica": str(port)},
                    },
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
                f"--config.file={directory}/{port}.yml",
                f"--storage.tsdb.path={directory}/{port}",
                f"--web.listen-address=127.0.0.1:{port}",
            ],
            stderr=subprocess.DEVNULL,
        )
    time.sleep(55)
    first_starts: dict[int, str] = {}
    while time.monotonic() < START_TIME + END_SECONDS:
        for port in PORTS:
            start = get_pending_start(port)
            if port in first_starts and start != first_starts[port]:
                log("problems:", cluster.get_status()["problems"])
                return report_result(
                    "an alert that stays pending while the receiver is down",
                    f"a reset of the one from {first_starts[port]}",
                    False,
                )
            if start:
                first_starts[port] = start
        time.sleep(0.5)
    if len(first_starts) < len(PORTS):
        raise SetupError(f"the alert became pending on only {len(first_starts)} servers")
    return report_result("an alert that stays pending while the receiver is down", "that", True)


run_main(run_case)
