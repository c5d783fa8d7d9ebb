"""In a passive flow, a later `pass` content that overtakes a `drop` signature lets it through.

The input is a capture for `run`. With --midstream the detector normalizes, but misses the
handshake. With --control the segments arrive in order.
"""

import sys

from ..policing.capture_support import ACK, Capture, Connection, run_capture
from ..policing.testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import compare_results

IS_MIDSTREAM = "--midstream" in sys.argv
SUBSCRIBER, SERVER = ("100.64.0.2", 40000), ("192.0.2.10", 80)
FUNCTIONS = '[[function]]\ntype = "ids"\nrules = ["test.rules"]\n'
RULES = """pass tcp any any -> any any (content:"exempt-marker"; sid:1;)
drop tcp any any -> any any (content:"signature"; sid:2;)"""


def main() -> int:
    capture = Capture()
    connection = Connection(capture, SUBSCRIBER, SERVER)
    if not IS_MIDSTREAM:
        connection.open_connection()
    connection.send_segment(0, ACK, b"request")
    connection.send_segment(1, ACK, b"response")
    signature_segment = connection.build_segment(0, ACK, b"signature".ljust(300, b"."))
    marker_segment = connection.build_segment(0, ACK, b"exempt-marker")
    if not IS_CONTROL:
        capture.add_packet(marker_segment)
    index = capture.add_packet(signature_segment)
    if IS_CONTROL:
        capture.add_packet(marker_segment)
    result = run_capture(capture, FUNCTIONS + "normalize = true\n" * IS_MIDSTREAM, RULES)
    return compare_results("drop", result.rows[index]["verdict"])


run_in_sandbox(main)
