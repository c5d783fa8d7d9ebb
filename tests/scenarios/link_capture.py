"""Runs a command, and counts what passes the loopback interface of a private network namespace.

Usage: unshare --net python3 link_capture.py MARKER COMMAND...
The last line of the output is JSON: for TCP and UDP, the captured bytes and the markers in them.
"""

import json
import select
import socket
import subprocess
import sys

ETHERNET_TYPE_IPV4 = 0x0800
SO_RCVBUFFORCE = 33
PROTOCOL_NAMES = {socket.IPPROTO_TCP: "tcp", socket.IPPROTO_UDP: "udp"}


def main() -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    counts = {name: {"bytes": 0, "markers": 0} for name in PROTOCOL_NAMES.values()}
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
        capture.bind(("lo", ETHERNET_TYPE_IPV4))
        with subprocess.Popen(sys.argv[2:]) as process:
            while (is_readable := select.select([capture], [], [], 0.1)[0]) \
                    or process.poll() is None:
                packet = capture.recv(1 << 17) if is_readable else b""
                if packet and (name := PROTOCOL_NAMES.get(packet[9])):
                    counts[name]["bytes"] += len(packet)
                    counts[name]["markers"] += packet.count(sys.argv[1].encode())
    print(json.dumps(counts))
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
