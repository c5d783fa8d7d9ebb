"""What one machine measures of itself."""

import os
import re
import socket
import string
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

Counts = dict[str, float]

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
ETH_P_ALL, SO_RCVBUFFORCE, SOL_PACKET, PACKET_STATISTICS = 3, 33, 263, 6  # Of Linux.
CAPTURE_BUFFER_BYTES = 256 << 20


def read_cpu_ticks() -> list[int]:
    with open("/proc/stat") as file:
        return [int(word) for word in file.readline().split()[1:9]]


def read_machine_counts() -> Counts:
    """CPU times are in seconds."""
    user, nice, system, idle, iowait, irq, softirq, steal = (
        ticks / TICKS_PER_SECOND for ticks in read_cpu_ticks())
    counts = {"cpu.user": user + nice, "cpu.kernel": system + irq + softirq, "cpu.steal": steal,
              "cpu.idle": idle, "cpu.disk": iowait}
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    values = {names[0] + name: int(value) for names, row in zip(lines[::2], lines[1::2])
              for name, value in zip(names[1:], row[1:])}
    counts.update({f"net.{name}": values[key] for name, key in [
        ("udp_in", "Udp:InDatagrams"), ("udp_out", "Udp:OutDatagrams"), ("tcp_in", "Tcp:InSegs"),
        ("tcp_out", "Tcp:OutSegs"), ("tcp_resent", "Tcp:RetransSegs")]})
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *row = line.replace(":", " ").split()
        device = device.rstrip(string.digits)
        counts.update({f"net.{device}_in": int(row[1]), f"net.{device}_out": int(row[9]),
                       f"net.{device}_kB_in": int(row[0]) / 1000,
                       f"net.{device}_kB_out": int(row[8]) / 1000})
    return counts


def list_processes(other_names: list[str]) -> dict[int, str]:
    """Names this process, its descendants, and the processes whose names start with `other_names`.

    A Chainkeeper process has the name of its subcommand.
    """
    parents, names = {}, {}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            head, _, tail = (path / "stat").read_text().rpartition(") ")
            name = head.partition("(")[2]
            if name in ("chainkeeper", "exe"):  # `host` starts its nodes from /proc/self/exe.
                name = (path / "cmdline").read_text().split("\0")[1]
        except (OSError, IndexError):
            continue  # It has ended.
        name = next(filter(name.startswith, other_names), name)
        parents[int(path.name)], names[int(path.name)] = int(tail.split()[1]), name

    def is_descendant(pid: int) -> bool:
        return pid == os.getpid() or (pid in parents and is_descendant(parents[pid]))

    return {pid: name for pid, name in names.items() if name in other_names or is_descendant(pid)}


def read_process_counts(processes: dict[int, str]) -> Counts:
    counts: Counts = {}
    for pid, name in processes.items():
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        except OSError:
            continue
        for kind, ticks in (("user", fields[11]), ("kernel", fields[12])):
            key = f"process.{name}.{kind}"
            counts[key] = counts.get(key, 0) + int(ticks) / TICKS_PER_SECOND
    return counts


def count_log_messages(text: str) -> Counter[str]:
    """Messages that differ only in their names and numbers count as one."""
    return Counter(re.sub(r"\S*\d\S*", "#", message)[:120]
                   for message in re.findall(r'"message":"(.*)"}$', text, re.MULTILINE))


def capture_packet_heads(address: str, seconds: float) -> Iterator[tuple[bytes, bool]]:
    """Yields the start of each packet on the device of `address`, and whether it was sent.

    The packets wait in the socket until the end, because a busy machine would read too slowly.
    """
    device = subprocess.check_output(["ip", "-brief", "address", "show", "to", address], text=True)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, CAPTURE_BUFFER_BYTES)
        capture.bind((re.split("[ @]", device)[0], ETH_P_ALL))
        time.sleep(seconds)
        statistics = capture.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)
        count, drop_count = struct.unpack("II", statistics)
        for _ in range(count - drop_count):
            packet, (_, _, packet_type, *_) = capture.recvfrom(64)
            yield packet, packet_type == socket.PACKET_OUTGOING


def count_packets_by_peer(address: str, roles: dict[str, str],
                          seconds: float) -> dict[str, list[int]]:
    """Returns packets and kB per second by direction, kind and role of the peer.

    `roles` has the role of each peer's IPv4 address. It needs root.
    """
    packet_counts: Counter[str] = Counter()
    byte_counts: Counter[str] = Counter()
    for packet, is_sent in capture_packet_heads(address, seconds):
        is_ipv4 = len(packet) >= 28 and packet[0] == 0x45
        role = is_ipv4 and roles.get(socket.inet_ntoa(packet[16:20] if is_sent else packet[12:16]))
        if not role:
            continue
        byte_count = int.from_bytes(packet[2:4], "big")
        kind = "udp" if byte_count >= 200 else "short_udp"
        if packet[9] == socket.IPPROTO_TCP:
            kind = "tcp" if byte_count > 20 + 4 * (packet[32] >> 4) else "empty_tcp"
        key = f"{'to' if is_sent else 'from'} {role} {kind}"
        packet_counts[key] += 1
        byte_counts[key] += byte_count
    return {key: [round(count / seconds), round(byte_counts[key] / seconds / 1000)]
            for key, count in packet_counts.items()}


def record_cpu_ticks(path: Path, interval_seconds: float) -> None:
    """Appends the time and the first line of /proc/stat until the process ends."""
    with path.open("a", buffering=1) as file:
        while True:
            print(f"{time.time():.3f}", *read_cpu_ticks(), file=file)
            time.sleep(interval_seconds)
