"""A TCP receiver that closes connections after 10 s without data gets a quiet stream's records
again and again.

The export has the default confirmation_interval of 30 s. In the control the receiver's idle timeout
is 60 s.
"""

import time

from .harness import IS_CONTROL, START, Cluster, SyslogReceiver, make_config, run_case, wait_until

EXPORT = (
    '[[export]]\nformat = "syslog"\ndestinations = ["tcp://127.0.0.1:6514"]\n'
    'events = ["accounting"]\n'
)
MAX_REPEAT_AGE_SECONDS = 70  # Over twice the interval.


class IdleTimeoutReceiver(SyslogReceiver):
    def read_messages(self, connection):
        connection.settimeout(60 if IS_CONTROL else 10)
        super().read_messages(connection)


def check_repeats(directory):
    receiver = IdleTimeoutReceiver(6514)
    cluster = Cluster(directory)
    cluster.start_cluster(make_config(later_tables=EXPORT))
    cluster.start_listener()
    cluster.report_session(START, "a1", "100.64.0.7", user="alice")
    wait_until(lambda: receiver.messages, "the record arrived")
    time.sleep(MAX_REPEAT_AGE_SECONDS)
    earlier_count = len(receiver.messages)
    time.sleep(30)
    print(
        f"the one record arrived {len(receiver.messages)} times in {MAX_REPEAT_AGE_SECONDS + 30} s"
    )
    describe_count = f"{{}} repeats after {MAX_REPEAT_AGE_SECONDS} s".format
    return describe_count(0), describe_count(len(receiver.messages) - earlier_count)


run_case(check_repeats)
