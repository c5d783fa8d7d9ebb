"""The sessions that released commits stored, in the directory CHAINKEEPER_RELEASED, continue."""

import shutil
import socket
import unittest

from ..blackbox.fixture import TIMEOUT_SECONDS
from ..blackbox.record import Json, parse_json_lines
from .access_network import SECRET, START, STOP, encode_attributes
from .deployment import DeploymentTest
from .released_data_test import RELEASED_DIRECTORY

ADDRESS = "100.64.201.1"


def select_session_rows(text: str) -> list[Json]:
    return [row for row in parse_json_lines(text) if row["table"] in ("sessions", "assigned_plans")]


@unittest.skipUnless(RELEASED_DIRECTORY, "CHAINKEEPER_RELEASED is not set")
class ReleasedSessionsTest(DeploymentTest):
    def check_release(self, commit: str) -> None:
        shutil.unpack_archive(f"{RELEASED_DIRECTORY}/{commit}.tar.gz", self.directory)
        rows = select_session_rows((self.directory / "rows.jsonl").read_text())
        (answer,) = parse_json_lines(
            self.run_command("events", "--json", "--subscriber-ip", ADDRESS))
        self.assertEqual(answer["reported_identity"], {"user_name": "user1"})
        self.assertNotIn("identity", answer)

        self.run_command("up", "--config", self.directory / "chain.toml", "--capture-time")
        self.addCleanup(self.run_command, "down", "--discard-state")
        secret_path = self.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_bytes(SECRET)
        listener = self.reserve_udp_address()
        self.start_command("radius", "radius", "--listen={}:{}".format(*listener), "--secret-file",
                           secret_path)
        self.wait_for_log("radius", "listening on")
        client = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        client.settimeout(TIMEOUT_SECONDS)
        # The Start of an unknown session would end the plan, and its Stop would end nothing.
        other_rows = [row for row in rows if row["key"] != ADDRESS]
        for status, expected in (START, rows), (STOP, other_rows):
            client.sendto(encode_attributes([(40, status.to_bytes(4)), (44, b"s1"), (1, b"user1"),
                                             (8, socket.inet_aton(ADDRESS))], status), listener)
            client.recv(4096)
            state = self.run_command("state", "--json")
            self.assertCountEqual(select_session_rows(state), expected)

    def test_owners_and_plans_of_2b51db1_continue(self) -> None:
        self.check_release("2b51db1")

    def test_owners_and_plans_of_af29a0e_continue(self) -> None:
        self.check_release("af29a0e")
