"""Captures all traffic of a cluster in its own network namespace, and searches it for payload."""

import json
import subprocess
import sys
from pathlib import Path

from ..blackbox.chain import Chain
from ..blackbox.fixture import ProductTest
from ..blackbox.packets import UDP, Frame, Packet, encode_packet
from ..blackbox.record import Json

MARKER = "confidential payload"
PACKET_COUNT = 500
PAYLOAD = MARKER.encode().ljust(1200)


class LinkEncryptionTest(ProductTest):
    def capture_run(self) -> Json:
        if subprocess.run(["unshare", "--net", "true"], check=False).returncode != 0:
            self.skipTest("needs permission to create a network namespace")
        packets = (Packet(UDP, (f"100.64.0.{1 + index % 200}", 2000 + index), ("192.0.2.1", 4000),
                          payload=PAYLOAD) for index in range(PACKET_COUNT))
        self.write_input(Chain(("nat", "ids"), partition_count=2, instance_count=1),
                         (Frame(10**18 + 10**6 * index, encode_packet(packet))
                          for index, packet in enumerate(packets)))
        process = subprocess.run(
            ["unshare", "--net", sys.executable, Path(__file__).with_name("link_capture.py"),
             MARKER, self.program, "run", "--config", self.config_path, "--input",
             self.input_path, "--output-dir", self.output_directory],
            env=self.environment, text=True, capture_output=True, check=False)
        self.assertEqual(process.returncode, 0, process.stderr)
        egress = (self.output_directory / "egress.pcap").read_bytes()
        self.assertEqual(egress.count(MARKER.encode()), PACKET_COUNT)
        counts: Json = json.loads(process.stdout.splitlines()[-1])
        for protocol in ("tcp", "udp"):
            self.assertGreater(counts[protocol]["bytes"], PACKET_COUNT * len(PAYLOAD))
        return counts

    def test_no_payload_is_visible_on_links_between_hosts(self) -> None:
        self.environment["CHAINKEEPER_AUTHENTICATE_PACKETS"] = "1"
        counts = self.capture_run()
        self.assertEqual((counts["udp"]["markers"], counts["tcp"]["markers"]), (0, 0))

    def test_within_a_host_payload_is_visible_only_on_connections(self) -> None:
        counts = self.capture_run()
        self.assertEqual(counts["udp"]["markers"], 0)
        self.assertGreaterEqual(counts["tcp"]["markers"], PACKET_COUNT)
