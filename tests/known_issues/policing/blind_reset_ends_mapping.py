"""An inbound RST with an arbitrary sequence number, which the subscriber ignores, makes the NAT
forget an idle connection after 240 s.

The input is a capture for `run`. The server sends data ten minutes after the RST. --control omits
the RST.
"""

from .capture_support import ACK, RST, Capture, Connection, build_tcp, run_capture
from .testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import compare_results

SUBSCRIBER, SERVER = ("100.64.0.2", 40000), ("192.0.2.10", 5223)
FUNCTIONS = (
    '[[function]]\ntype = "nat"\npublic_prefixes = ["198.18.0.0/30"]\n'
    '[[function]]\ntype = "scan_detector"\n'
    '[[function]]\ntype = "ids"\nrules = ["test.rules"]\nnormalize = true\n'
)
RULE = 'alert tcp any any -> any any (msg:"test"; content:"/etc/passwd"; sid:1;)'


def main():
    capture = Capture()
    connection = Connection(capture, SUBSCRIBER, SERVER).open_connection()
    connection.send_segment(0, ACK, b"request")
    connection.send_segment(1, ACK, b"response")
    connection.send_segment(0, ACK)
    if not IS_CONTROL:
        capture.add_packet(build_tcp(SERVER, SUBSCRIBER, connection.sequences[1] + 2**30, 0, RST))
    index = connection.send_segment(1, ACK, b"notification", delay=600)
    return compare_results("forward", run_capture(capture, FUNCTIONS, RULE).get_verdict(index))


run_in_sandbox(main)
