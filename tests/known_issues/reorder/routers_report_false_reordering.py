"""`bench-routers` reports reordered packets, and fails, although every flow has kept its order.

A mock gateway returns the packets in the order of their arrival, and drops half of the inbound
ones. With --control it drops none.
"""

import json
import os
import random
import re
import socket
import subprocess
import sys
import threading

from ..sandbox import SetupError, compare_results, run_main

PROGRAM = os.environ.get("CHAINKEEPER", "build/release/bin/chainkeeper")
IS_CONTROL = "--control" in sys.argv
GATEWAY_ADDRESS, ROUTER_ADDRESS = ("127.0.2.1", 4789), ("127.0.3.1", 4789)
VNI_OFFSET, INSIDE_VNI, OUTSIDE_VNI = 6, 1, 2
SO_RCVBUFFORCE = 33
WORKLOAD_FLAGS = ["--workload=mobile", "--flows=2000", "--seed=1"]
OPENING_PACKET_COUNT = 100_000  # The mock drops none of these.


def return_packets(gateway):
    generator, packet_count = random.Random(1), 0
    while frame := bytearray(gateway.recv(2048)):
        packet_count += 1
        is_inbound = frame[VNI_OFFSET] == OUTSIDE_VNI
        may_drop = is_inbound and packet_count > OPENING_PACKET_COUNT and not IS_CONTROL
        if not (may_drop and generator.getrandbits(1)):
            frame[VNI_OFFSET] = INSIDE_VNI if is_inbound else OUTSIDE_VNI
            gateway.sendto(frame, ROUTER_ADDRESS)


def check_order(directory):
    path = directory / "chain.toml"
    subprocess.run(
        [PROGRAM, "bench-routers", *WORKLOAD_FLAGS, f"--write-config={path}", "--partitions=4"],
        check=True,
    )
    # The mock translates no address.
    path.write_text(
        re.sub(r'(?s)\[\[function\]\]\ntype = "nat".*?(?=\[\[function\]\])', "", path.read_text())
    )
    gateway = socket.socket(type=socket.SOCK_DGRAM)
    gateway.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
    gateway.bind(GATEWAY_ADDRESS)
    threading.Thread(target=return_packets, args=[gateway], daemon=True).start()
    result = subprocess.run(
        [
            PROGRAM,
            "bench-routers",
            *WORKLOAD_FLAGS,
            "--mode=vxlan",
            f"--listen={ROUTER_ADDRESS[0]}",
            f"--config={path}",
            "--window=512",
            "--rate=40000",
            "--duration=30s",
            *(
                f"--{side}-{flag}"
                for side in ("inside", "outside")
                for flag in (f"peer={GATEWAY_ADDRESS[0]}", "peer-mac=02:00:00:00:00:01", "mtu=1500")
            ),
        ],
        text=True,
        capture_output=True,
        check=False,
    )
    if not result.stdout:
        raise SetupError(f"bench-routers exited with {result.returncode}: {result.stderr}")
    print(result.stdout)
    return compare_results("0 reordered", f"{json.loads(result.stdout)['reordered']} reordered")


run_main(check_order)
