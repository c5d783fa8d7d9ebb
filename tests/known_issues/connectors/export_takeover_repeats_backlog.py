"""After a takeover during a backlog, the new sender repeats the whole file, although the receiver
had confirmed it every second.

In the control the sender has reached the end of its file when it is killed.
"""

import time

from .harness import (
    IS_CONTROL,
    START,
    Deployment,
    SyslogReceiver,
    make_config,
    run_case,
    wait_until,
)

EXPORT = (
    '[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:6514"]\n'
    'events = ["accounting"]\n'
    'confirmation_interval = "1s"\nmax_rate = "600kbit/s"\n'
)
RECORD_COUNT = 1200  # About 32 s at max_rate.
MAX_REPEAT_COUNT = 300  # Eight intervals.


def check_repeats(directory):
    cluster = Deployment(directory)
    cluster.start_cluster(make_config(later_tables=EXPORT))
    cluster.start_listener()
    cluster.start_collector("sender")
    wait_until(
        lambda: "this collector exports" in cluster.read_log("sender"),
        "the first collector was the sender",
    )
    cluster.start_collector("standby")
    time.sleep(2)
    cluster.displace_retained_events()
    receiver = SyslogReceiver(6514)
    wait_until(
        lambda: len(receiver.messages) >= (RECORD_COUNT if IS_CONTROL else 1000),
        "the backlog was sent",
        70,
    )
    time.sleep(4 * IS_CONTROL)
    cluster.kill_processes("sender")
    cluster.report_session(START, "last", "100.64.0.7", user="alice")
    wait_until(lambda: len(set(receiver.messages)) == RECORD_COUNT + 1, "every record arrived", 70)
    repeat_count = len(receiver.messages) - RECORD_COUNT - 1
    expected = f"at most {MAX_REPEAT_COUNT} repeats"
    return expected, expected if repeat_count <= MAX_REPEAT_COUNT else f"{repeat_count} repeats"


run_case(check_repeats)
