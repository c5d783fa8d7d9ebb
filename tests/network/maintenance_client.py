"""Sends packets and RADIUS requests, and compares its own record with what the cluster kept."""

import socket
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count

from ..blackbox.chain import DEFAULT_PLAN_RANGE, format_address
from ..blackbox.fixture import wait_until
from ..blackbox.packets import Endpoint
from ..scenarios.access_network import START, encode_attributes
from .hosts import GATEWAY_HOST, SERVERS, Hosts
from .traffic import Traffic

PACKET_PAIRS_PER_SECOND = 300
RADIUS_INTERVAL_SECONDS = 0.05
RADIUS_TIMEOUT_SECONDS = 0.3


class MaintenanceClient:
    def __init__(self, hosts: Hosts) -> None:
        self.hosts = hosts
        self.traffic = Traffic(PACKET_PAIRS_PER_SECOND)
        self.reports_sessions = True
        self.identities: dict[str, str] = {}  # Of the answered requests, by address.

    @contextmanager
    def run_traffic(self) -> Iterator[None]:
        with ThreadPoolExecutor() as executor:
            packets = executor.submit(self.traffic.exchange_packets)
            sessions = executor.submit(self.report_sessions)
            try:
                self.wait_for_progress()
                yield
                self.wait_for_progress()
                self.reports_sessions = False
                sessions.result()
                self.finish_packets()
            finally:
                self.reports_sessions = False
                self.traffic.stop_request.set()
            packets.result()

    def finish_packets(self) -> None:
        self.traffic.sends_requests = False
        time.sleep(0.05)
        wait_until(lambda: self.traffic.received_count == len(self.traffic.transits),
                   "every packet had left")

    def switch_gateway(self, gateway: Endpoint) -> None:
        """Two gateways share no order, so the packets of the first one leave before the switch."""
        self.finish_packets()
        self.traffic.gateway = gateway
        self.traffic.sends_requests = True

    def wait_for_progress(self) -> None:
        packet_count, session_count = len(self.traffic.transits), len(self.identities)
        wait_until(lambda: self.traffic.received_count > packet_count + 20
                   and len(self.identities) > session_count + 2, "packets and requests passed")

    def report_sessions(self) -> None:
        """Repeats a request, to the listeners in turn, as a packet gateway does."""
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(RADIUS_TIMEOUT_SECONDS)
            while self.reports_sessions:
                index = len(self.identities)
                address, identity = format_address(DEFAULT_PLAN_RANGE, index), f"user-{index}"
                request = encode_attributes(
                    [(40, START.to_bytes(4)), (44, b"%x" % index), (1, identity.encode()),
                     (8, socket.inet_aton(address)), (55, int(time.time()).to_bytes(4)),
                     (33, index.to_bytes(4))], index)
                for attempt in count(index):
                    listeners = self.hosts.radius_listeners
                    client.sendto(request, listeners[attempt % len(listeners)])
                    if self.receive_response(client, index):
                        break
                    if self.traffic.stop_request.is_set():
                        return
                self.identities[address] = identity
                time.sleep(RADIUS_INTERVAL_SECONDS)

    def receive_response(self, client: socket.socket, index: int) -> bool:
        try:
            while int.from_bytes(client.recv(2048)[22:]) != index:
                pass
        except TimeoutError:
            return False
        return True

    def count_packets(self) -> Counter[str]:
        """By subscriber, in both directions."""
        return Counter(transit.subscriber[0] for transit in self.traffic.transits)

    def check_record(self) -> None:
        hosts, traffic = self.hosts, self.traffic
        assert not traffic.errors, traffic.errors[:10]
        passed_counts: Counter[str] = Counter()
        for row in hosts.read_json(GATEWAY_HOST, "state", "--function=rate_limiter",
                                   "--table=aggregate_subscribers"):
            passed_counts[row["key"].split()[0]] += row["value"]["passed_packets"]
        assert +passed_counts == self.count_packets(), "the limiter has other packet counts"
        assert self.identities == {
            row["key"]: row["value"]["identity"]["user_name"]
            for row in hosts.read_json(GATEWAY_HOST, "state", "--table=sessions")
        }, "the NAT has other sessions"
        for host in SERVERS[2:]:
            wait_until(lambda: self.has_archived_record(host), f"{host} had archived every record")
        delay = max(transit.receive_time - transit.send_time for transit in traffic.transits
                    if transit.receive_time)
        print(f"{len(traffic.transits)} packets and {len(self.identities)} sessions; none is lost, "
              f"and the longest delay was {delay * 1000:.0f} ms")

    def has_archived_record(self, host: str) -> bool:
        events = self.hosts.read_json(host, "events",
                                      f"--events-dir={self.hosts.get_path(host, 'events')}")
        leases = {(event["subscriber_ip"], event["public_ip"]) for event in events
                  if event["event_type"] == "nat_block"}
        return (leases == {(subscriber[0], public[0])
                           for subscriber, public in self.traffic.translations.items()}
                and {event["subscriber_ip"] for event in events
                     if event["event_type"] == "accounting"} == set(self.identities))
