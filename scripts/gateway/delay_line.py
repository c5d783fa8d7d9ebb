"""Returns each packet that is routed to a TUN device after a fixed delay.

Usage: delay_line.py DEVICE DELAY_MS
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def delay_packets(device: str, delay_seconds: float) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", device.encode(), IFF_TUN | IFF_NO_PI))
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([descriptor], [], [], timeout)[0]:
            queue.append((time.monotonic() + delay_seconds, os.read(descriptor, 65536)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


if __name__ == "__main__":
    delay_packets(sys.argv[1], float(sys.argv[2]) / 1000)
