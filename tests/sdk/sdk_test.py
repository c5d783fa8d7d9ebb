"""Builds examples/sdk against an installed SDK, and runs both functions with faults."""

import json
import re
import shutil
from collections import Counter
from collections.abc import Iterator

from tests.blackbox.packets import (ACK, SYN, TCP, UDP, Frame, Packet, decode_packet, encode_packet,
                                    read_capture, reverse_packet, write_capture)
from tests.sdk.support import SOURCE_DIRECTORY, InstallationTest, get_build_directory

EXAMPLE_DIRECTORY = SOURCE_DIRECTORY / "examples/sdk"
VIRTUAL_ENDPOINT = ("100.64.9.100", 80)
SERVERS = ["100.64.9.1", "100.64.9.2", "100.64.9.3"]
CONNECTION_COUNT = 1500
FAULTS = """fault = [
  {at = 0.2, action = "kill", target = "firewall:0"},
  {at = 0.4, action = "kill", target = "load_balancer:0"},
  {at = 0.6, action = "kill", target = "store:0"},
  {at = 0.8, action = "scale", target = "load_balancer", instances = 3}]"""


def generate_packets() -> Iterator[Packet]:
    """Opens all flows and then uses them, so that their state has to survive the faults."""
    for is_opening in (True, False):
        for index in range(CONNECTION_COUNT):
            subscriber = (f"100.64.0.{1 + index % 200}", 10000 + index)
            client = ("192.0.2.9", 10000 + index)
            if is_opening:
                yield Packet(UDP, subscriber, ("192.0.2.1", 53))
                yield Packet(TCP, client, VIRTUAL_ENDPOINT, SYN)
            else:
                yield Packet(UDP, ("192.0.2.1", 53), subscriber)
                yield Packet(UDP, ("192.0.2.66", 53), subscriber)
                yield Packet(TCP, (SERVERS[index % len(SERVERS)], 80), client, SYN | ACK)


class SdkTest(InstallationTest):
    def test_examples_pass_a_verified_run_with_faults(self) -> None:
        self.run_command("cmake", "--install", get_build_directory(), "--prefix", "prefix")
        shutil.copytree(self.directory / "prefix/share/chainkeeper/examples/sdk",
                        self.directory / "source")
        self.run_command("cmake", "-S", "source", "-B", "build", "-G", "Ninja",
                         "-DCMAKE_CXX_COMPILER=clang++-16",
                         f"-DCMAKE_PREFIX_PATH={self.directory / 'prefix'}")
        self.run_command("cmake", "--build", "build")
        self.run_command("build/functions_test")

        write_capture(self.directory / "input.pcap",
                      (Frame(1_700_000_000 * 10**9 + index * 10**6, encode_packet(packet))
                       for index, packet in enumerate(generate_packets())))
        (self.directory / "faults.toml").write_text(FAULTS)
        summary = json.loads(self.run_command(
            "build/my-chainkeeper", "run", "--config=source/chain.toml", "--input=input.pcap",
            "--faults=faults.toml", "--output-dir=out", "--rate=2500", "--max-skew=1s", "--json"))
        self.assertTrue(summary["verified"])

        egress = [decode_packet(frame.data)
                  for frame in read_capture(self.directory / "out/egress.pcap")]
        self.assertEqual(Counter(packet.destination[0] for packet in egress if packet.flags == SYN),
                         {server: CONNECTION_COUNT // len(SERVERS) for server in SERVERS})
        self.assertEqual(
            Counter(packet.source for packet in egress
                    if packet.flags == SYN | ACK or packet.source[1] == 53),
            {VIRTUAL_ENDPOINT: CONNECTION_COUNT, ("192.0.2.1", 53): CONNECTION_COUNT})
        self.check_command_reaches_the_firewall()

    def check_command_reaches_the_firewall(self) -> None:
        def run_program(*arguments: str) -> str:
            return self.run_command("build/my-chainkeeper", *arguments, "--cluster-dir=cluster")

        def count_drops(packets: list[Packet]) -> object:
            write_capture(self.directory / "input.pcap",
                          (Frame(10**18, encode_packet(packet)) for packet in packets))
            return json.loads(run_program("replay", "--input=input.pcap", "--output-dir=replay",
                                          "--no-record", "--json"))["packets"]["dropped"]

        run_program("up", "--config=source/chain.toml", "--capture-time")
        self.addCleanup(run_program, "down", "--discard-state")
        requests = [Packet(UDP, (f"100.64.0.{host}", 4000), ("192.0.2.1", 53)) for host in (7, 8)]
        self.assertEqual(count_drops(requests), 0)
        result = json.loads(run_program("command", "firewall", "100.64.0.7",
                                        '{"close": "100.64.0.7"}', "--json"))
        self.assertEqual([event["event_type"] for event in result["events"]], ["firewall_close"])
        self.assertEqual([count_drops([reverse_packet(request)]) for request in requests], [1, 0])

    def test_manual_quotes_only_the_examples(self) -> None:
        def remove_spaces(code: str) -> str:
            return re.sub(r"\s", "", code)

        examples = remove_spaces("".join(path.read_text() for path in EXAMPLE_DIRECTORY.iterdir()))
        manual = (SOURCE_DIRECTORY / "docs/writing-a-function.md").read_text()
        snippets = re.findall(r"```(?:cpp|cmake)\n(.*?)```", manual, re.DOTALL)
        self.assertTrue(snippets)
        for snippet in snippets:
            self.assertTrue(remove_spaces(snippet) in examples, f"not in examples/sdk:\n{snippet}")
        self.assertLess(len((EXAMPLE_DIRECTORY / "firewall.cc").read_text().splitlines()), 80)
