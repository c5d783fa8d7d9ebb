"""The HTTPS API and `top`, with curl as the client."""

import json
import os
import shutil
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from ipaddress import IPv4Address
from operator import itemgetter
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import NamedTuple
from urllib.parse import urlencode

from ..blackbox.chain import FUNCTION_SETTINGS, Chain
from ..blackbox.fixture import ROOT_DIRECTORY, TIMEOUT_SECONDS, wait_until
from ..blackbox.packets import UDP, Packet
from ..blackbox.record import Json, parse_json_lines
from .access_network import SECRET, START, encode_attributes
from .deployment import DeploymentTest

ROLES = {"viewer", "provisioning", "legal", "admin"}
IMSI = "001010000000007"
SERVER = ("192.0.2.1", 4000)
CHAIN = Chain(
    partition_count=2, instance_count=2, has_live_clock=True, has_ipv6=True,
    segments=dict.fromkeys(("scan_detector", "rate_limiter", "ids"), "rest"),
    settings={"nat": FUNCTION_SETTINGS["nat"] + "max_flows_per_subscriber = 100\n",
              "rate_limiter": 'rate = "1Gbit/s"\n[[function.plan]]\nname = "slow"\n'
                              'rate = "8bit/s"\nburst = 1500\n'})


class Response(NamedTuple):
    status: int
    body: Json
    etag: str


class Operation(NamedTuple):
    method: str
    path: str  # As in openapi.json.
    roles: set[str]
    audit_action: str | None = None
    query: str = ""
    body: str | None = None


CHANGERS = {"provisioning", "admin"}
OPERATIONS = [
    *(Operation("GET", f"/v1/{name}", ROLES)
      for name in ("status", "plans", "blocks", "config", "subscribers/{address}")),
    Operation("GET", "/v1/top", ROLES, query="?by=blocks"),
    Operation("GET", "/v1/subscribers", ROLES, query=f"?imsi={IMSI}"),
    Operation("PUT", "/v1/subscribers/{address}/plan", CHANGERS, "set_plan",
              body='{"plan": "slow"}'),
    Operation("PUT", "/v1/blocks/{address}", CHANGERS, "block"),
    Operation("DELETE", "/v1/blocks/{address}", CHANGERS, "unblock"),
    Operation("POST", "/v1/subscribers/{address}/release", CHANGERS, "release"),
    Operation("GET", "/v1/leases", {"legal", "admin"}, "look_up_lease",
              "?public_ip=198.18.0.1&at=2020-01-01T00:00:00+01:00"),
    Operation("PUT", "/v1/config", {"admin"}, "reload", body="@chain.toml")]


