"""Between two ports above 1023, a server that sends a SYN before the client's hides a request from
the rules on buffers if the request's first segment ends inside its method.

The input is a normalized capture for `run`. The decoy expires behind the detector, and a small
window would cause the short segment. --control omits the decoy.
"""

import sys
from pathlib import Path

from ..sandbox import compare_results, run_main
from .capture_support import ACK, SYN, Capture, Connection, build_tcp, run_capture

SUBSCRIBER, SERVER = ("100.64.0.2", 40000), ("192.0.2.10", 8080)
FUNCTIONS = '[[function]]\ntype = "ids"\nrules = ["test.rules"]\nnormalize = true\n'
RULE = 'drop http any any -> any any (flow:to_server; http.uri; content:"/signature"; sid:1;)'


def main(_directory: Path) -> int:
    capture = Capture()
    connection = Connection(capture, SUBSCRIBER, SERVER)
    if "--control" not in sys.argv:
        capture.add_packet(build_tcp(SERVER, SUBSCRIBER, connection.sequences[1], 0, SYN, ttl=2))
    connection.open_connection()
    connection.send_segment(0, ACK, b"GE")
    index = connection.send_segment(0, ACK, b"T /signature HTTP/1.1\r\nHost: a.example\r\n\r\n")
    result = run_capture(capture, FUNCTIONS, RULE)
    return compare_results("drop", result.rows[index]["verdict"])


run_main(main)
