"""Public prefixes come and go under traffic, and a delegated IPv6 prefix is one subscriber."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from typing import NamedTuple

from ..blackbox.chain import Chain
from ..blackbox.fixture import wait_until
from ..blackbox.packets import ACK, TCP, UDP, Endpoint, Packet, decode_packet, encode_packet
from ..blackbox.record import Json, parse_json_lines
from ..blackbox.router import INSIDE_HEADER, OUTSIDE_HEADER
from .access_network import SECRET
from .deployment import DeploymentTest

SERVER = ("192.0.2.1", 4000)
OLD_PREFIX, KEPT_PREFIX, NEW_PREFIX = '"198.18.0.0/30"', '"198.18.1.0/30"', '"198.18.2.0/30"'
CHAIN = Chain(("nat",), partition_count=3, instance_count=1, has_live_clock=True)


class Connection(NamedTuple):
    inside: Endpoint
    public: Endpoint
    start: datetime  # After its first packet has left.


class PoolManagementTest(DeploymentTest):
    def write_pool(self, prefixes: list[str], keys: str = "") -> Chain:
        settings = f"public_prefixes = [{','.join(prefixes)}]\n{keys}"
        chain = replace(CHAIN, settings={"nat": settings})
        self.config_path = chain.write_config(self.directory)
        return chain

    def try_reload(self, prefixes: list[str], keys: str = "") -> str:
        """Returns the error, or an empty text."""
        self.write_pool(prefixes, keys)
        result = subprocess.run([self.program, "reload", "--config", self.config_path],
                                env=self.environment, text=True, capture_output=True, check=False)
        return result.stderr if result.returncode else ""

    def open_connections(self, first_index: int) -> list[Connection]:
        addresses = [f"100.64.0.{first_index + index}" for index in range(40)]
        return [Connection((address, 5000),
                           self.forward_packet(Packet(TCP, (address, 5000), SERVER, ACK)).source,
                           datetime.now(UTC)) for address in addresses]

    def exchange_segments(self, connections: list[Connection]) -> None:
        """A lost packet raises TimeoutError."""
        for inside, public, _ in connections:
            self.assertEqual(self.forward_packet(Packet(TCP, inside, SERVER, ACK)).source, public)
            self.router.sendto(OUTSIDE_HEADER + encode_packet(Packet(TCP, SERVER, public, ACK)),
                               self.gateway_address)
            reply = decode_packet(self.router.recv(65536)[len(INSIDE_HEADER):])
            self.assertEqual(reply.destination, inside)

    def reload_under_traffic(self, connections: list[Connection], prefixes: list[str],
                             keys: str = "") -> None:
        with ThreadPoolExecutor(1) as executor:
            reload = executor.submit(self.try_reload, prefixes, keys)
            while not reload.done():
                self.exchange_segments(connections)
            self.assertEqual(reload.result(), "")
        self.exchange_segments(connections)

    def look_up(self, endpoint: Endpoint, moment: datetime) -> list[str] | None:
        """Returns the holders, or None while the files cannot tell."""
        result = subprocess.run(
            [self.program, "events", "--json", f"--public-ip={endpoint[0]}",
             f"--port={endpoint[1]}", f"--at={moment.isoformat()}"],
            env=self.environment, text=True, capture_output=True, check=False)
        self.assertIn(result.returncode, (0, 1, 3), result.stderr)
        holders = [line["subscriber_ip"] for line in parse_json_lines(result.stdout)]
        return None if result.returncode == 3 else holders

    def wait_for_holders(self, endpoint: Endpoint) -> list[str]:
        """Returns the present holders, once a look-up is not undetermined by delayed packets."""
        holders = None

        def has_answer() -> bool:
            nonlocal holders
            holders = self.look_up(endpoint, datetime.now(UTC))
            return holders is not None

        wait_until(has_answer, "the look-up had an answer")
        return holders or []

    def test_plan_keeps_its_pool_when_an_added_limiter_with_its_name_assigns_another(self) -> None:
        self.start_cluster(self.write_pool([OLD_PREFIX]), [])
        self.start_gateway()
        nat_text = self.config_path.read_text()
        pool = f'[[function.pool]]\nname = "a"\npublic_prefixes = [{NEW_PREFIX}]\nplans = ["a"]\n'
        first, second = (f'[[function]]\ntype = "rate_limiter"\nname = "{name}"\n'
                         'plan = [{name = "a"}, {name = "b"}]\n' for name in ("first", "second"))

        def reload_tables(text: str) -> None:
            self.config_path.write_text(f"{nat_text}\n{text}")
            self.run_command("reload", "--config", self.config_path)

        reload_tables(first)
        self.run_command("subscriber", "set-plan", "100.64.0.1", "a")
        # As after an upgrade from 0.2.0, the NAT has no record of this plan's limiter.
        self.run_command("command", "nat", "100.64.0.2", json.dumps(
            {"action": "set_plan", "address": "100.64.0.2", "plan": "a"}))
        reload_tables(pool + first)
        reload_tables(pool + second + first)
        for address in "100.64.0.1", "100.64.0.2":
            self.run_command("subscriber", "set-plan", address, "b", "--function=second")
            self.assertRegex(self.forward_packet(Packet(UDP, (address, 5000), SERVER)).source[0],
                             r"^198\.18\.2\.")

    def test_prefix_is_added_drained_and_removed_under_traffic(self) -> None:
        self.start_cluster(self.write_pool([OLD_PREFIX, KEPT_PREFIX]), [])
        self.start_gateway("--threads=1")
        connections = self.open_connections(1)
        self.reload_under_traffic(connections, [OLD_PREFIX, KEPT_PREFIX, NEW_PREFIX])
        connections += self.open_connections(101)
        drained = [item for item in connections if item.public[0].startswith("198.18.0.")]
        kept = [item for item in connections if item not in drained]
        self.assertEqual({item.public[0][:9] for item in connections},
                         {"198.18.0.", "198.18.1.", "198.18.2."})
        self.assertIn("drained_prefixes", self.try_reload([KEPT_PREFIX, NEW_PREFIX]))

        drain = f"drained_prefixes = [{OLD_PREFIX}]\n"
        self.reload_under_traffic(connections, [OLD_PREFIX, KEPT_PREFIX, NEW_PREFIX], drain)
        self.reload_under_traffic(kept, [OLD_PREFIX, KEPT_PREFIX, NEW_PREFIX],
                                  drain + 'drain_timeout = "1ms"\n')
        wait_until(lambda: "198.18.0." not in self.run_command("state", "--table=blocks"),
                   "the drain had ended")
        steering = f"first_partitions.{KEPT_PREFIX} = 1"
        self.assertIn(steering, self.try_reload([KEPT_PREFIX, NEW_PREFIX]))
        self.reload_under_traffic(kept, [KEPT_PREFIX, NEW_PREFIX], steering + "\n")

        # The prefix's next owner is on the outside.
        self.send_packet(Packet(UDP, ("100.64.0.1", 5000), drained[0].public))
        self.assertEqual(self.router.recv(65536)[:8], OUTSIDE_HEADER[:8])
        self.assertEqual(self.wait_for_holders(drained[0].public), [])
        self.assertEqual(self.wait_for_holders(kept[-1].public), [kept[-1].inside[0]])

        # The archive has its leases in their partitions, so it can return only to those.
        self.assertIn(f"first_partitions.{OLD_PREFIX} = 0", self.try_reload(
            [KEPT_PREFIX, OLD_PREFIX, NEW_PREFIX],
            f"{steering}\nfirst_partitions.{NEW_PREFIX} = 2\n"))
        self.reload_under_traffic(kept, [OLD_PREFIX, KEPT_PREFIX, NEW_PREFIX])
        connections += self.open_connections(201)
        self.assertEqual(self.wait_for_holders(connections[-1].public), [connections[-1].inside[0]])
        answers = [(self.look_up(item.public, item.start), [item.inside[0]])
                   for item in connections]
        for holders, expected in answers:
            self.assertIn(holders, (expected, None))
        self.assertTrue(any(holders for holders, _ in answers))

    def test_prefix_that_a_restore_removes_returns_only_to_its_partitions(self) -> None:
        self.start_cluster(self.write_pool([KEPT_PREFIX, OLD_PREFIX],
                                           f"drained_prefixes = [{OLD_PREFIX}]\n"), [])
        self.run_command("down")
        self.write_pool([KEPT_PREFIX])
        self.run_command("up", "--config", self.config_path)
        self.assertIn(f"first_partitions.{OLD_PREFIX} = 1",
                      self.try_reload([KEPT_PREFIX, NEW_PREFIX, OLD_PREFIX]))


class DelegatedPrefixTest(DeploymentTest):
    def send_request(self, status: str, start_seconds: int, plan: str = "gold") -> None:
        now = int(time.time())
        subprocess.run(
            ["radclient", "-r30", "-t2", "{}:{}".format(*self.listener), "acct", SECRET.decode()],
            input=f'Acct-Status-Type={status},Acct-Session-Id="1",3GPP-IMSI="001010000000007",'
                  f"Event-Timestamp={now},Acct-Session-Time={now - start_seconds},"
                  f'Delegated-IPv6-Prefix=fd00:1:0:700::/56,Filter-Id="{plan}"',
            text=True, capture_output=True, check=True)

    def list_rows(self, table: str) -> list[Json]:
        return parse_json_lines(self.run_command("state", f"--table={table}", "--json",
                                                 "--address=fd00:1:0:7ff::1"))

    def start_with_plan_pool(self) -> Chain:
        chain = Chain(
            ("nat", "rate_limiter"), partition_count=4, instance_count=1, has_live_clock=True,
            has_ipv6=True, settings={
                "nat": f'public_prefixes = [{OLD_PREFIX}]\nnat64_prefixes = ["64:ff9b::/96"]\n'
                       f'[[function.pool]]\nname = "gold"\npublic_prefixes = [{NEW_PREFIX}]\n'
                       'plans = ["gold"]\n',
                "rate_limiter": '[[function.plan]]\nname = "gold"\n[[network.range]]\n'
                                'prefixes = ["fd00:1::/32"]\nsubscriber_prefix_length = 56\n'})
        self.start_cluster(chain, [])
        secret_path = self.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_bytes(SECRET)
        self.listener = self.reserve_udp_address()
        self.start_command("radius", "radius", "--listen={}:{}".format(*self.listener),
                           "--secret-file", secret_path)
        self.start_gateway()
        return chain

    def test_plan_of_a_removed_limiter_selects_no_pool_once_the_limiter_returns(self) -> None:
        chain = self.start_with_plan_pool()
        start_seconds = int(time.time())
        self.send_request("Start", start_seconds)
        range_table = chain.settings["rate_limiter"].split("\n", 2)[2]
        nat_chain = replace(chain, functions=("nat",),
                            settings={"nat": chain.settings["nat"] + range_table})
        self.run_command("reload", "--config", nat_chain.write_config(self.directory))
        self.send_request("Interim-Update", start_seconds, plan="basic")
        self.run_command("reload", "--config", chain.write_config(self.directory))

        packet = Packet(UDP, ("fd00:1:0:700::1", 5000), ("64:ff9b::c000:201", 9))
        self.assertRegex(self.forward_packet(packet).source[0], r"^198\.18\.0\.")

    def test_request_sets_the_plan_the_pool_and_the_identity_of_every_network(self) -> None:
        self.start_with_plan_pool()
        start_seconds = int(time.time())
        self.send_request("Start", start_seconds)

        def map_host(address: str) -> Endpoint:
            packet = Packet(UDP, (address, 5000), ("64:ff9b::c000:201", 9))
            return self.forward_packet(packet).source

        endpoints = [map_host(f"fd00:1:0:7{index:02x}::1") for index in range(0, 256, 51)]
        self.assertEqual(len({address for address, _ in endpoints}), 1)
        self.assertRegex(endpoints[0][0], r"^198\.18\.2\.")
        self.assertIn(("fd00:1:0:700::/56 outbound", "gold", len(endpoints)),
                      [(row["key"], row["value"].get("plan"), row["value"].get("passed_packets"))
                       for row in self.list_rows("subscribers")])

        def is_proven(*flags: str) -> bool:
            self.send_request("Interim-Update", start_seconds)
            return any((line["subscriber_ip"], line.get("identity"))
                       == ("fd00:1:0:700::/56", {"imsi": "001010000000007"})
                       for line in parse_json_lines(self.run_command(
                           "events", "--json", *flags, expected_status=(0, 1, 3))))

        wait_until(lambda: is_proven("--public-ip=fd00:1:0:7aa::5"), "the address had a holder")
        wait_until(lambda: is_proven(f"--public-ip={endpoints[0][0]}", f"--port={endpoints[0][1]}"),
                   "the port had a holder")

        self.run_command("subscriber", "set-plan", "fd00:1:0:700::/56", "default")
        self.assertRegex(map_host("fd00:1:0:701::2")[0], r"^198\.18\.0\.")
        self.run_command("subscriber", "release", "fd00:1::/48", expected_status=2)
        release = json.loads(self.run_command("subscriber", "release", "fd00:1:0:733::9", "--json"))
        self.assertEqual(release["address"], "fd00:1:0:700::/56")
        self.assertEqual(self.list_rows("subscribers"), [])