class ApiFixture(DeploymentTest):
    initial_chain = CHAIN

    def setUp(self) -> None:
        super().setUp()
        self.config_path = self.initial_chain.write_config(self.directory)
        self.etcd_urls = self.reserve_etcd_urls()
        self.start_etcd(self.etcd_urls)
        self.initialize_cluster(self.config_path, 4)
        self.events_flag = f"--events-dir={self.directory / 'events'}"
        self.start_command("collector", "collector", self.events_flag)
        self.wait_for_log("collector",
                          "collecting {0} of {0}".format(self.initial_chain.partition_count))
        self.create_certificate("ca")
        self.create_certificate("server", "ca")
        self.port = self.start_api("api")
        self.token = self.create_token("admin", "admin")

    def start_api(self, name: str) -> int:
        port = self.reserve_port()
        self.pids[name] = self.start_command(
            name, "api", f"--listen=127.0.0.1:{port}", "--cert-file", self.directory / "server.pem",
            "--tls-key-file", self.directory / "server.key", self.events_flag).pid
        self.wait_for_log(name, "listening")
        return port

    def create_token(self, name: str, role: str, *flags: str) -> str:
        (token,) = self.run_command("token", "create", name, "--role", role, *flags).splitlines()
        return token

    def request(self, method: str, path: str, *flags: str, token: str | None = None) -> Response:
        token = self.token if token is None else token
        output = subprocess.check_output(
            ["curl", "--silent", "--show-error", "--globoff", "--noproxy", "*", "--cacert",
             "ca.pem", "--request", method, "--write-out", "%{http_code} %header{etag}", *flags,
             *(["--header", f"Authorization: Bearer {token}"] if token else []),
             f"https://localhost:{self.port}{path}"], cwd=self.directory, text=True)
        body, summary = output.split("\n")
        return Response(int(summary[:3]), json.loads(body), summary[4:])

    def expect_status(self, status: int, method: str, path: str, *flags: str) -> Json:
        response = self.request(method, path, *flags)
        self.assertEqual(response.status, status, (method, path, response.body))
        return response.body

    def get_json(self, path: str) -> Json:
        return self.expect_status(200, "GET", path)

    def list_audit_records(self) -> list[Json]:
        self.wait_for_events()
        return parse_json_lines(self.run_command("events", "--type=audit", self.events_flag))

    def start_radius(self) -> None:
        (self.directory / "secret").touch(mode=0o600)
        (self.directory / "secret").write_bytes(SECRET)
        self.radius_address = self.reserve_udp_address()
        self.start_command("radius", "radius", "--listen={}:{}".format(*self.radius_address),
                           "--secret-file", self.directory / "secret")
        self.wait_for_log("radius", "listening")

    def start_session(self, address: str, imsi: str) -> None:
        vendor_value = (10415).to_bytes(4) + bytes((1, len(imsi) + 2)) + imsi.encode()
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(TIMEOUT_SECONDS)
            client.sendto(encode_attributes(
                [(40, START.to_bytes(4)), (44, address.encode()), (26, vendor_value),
                 (8, IPv4Address(address).packed), (55, int(time.time()).to_bytes(4))], 1),
                self.radius_address)
            client.recv(4096)


class BlockPollingTest(ApiFixture):
    initial_chain = replace(CHAIN, partition_count=3)

    def test_store_node_warms_standbys_while_the_blocks_of_its_shard_are_polled(self) -> None:
        def list_affected_partitions(status: Json) -> list[Json]:
            (leader,) = (shard["leader"] for shard in status["shards"]
                         if shard["function"] == "scan_detector")
            return [partition for partition in status["partitions"]
                    if leader and partition["leader"] == leader]

        status = self.wait_for_status(
            lambda status: status["redundant"] and list_affected_partitions(status),
            "the shard's leader led a partition")
        index = status["partitions"].index(list_affected_partitions(status)[0])
        (standby,) = status["partitions"][index]["instances"]["nat"]["standbys"]
        is_stopped = threading.Event()

        def poll_blocks() -> None:
            while not is_stopped.is_set():
                self.assertIn(self.request("GET", "/v1/blocks").status, (200, 503))

        for _ in range(5):
            self.get_json("/v1/blocks")
        with ThreadPoolExecutor() as executor:
            polling = executor.submit(poll_blocks)
            try:
                self.send_signal(SIGKILL, standby)
                self.start_node("instance:4", "--failure-domain", 4)
                self.wait_for_status(
                    lambda status: status["redundant"] and "instance:4" in
                    json.dumps(status["partitions"][index]), "the new instance was warm")
            finally:
                is_stopped.set()
            polling.result()


