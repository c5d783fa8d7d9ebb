"""A `drop` signature passes if a `200` download is interrupted within it, and resumed by a `206`.

The input is a normalized capture for `run`. With --control the first response is a `206` too.
"""

from ..policing.capture_support import ACK, RST, Capture, Connection, run_capture
from ..policing.testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import compare_results

SUBSCRIBER_ADDRESS, SERVER = "100.64.0.2", ("192.0.2.10", 80)
FUNCTIONS = '[[function]]\ntype = "ids"\nrules = ["test.rules"]\nnormalize = true\n'
RULE = 'drop http any any -> any any (flow:to_client; file.data; content:"signature"; sid:1;)'
CONTENT = b"signature".center(1000, b".")
CUT_OFFSET = 500


def append_download(capture: Capture, port: int, begin: int, end: int, is_range: bool) -> int:
    """The response announces the rest of CONTENT, and stops at `end`. Returns its index."""
    request = b"GET /file HTTP/1.1\r\nHost: files.example\r\n"
    response = b"HTTP/1.1 200 OK\r\n"
    if is_range:
        request += b"Range: bytes=%d-\r\n" % begin
        response = b"HTTP/1.1 206 Partial Content\r\nContent-Range: bytes %d-%d/%d\r\n" % (
            begin, len(CONTENT) - 1, len(CONTENT))
    response += b'ETag: "v1"\r\nContent-Length: %d\r\n\r\n' % (len(CONTENT) - begin)
    connection = Connection(capture, (SUBSCRIBER_ADDRESS, port), SERVER).open_connection()
    connection.send_segment(0, ACK, request + b"\r\n")
    index = connection.send_segment(1, ACK, response + CONTENT[begin:end])
    connection.send_segment(0, ACK)
    connection.send_segment(0, RST | ACK)
    return index


def main() -> int:
    capture = Capture()
    append_download(capture, 40000, 0, CUT_OFFSET, is_range=IS_CONTROL)
    index = append_download(capture, 40001, CUT_OFFSET, len(CONTENT), is_range=True)
    return compare_results("drop", run_capture(capture, FUNCTIONS, RULE).rows[index]["verdict"])


run_in_sandbox(main)
