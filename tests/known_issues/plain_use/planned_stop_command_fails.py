"""Runs the etcdctl line of docs/saved-state.md on the site of docs/first-deployment.md.

--control also passes the certificates of /etc/chainkeeper to etcdctl.
"""

import re

from .servers import IS_CONTROL, ROOT_DIRECTORY, Site, report_result

from ..sandbox import run_main


def run_case(directory):
    site = Site(directory)
    site.follow_page(last_step=5)
    site.first.run("chainkeeper save --state-dir saved")
    for server in site.servers.values():
        server.run("systemctl stop 'chainkeeper-*'")
    page = (ROOT_DIRECTORY / "docs/saved-state.md").read_text()
    command = re.findall(r"^# stop every process.*\n((?s:.*?))^# start", page, re.MULTILINE)[0]
    if IS_CONTROL:
        command = (
            "export ETCDCTL_CACERT=$CHAINKEEPER_ETCD_CA_FILE ETCDCTL_CERT="
            "$CHAINKEEPER_ETCD_CERT_FILE ETCDCTL_KEY=$CHAINKEEPER_ETCD_KEY_FILE\n" + command
        )
    result = site.first.run(command, check=False)
    last_line = result.stderr.strip().rpartition("\n")[2]
    return report_result(
        "status 0", f"status {result.returncode} {last_line}", result.returncode == 0
    )


run_main(run_case)
