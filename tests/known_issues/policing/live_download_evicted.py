"""A client sends its request and its FIN. The limiter drops the end of the response, with the
server's FIN. The subscriber, which is at its port quota, then opens a connection, and the server
retransmits after 200 ms.

With --control the client has not sent its FIN yet.
"""


from .capture_support import ACK, FIN, PSH, SYN, Capture, Connection, build_tcp, run_capture
from .policing_support import ParsedPacket
from .testbed import IS_CONTROL, run_in_sandbox
from ..sandbox import SetupError, compare_results


FUNCTIONS = (
    '[[function]]\ntype = "nat"\npublic_prefixes = ["198.18.0.0/28"]\n'
    '[[function]]\ntype = "rate_limiter"\nrate = "1Mbit/s"\nburst = "125kB"\n'
)
SUBSCRIBER, PORT_QUOTA = "100.64.0.1", 4 * 512


def main():
    capture = Capture()
    for index in range(PORT_QUOTA - 1):
        Connection(capture, (SUBSCRIBER, 10000 + index), ("203.0.113.2", 443)).open_connection()
    capture.time += 2
    download = Connection(capture, (SUBSCRIBER, 5000), ("203.0.113.1", 80)).open_connection()
    download.send_segment(0, ACK | PSH | (0 if IS_CONTROL else FIN), b"request")
    segments = [download.build_segment(1, ACK, bytes(1400)) for _ in range(100)]
    segments.append(download.build_segment(1, ACK | FIN, bytes(1400)))
    indexes = [capture.add_packet(segment, 0.0001) for segment in segments]
    capture.add_packet(build_tcp((SUBSCRIBER, 5001), ("203.0.113.2", 443), 1000, 0, SYN), 0.05)
    retransmission_indexes = [capture.add_packet(segment, 0.2) for segment in segments[-5:]]
    result = run_capture(capture, FUNCTIONS)
    if {result.get_verdict(index) for index in indexes[-5:]} != {"over_subscriber_rate"}:
        raise SetupError("the limiter passed the end of the response")
    verdicts = sorted({result.get_verdict(index) for index in retransmission_indexes})
    print("verdicts of the retransmissions:", *verdicts)
    delivered_count = sum(
        result.get_verdict(index) == "forward"
        and ParsedPacket(result.get_egress_packet(index)).destination_end == (SUBSCRIBER, 5000)
        for index in retransmission_indexes
    )
    if not delivered_count and verdicts == ["forward"]:
        print(
            "they went to %s:%d"
            % ParsedPacket(result.get_egress_packet(retransmission_indexes[0])).destination_end
        )
    return compare_results(
        "5 retransmissions at the client's socket",
        f"{delivered_count} retransmissions at the client's socket",
    )


run_in_sandbox(main)