class ApiTest(ApiFixture):
    def test_each_endpoint_admits_only_its_roles_and_audits_changes_and_lookups(self) -> None:
        specification = json.loads((ROOT_DIRECTORY / "docs/openapi.json").read_text())
        self.assertEqual(
            {(method.upper(), path): ROLES if fields["x-role"] == "viewer"
             else {fields["x-role"], "admin"}
             for path, methods in specification["paths"].items()
             for method, fields in methods.items()},
            {(operation.method, operation.path): operation.roles for operation in OPERATIONS})
        tokens = {role: self.create_token(f"my-{role}", role) for role in ROLES}
        tokens["expired"] = self.create_token("expired", "admin", "--expires-in=1ms")
        tokens["revoked"] = self.create_token("revoked", "admin")
        self.assertEqual(self.request("GET", "/v1/plans", token=tokens["revoked"]).status, 200)
        self.run_command("token", "revoke", "revoked")
        tokens |= {"none": "", "truncated": self.token[:-1]}
        self.run_command("token", "create", "my-legal", "--role=admin", expected_status=2)
        self.assertNotIn(self.token[3:15], self.run_command("token", "list", "--json"))

        expected = []
        for name, token in tokens.items():
            for method, path, roles, audit_action, query, body in OPERATIONS:
                target = path.replace("{address}", "100.64.0.7") + query
                response = self.request(method, target, "--header", "If-Match: *",
                                        *(["--data-binary", body] if body else []), token=token)
                self.assertEqual(response.status, 200 if name in roles else 403 if name in ROLES
                                 else 401, (name, method, target, response.body))
                responses = specification["paths"][path][method.lower()]["responses"]
                schema = responses["200"]["content"]["application/json"]["schema"]
                if "$ref" in schema:
                    schema = specification["components"]["schemas"][schema["$ref"].split("/")[-1]]
                self.assertLessEqual(set(schema["required"] if name in roles else ["error"]),
                                     response.body.keys())
                if name in roles and audit_action:
                    expected.append((f"my-{name}", name, audit_action, f"{method} {target}"))
        self.send_signal(SIGKILL, "api")
        self.assertCountEqual(map(itemgetter("token", "role", "action", "request"),
                                  self.list_audit_records()), expected)

    def test_lookup_equals_that_of_the_command_and_needs_its_audit_record(self) -> None:
        self.start_radius()
        self.start_gateway()
        self.start_session("100.64.0.7", IMSI)
        address, port = self.forward_packet(Packet(UDP, ("100.64.0.7", 5000), SERVER)).source
        time.sleep(2.5)  # docs/subscribers.md: nobody is named in a session's first 2 s.
        now = datetime.now(UTC).isoformat()
        endpoint = {"public_ip": address, "port": str(port)}
        bodies = []
        for parameters in ({**endpoint, "at": now}, {**endpoint, "port": "1", "at": now},
                           {**endpoint, "at": "2020-01-01T00:00:00Z"}, {"imsi": IMSI, "at": now},
                           {"subscriber_ip": "100.64.0.7", "at": now}):
            body = self.get_json(f"/v1/leases?{urlencode(parameters)}")
            process = subprocess.run(
                [self.program, "events", "--json", self.events_flag,
                 *(f"--{key.replace('_', '-')}={value}" for key, value in parameters.items())],
                capture_output=True, text=True, check=False)
            holdings = parse_json_lines(process.stdout)
            for holding in *holdings, *body["holdings"]:
                del holding["covered_until"]  # The archive grows between the two look-ups.
            self.assertEqual(body, {
                "result": {0: "found", 1: "none", 3: "undetermined"}[process.returncode],
                "holdings": holdings, "messages": process.stderr.splitlines()})
            bodies.append(body)
        self.assertEqual([body["result"] for body in bodies],
                         ["found", "none", "undetermined", "found", "found"])
        (holding,) = bodies[0]["holdings"]
        self.assertEqual((holding.get("identity"), holding["unconfirmed_identity"]),
                         (None, {"imsi": IMSI}))
        body = self.expect_status(400, "GET", f"/v1/leases?imsi={IMSI}&at={now}&since={now}")
        self.assertEqual(body["error"], "at cannot be combined with since or until")

        self.pause_processes("store:0", "store:1")
        self.addCleanup(self.send_signal, SIGCONT, "store:0", "store:1")
        body = self.expect_status(503, "GET", f"/v1/leases?{urlencode({**endpoint, 'at': now})}")
        self.assertIn("cannot write the audit record", body["error"])

    def test_subscriber_has_its_drop_reasons_and_top_ranks_current_rates(self) -> None:
        self.start_radius()
        self.start_gateway()
        for address, imsi in ("100.64.0.7", IMSI), ("100.64.0.8", IMSI), ("100.64.0.9", IMSI[:-1]):
            self.start_session(address, imsi)
        self.expect_status(200, "PUT", "/v1/subscribers/100.64.0.7/plan", '-d{"plan": "slow"}')
        self.assertIn('no plan is named "x"', self.expect_status(
            400, "PUT", "/v1/subscribers/100.64.0.7/plan", '-d{"plan": "x"}')["error"])
        for address in "100.64.0.8", "fd00:1::/64", "203.0.113.9":
            self.expect_status(200, "PUT", f"/v1/blocks/{address}")
        self.assertCountEqual([block["address"] for block in self.get_json("/v1/blocks")["blocks"]],
                              ["100.64.0.8", "fd00:1::/64", "203.0.113.9"])
        self.assertEqual([plan["name"] for plan in self.get_json("/v1/plans")["plans"]],
                         ["default", "slow"])
        # This subscriber has the highest total, and no current rate.
        for port in range(5000, 5101):
            self.send_packet(Packet(UDP, ("100.64.0.9", port), SERVER, payload=bytes(1400)))
        stop_event = threading.Event()

        def send_traffic() -> None:
            while not stop_event.wait(0.02):
                for address, size in ("100.64.0.7", 900), ("100.64.1.1", 9), ("100.64.1.2", 900):
                    self.send_packet(Packet(UDP, (address, 5000), SERVER, payload=bytes(size)))
                self.send_packet(Packet(UDP, ("100.64.0.8", 5000), SERVER), copy_count=4)

        sender = threading.Thread(target=send_traffic)
        sender.start()
        self.addCleanup(sender.join)
        self.addCleanup(stop_event.set)
        wait_until(lambda: self.get_json("/v1/subscribers/100.64.0.7")["drop_reasons"]
                   and self.get_json("/v1/subscribers/100.64.0.9")["drop_reasons"], "both dropped")
        self.assertEqual(
            {subscriber["address"]: subscriber["drop_reasons"]
             for subscriber in self.get_json(f"/v1/subscribers?imsi={IMSI}")["subscribers"]},
            {"100.64.0.7": {"rate_limiter": ["over_subscriber_rate"]},
             "100.64.0.8": {"scan_detector": ["source_blocked"]}})
        self.assertTrue(self.get_json("/v1/subscribers/fd00:1::%2F64")["drop_reasons"])
        self.expect_status(400, "GET", "/v1/subscribers/192.0.2.1")

        def rank_subscribers(order: str) -> list[Json]:
            return list(json.loads(self.run_command("top", "--json", "--by", order))["subscribers"])

        first, second = rank_subscribers("bytes")
        self.assertEqual((first["address"], second["address"]), ("100.64.1.2", "100.64.1.1"))
        self.assertEqual([entry["address"] for entry in rank_subscribers("drops")],
                         ["100.64.0.8", "100.64.0.7"])
        self.assertEqual(rank_subscribers("flows"), [])
        self.assertEqual([entry["port_blocks"] for entry in rank_subscribers("blocks")], [1] * 5)

        # The answer follows a failover, and then needs no controller.
        expected = self.get_json("/v1/subscribers/100.64.0.9")
        self.assertEqual((expected["drop_reasons"], expected["functions"]["nat"]["flows"]),
                         ({"nat": ["flow_quota"]}, 100))
        partition = self.wait_for_partition_leaders()["partitions"][expected["partition"]]
        self.send_signal(SIGKILL, partition["instances"]["nat"]["active"])
        self.assertEqual(self.get_json("/v1/subscribers/100.64.0.9"), expected)
        self.send_signal(SIGKILL, "controller:0")
        time.sleep(1)
        self.assertEqual(self.get_json("/v1/subscribers/100.64.0.9"), expected)

    def test_read_includes_a_change_that_a_paused_instance_or_leader_missed(self) -> None:
        for index, pauses_leader in enumerate((False, True)):
            path = f"/v1/subscribers/100.64.0.{index}"
            partition_index = self.get_json(path)["partition"]
            partition = self.wait_for_partition_leaders()["partitions"][partition_index]
            names = [partition["instances"]["rate_limiter"]["active"]]
            if pauses_leader:
                names.append(partition["leader"])
            # The API keeps the status that names these nodes.
            time.sleep(1)
            self.get_json(path)
            names.append("controller:0")
            for name in names:
                self.send_signal(SIGSTOP, name)
            self.expect_status(200, "PUT", f"{path}/plan", '-d{"plan": "slow"}')
            timers = [threading.Timer(0.6, self.send_signal, (SIGCONT, name)) for name in names]
            for timer in timers:
                timer.start()
            functions = self.get_json(path)["functions"]
            for timer in timers:
                timer.join()
            self.assertTrue(functions["rate_limiter"]["plan_assigned"], names)
            self.wait_for_status(itemgetter("redundant"), "the cluster was redundant")

    def test_read_after_a_restart_from_the_disks_waits_for_the_manual_blocks(self) -> None:
        self.expect_status(200, "PUT", "/v1/blocks/100.64.0.7")
        expected = self.get_json("/v1/blocks")
        self.assertIn("100.64.0.7", json.dumps(expected))
        # Without the NAT, no batch reaches the scan detector, which then cannot restore its blocks.
        nat = self.wait_for_partition_leaders()["partitions"][0]["instances"]["nat"]
        nat_names = [nat["active"], *nat["standbys"]]
        self.send_signal(SIGSTOP, *nat_names)
        store_names = [f"store:{index}" for index in range(3)]
        self.send_signal(SIGKILL, *store_names)
        for index, name in enumerate(store_names):
            os.waitid(os.P_PID, self.pids[name], os.WEXITED | os.WNOWAIT)
            self.start_node(name, "--failure-domain", index)
        self.wait_for_status(
            lambda status: all(partition["generation"] > 0 and partition["instances"]
                               and partition["instances"]["scan_detector"]["active"]
                               for partition in status["partitions"]), "the partitions restarted")
        timer = threading.Timer(2, self.send_signal, (SIGCONT, *nat_names))
        timer.start()
        self.addCleanup(timer.join)

        def is_answered() -> bool:
            response = self.request("GET", "/v1/blocks")
            if response.status != 503:
                self.assertEqual(response.body, expected)
            return response.status != 503

        wait_until(is_answered, "the API answered")

    def test_change_that_timed_out_has_no_later_effect(self) -> None:
        path = "/v1/blocks/100.64.0.7"
        store_names = [f"store:{index}" for index in range(3)]
        self.expect_status(200, "PUT", "/v1/subscribers/100.64.0.7/plan", '-d{"plan": "slow"}')
        self.send_signal(SIGSTOP, *store_names)
        self.expect_status(503, "PUT", path)
        self.send_signal(SIGCONT, *store_names)
        # This record follows the block's in their partition.
        wait_until(lambda: self.request("PUT", "/v1/subscribers/100.64.0.7/plan",
                                        '-d{"plan": "slow"}').status == 200, "the API answered")
        self.assertFalse(
            self.get_json("/v1/subscribers/100.64.0.7")["functions"]["scan_detector"]["blocked"])

    def send_request(self, connection: ssl.SSLSocket, method: str, path: str) -> None:
        connection.sendall(
            f"{method} {path} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\n\r\n".encode())

    def test_change_that_waited_in_a_paused_process_has_no_effect(self) -> None:
        def open_admitted_connection() -> ssl.SSLSocket:
            connection = self.connect()
            self.send_request(connection, "GET", "/v1/plans")
            self.assertIn(b" 200 ", connection.recv(65536))
            return connection

        waiting, closed = open_admitted_connection(), open_admitted_connection()
        self.pause_processes("api")
        self.send_request(waiting, "PUT", "/v1/blocks/100.64.0.7")
        time.sleep(3.5)
        self.send_request(closed, "PUT", "/v1/blocks/100.64.0.8")
        closed.close()
        self.send_signal(SIGCONT, "api")
        self.assertIn(b" 503 ", waiting.recv(65536))
        self.expect_status(200, "PUT", "/v1/blocks/100.64.0.9")
        self.assertEqual([block["address"] for block in self.get_json("/v1/blocks")["blocks"]],
                         ["100.64.0.9"])

    def test_read_without_a_controller_follows_the_last_reload(self) -> None:
        self.get_json("/v1/subscribers/100.64.0.7")
        self.config_path.write_text(self.config_path.read_text() + (
            '[[function]]\ntype = "rate_limiter"\nname = "added"\nsegment = "rest"\n'))
        self.run_command("reload", "--config", self.config_path)
        self.send_signal(SIGKILL, "controller:0")
        self.expect_status(200, "PUT", "/v1/subscribers/100.64.0.7/plan?function=added",
                           '-d{"plan": "default"}')
        self.assertIn("added", self.get_json("/v1/subscribers/100.64.0.7")["functions"])

    def test_block_of_a_remote_address_has_a_record_before_its_command(self) -> None:
        answer = self.expect_status(200, "PUT", "/v1/blocks/203.0.113.9")
        first, second = sorted(self.list_audit_records(), key=itemgetter("sequence"))
        self.assertEqual((first["action"], first["address"]), ("block", "203.0.113.9"))
        self.assertLess(first["sequence"], answer["sequence"])
        self.assertEqual(second["sequence"], answer["sequence"])

    def test_configuration_changes_only_with_its_current_etag(self) -> None:
        first = self.request("GET", "/v1/config")
        self.assertEqual(first.body, json.loads(self.run_command("config", "--json")))
        self.config_path.write_text(first.body["text"].replace('"slow"', '"iot"'))
        toml_flags = "--data-binary", "@chain.toml"
        self.expect_status(428, "PUT", "/v1/config", *toml_flags)
        second = self.request("PUT", "/v1/config", *toml_flags, f"-HIf-Match: {first.etag}")
        self.assertEqual(second.body["version"], json.loads(
            self.run_command("check", "--json", "--config", self.config_path))["version"])

        self.port = self.start_api("other-api")
        self.expect_status(412, "PUT", "/v1/config", *toml_flags, f"-HIf-Match: {first.etag}")
        self.expect_status(200, "PUT", "/v1/subscribers/100.64.0.7/plan", '-d{"plan": "iot"}')
        text = first.body["text"].replace("chain.rules", str(self.directory / "chain.rules"))
        self.expect_status(400, "PUT", "/v1/config", "-HIf-Match: *", "--data-binary", text)
        # Above 1 MiB, curl awaits "100 Continue".
        rules = (self.directory / "chain.rules").read_text() + "# A comment.\n" * 100_000
        (self.directory / "body.json").write_text(
            json.dumps({"text": first.body["text"], "files": {"chain.rules": rules, "unused": ""}}))
        self.expect_status(200, "PUT", "/v1/config", "--data-binary", "@body.json",
                           f"-HIf-Match: {second.etag}")
        self.assertEqual(self.run_command("config", "--file=chain.rules"), rules)
        self.assertEqual(self.get_json("/v1/config")["files"], ["chain.rules"])
        self.assertCountEqual([record["action"] for record in self.list_audit_records()],
                              ["reload", "set_plan", "reload"])

    def test_change_may_use_a_function_of_the_reload_that_was_just_answered(self) -> None:
        text = self.config_path.read_text()
        for index in range(3):
            text += f'[[function]]\ntype = "rate_limiter"\nname = "l{index}"\nsegment = "rest"\n'
            self.config_path.write_text(text)
            self.expect_status(200, "PUT", "/v1/config", "--data-binary", "@chain.toml",
                               "-HIf-Match: *")
            self.expect_status(200, "PUT", f"/v1/subscribers/100.64.0.7/plan?function=l{index}",
                               '-d{"plan": "default"}')

    def replace_etcd_disk(self, source_name: str | None) -> None:
        self.send_signal(SIGKILL, "controller:0", "etcd-0")
        time.sleep(0.5)
        shutil.rmtree(self.directory / "etcd-0")
        if source_name:
            (self.directory / source_name).rename(self.directory / "etcd-0")
        self.start_etcd(self.etcd_urls)
        self.wait_for_log("etcd-0", "ready to serve client requests")

    def test_tokens_and_revocations_outlast_an_old_or_empty_disk_of_etcd(self) -> None:
        revoked_token = self.create_token("revoked", "admin")
        time.sleep(0.5)  # etcd commits its database every 100 ms.
        self.pause_processes("etcd-0")
        shutil.copytree(self.directory / "etcd-0", self.directory / "etcd-copy")
        self.send_signal(SIGCONT, "etcd-0")
        self.run_command("token", "revoke", "revoked")
        self.token = self.create_token("later", "admin")

        def check_tokens(api_name: str) -> None:
            self.port = self.start_api(api_name)
            self.assertEqual(self.request("GET", "/v1/none", token=revoked_token).status, 401)
            self.expect_status(404, "GET", "/v1/none")
            tokens = parse_json_lines(self.run_command("token", "list", "--json"))
            self.assertEqual([token["name"] for token in tokens], ["admin", "later"])

        self.replace_etcd_disk("etcd-copy")
        check_tokens("api-with-old-disk")
        self.replace_etcd_disk(None)
        self.start_node("controller:0")
        check_tokens("api-with-empty-disk")

        # The controller returns them to etcd, from which a restored cluster takes them.
        wait_until(lambda: '"revoked":' in subprocess.check_output(
            ["etcdctl", "--endpoints", self.etcd_urls[0], "get", "/chainkeeper-api/tokens"],
            env=self.environment, text=True), "etcd had the revocation")

    def test_restore_takes_the_tokens_that_etcd_has_lost_from_the_disks(self) -> None:
        self.run_command("save", "--state-dir", self.directory / "saved")
        self.send_signal(SIGKILL, *(name for name in self.pids if ":" in name), "api")
        self.replace_etcd_disk(None)
        self.start_nodes(4)
        self.run_command("init", "--config", self.config_path,
                         "--state-dir", self.directory / "saved")
        self.port = self.start_api("restored-api")
        self.expect_status(200, "GET", "/v1/status")

    def test_tokens_and_the_api_outlast_a_rotation_of_the_cluster_key(self) -> None:
        self.run_command("keygen", self.directory / "new.key")
        for step in ("add", str(self.directory / "new.key")), ("activate",), ("retire",):
            self.get_json("/v1/subscribers/100.64.0.7")
            self.assertTrue(json.loads(self.run_command("key", *step, "--json"))["complete"])
        self.expect_status(200, "PUT", "/v1/blocks/100.64.0.7")
        self.assertTrue(self.get_json("/v1/subscribers/100.64.0.7")["drop_reasons"])

    def connect(self) -> ssl.SSLSocket:
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        return self.enterContext(context.wrap_socket(
            socket.create_connection(("127.0.0.1", self.port), TIMEOUT_SECONDS),
            server_hostname="localhost"))

    def test_oversized_slow_and_malformed_requests_are_refused(self) -> None:
        plan_path = "/v1/subscribers/100.64.0.7/plan"
        header = f"PUT {plan_path} HTTP/1.1\r\nAuthorization: Bearer {self.token}\r\n".encode()
        (self.directory / "large").write_bytes(bytes(3_000_000))
        for flags in (), ("-HExpect:",), ("-HTransfer-Encoding: chunked",):
            self.expect_status(413, "PUT", plan_path, "--data-binary", "@large", *flags)
        self.expect_status(431, "GET", "/v1/status", "-HX: " + "x" * 20_000)
        # The refusal does not wait for the body.
        connection = self.connect()
        connection.sendall(header + b"Content-Length: 1000000000000\r\n\r\n")
        self.assertIn(b" 413 ", connection.recv(100))
        for path in "status?a=1", "top?by=x", "top?by=x&by=x", "subscribers?imsi=%0", "leases":
            self.expect_status(400, "GET", f"/v1/{path}")
        for body in "{", "[" * 4000, '{"plan": 1}':
            self.expect_status(400, "PUT", plan_path, "--data-binary", body)
        self.expect_status(404, "GET", "/v1/other")
        self.expect_status(405, "GET", plan_path)

        # Each byte arrives within any timeout for one read, and the request would take over 30 s.
        slow_connections = [self.connect() for _ in range(2)]
        slow_connections[0].sendall(header + b"X: ")
        slow_connections[1].sendall(header + b"Content-Length: 4000\r\n\r\n")
        for connection in slow_connections:
            with self.assertRaises(OSError):
                for _ in range(600):
                    connection.sendall(b" ")
                    time.sleep(0.05)
        # More silent connections than the server keeps do not lock a client out.
        for _ in range(600):
            with suppress(ConnectionError):
                self.enterContext(socket.create_connection(("127.0.0.1", self.port)))
        self.get_json("/v1/status")
        self.assertEqual(self.list_audit_records(), [])
