"""Steady UDP requests and replies through a Testbed's gateways, with the delay of each packet."""

import itertools
import threading
import time

from .clients import Prober
from ..sandbox import SetupError

SUBSCRIBER_COUNT = 250


class Load:
    def __init__(
        self,
        prober: Prober,
        packets_per_second: int,
        payload_bytes: int = 200,
        subscriber_count: int = SUBSCRIBER_COUNT,
    ):
        """Starts to send. Half of `packets_per_second` are replies."""
        self.prober = prober
        self.subscriber_count = subscriber_count
        self.payload = bytes(payload_bytes)
        self.interval_seconds = 2 / packets_per_second
        self.probes: list[dict] = []
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.send_requests, daemon=True)
        self.thread.start()

    def send_requests(self) -> None:
        due_time = time.monotonic()
        for index in itertools.cycle(range(1, self.subscriber_count + 1)):
            # A pause of this process causes no burst.
            due_time = max(due_time + self.interval_seconds, time.monotonic() - 0.01)
            if self.stop_event.wait(max(0, due_time - time.monotonic())):
                return
            self.probes.append(
                self.prober.send_probe(
                    "load",
                    True,
                    (f"100.64.0.{index}", 5000),
                    (f"11.0.0.{index}", 5004),
                    self.payload,
                    callback=self.send_reply,
                )
            )

    def send_reply(self, arrival: dict) -> None:
        self.probes.append(
            self.prober.send_probe(
                "load", False, arrival["destination"], arrival["source"], self.payload
            )
        )

    def count_missing_packets(self) -> int:
        return sum(not probe["arrivals"] for probe in list(self.probes))

    def stop_sending(self, quiet_seconds: float) -> None:
        """Returns once no packet has arrived for `quiet_seconds`."""
        self.stop_event.set()
        self.thread.join()
        earlier_counts = None
        while earlier_counts != (counts := (len(self.probes), self.count_missing_packets())):
            earlier_counts = counts
            time.sleep(quiet_seconds)

    def get_max_delay(self, start_time: float = 0) -> float:
        """Returns the longest delay in seconds of the packets sent after `start_time`."""
        delays = [
            probe["arrivals"][0]["time"] - probe["time"]
            for probe in self.probes
            if probe["arrivals"] and probe["time"] > start_time
        ]
        if not delays:
            raise SetupError("no packet of the load was forwarded")
        return max(delays)
