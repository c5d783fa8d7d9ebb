"""An API process that is cut off from the cluster applies its change when the cut ends.

The client gets status 503 for a block, repeats it at another API process as docs/api.md instructs,
and later unblocks the address there. The end of the cut blocks the address again.
The control sends no request to the first process.
"""

import time

from . import harness

ADDRESS = "100.64.0.7"
GROUP_ID = 4321  # Identifies the first API process's sockets.
CUT_RULES = f"""
table ip cut {{
  chain output {{
    type filter hook output priority 0;
    tcp sport 8443 accept
    tcp dport 2379 accept
    meta skgid {GROUP_ID} drop
  }}
}}"""


def is_blocked(client):
    status, body = client.send_request("GET", f"/subscribers/{ADDRESS}")
    if status != 200:
        raise harness.SetupError(f"GET has the status {status}: {body}")
    return body["functions"]["scan_detector"]["blocked"]


def change_block(client, method, expected_status):
    status, body = client.send_request(method, f"/blocks/{ADDRESS}")
    if status != expected_status:
        raise harness.SetupError(f"{method} has the status {status}: {body}")


def check_block(directory):
    cluster = harness.Deployment(directory)
    cluster.start_cluster(
        harness.make_config(later_tables=('[[function]]\ntype = "scan_detector"\n'))
    )
    cluster.start_collector("events")
    harness.wait_until((directory / "events").exists, "the collector created its directory")
    cluster.start_api(8444, "--events-dir", directory / "events")
    cluster.start_process(
        "first-api",
        "api",
        "--listen=127.0.0.1:8443",
        "--cert-file",
        directory / "api.pem",
        "--tls-key-file",
        directory / "api.key",
        "--events-dir",
        directory / "events",
        prefix=["setpriv", f"--regid={GROUP_ID}", "--clear-groups"],
    )
    harness.wait_until(lambda: "listening on" in cluster.read_log("first-api"), "the API started")
    token = cluster.create_token("provisioning")
    first_client, second_client = harness.ApiClient(token, 8443), harness.ApiClient(token, 8444)
    (directory / "cut.nft").write_text(CUT_RULES)
    harness.run_shell(f"nft --file {directory / 'cut.nft'}")
    if not harness.IS_CONTROL:
        change_block(first_client, "PUT", 503)
    change_block(second_client, "PUT", 200)
    time.sleep(25)  # The cut outlasts --edge-timeout.
    change_block(second_client, "DELETE", 200)
    if is_blocked(second_client):
        raise harness.SetupError("the address is blocked after DELETE")
    harness.run_shell("nft delete table ip cut")
    return "blocked=False", f"blocked={harness.poll_until(lambda: is_blocked(second_client), 12)}"


harness.run_case(check_block)
