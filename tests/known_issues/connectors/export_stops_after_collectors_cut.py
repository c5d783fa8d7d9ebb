"""Once the exporting collector has lost its links to the other collector and to the destination,
nobody exports.

Both collectors still reach the store nodes, and the other one reaches the destination. In the
control only the link to the destination fails.
"""

import subprocess
import time

from .harness import (
    IS_CONTROL,
    PROGRAM,
    START,
    Deployment,
    SyslogReceiver,
    make_config,
    poll_until,
    run_case,
    run_shell,
    wait_until,
)

EXPORT = (
    '[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:6514"]\n'
    'events = ["accounting"]\n'
    'confirmation_interval = "1s"\n'
)
SENDER_GROUP_ID = 4242  # It selects the sender's sockets in the firewall's rule.
TIMEOUT_SECONDS = 120  # The manual promises about 35 s.


def list_session_ids(receiver):
    return {event["session_id"] for event in receiver.list_events()}


def check_takeover(directory):
    receiver = SyslogReceiver(6514)
    cluster = Deployment(directory)
    cluster.start_cluster(make_config(later_tables=EXPORT))
    cluster.start_listener()
    with (directory / "sender.log").open("ab") as log:
        subprocess.Popen(
            [PROGRAM, "collector", "--events-dir", directory / "sender", "--listen=127.0.0.1:7101"],
            env=cluster.environment,
            stdout=log,
            stderr=log,
            group=SENDER_GROUP_ID,
        )
    cluster.report_session(START, "before", "100.64.0.1", user="alice")
    wait_until(lambda: "before" in list_session_ids(receiver), "the export ran")
    cluster.start_collector("standby", "--listen=127.0.0.1:7102")
    time.sleep(8)
    rules = [f"meta skgid {SENDER_GROUP_ID} tcp dport 6514 reject with tcp reset"]
    if not IS_CONTROL:
        rules += [
            f"meta l4proto {{ tcp, udp }} th {end} {{ 7101, 7102 }} drop"
            for end in ("sport", "dport")
        ]
    run_shell(
        "nft 'add table ip cut; add chain ip cut output { type filter hook output priority 0; }; "
        + "; ".join(f"add rule ip cut output {rule}" for rule in rules)
        + "'"
    )
    cut_time = time.monotonic()
    cluster.report_session(START, "after", "100.64.0.2", user="bob")
    has_arrived = poll_until(lambda: "after" in list_session_ids(receiver), TIMEOUT_SECONDS)
    print(
        f"{time.monotonic() - cut_time:.0f} s after the cut, "
        f"the problems are {cluster.get_status()['problems']}"
    )
    return "a takeover", "a takeover" if has_arrived else f"no record for {TIMEOUT_SECONDS} s"


run_case(check_takeover)
