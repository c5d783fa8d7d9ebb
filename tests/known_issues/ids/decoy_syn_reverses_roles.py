"""Between two ports above 1023, a server that sends a SYN before the client's becomes the flow's
client, and escapes the rules on responses.

The input is a normalized capture for `run`. The decoy expires behind the detector, so the endpoints
see an ordinary handshake. --control omits the decoy.
"""

from ..policing.capture_support import ACK, SYN, Capture, Connection, build_tcp, run_capture
from ..policing.testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import compare_results

SUBSCRIBER, SERVER = ("100.64.0.2", 40000), ("192.0.2.10", 8080)
FUNCTIONS = '[[function]]\ntype = "ids"\nrules = ["test.rules"]\nnormalize = true\n'
RULE = 'drop tcp any any -> any any (flow:established,to_client; content:"signature"; sid:1;)'


def main() -> int:
    capture = Capture()
    connection = Connection(capture, SUBSCRIBER, SERVER)
    if not IS_CONTROL:
        capture.add_packet(build_tcp(SERVER, SUBSCRIBER, connection.sequences[1], 0, SYN, ttl=2))
    connection.open_connection()
    connection.send_segment(0, ACK, b"request")
    index = connection.send_segment(1, ACK, b"signature")
    result = run_capture(capture, FUNCTIONS, RULE)
    return compare_results("drop", result.rows[index]["verdict"])


run_in_sandbox(main)
