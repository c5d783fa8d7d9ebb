"""A look-up must know that session reports waited in a listener's socket."""

import signal
import socket
import time

from ..blackbox.chain import Chain
from ..blackbox.fixture import TIMEOUT_SECONDS
from .access_network import SECRET, START, encode_attributes
from .deployment import DeploymentTest


class PausedListenerTest(DeploymentTest):
    def test_wait_in_the_socket_is_logged(self) -> None:
        self.start_cluster(Chain(("nat",), 1, instance_count=1, has_live_clock=True), [])
        secret_path = self.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_bytes(SECRET)
        address = self.reserve_udp_address()
        self.pids["radius"] = self.start_command(
            "radius", "radius", "--listen={}:{}".format(*address), "--secret-file", secret_path).pid
        self.wait_for_log("radius", "listening on")
        client = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        client.settimeout(TIMEOUT_SECONDS)

        self.pause_processes("radius")
        attributes = [(40, START.to_bytes(4)), (44, b"1"), (1, b"alice"),
                      (8, socket.inet_aton("100.64.0.1"))]
        client.sendto(encode_attributes(attributes, 0), address)
        time.sleep(1)
        self.send_signal(signal.SIGCONT, "radius")
        client.recv(4096)
        self.run_command("down")
        self.assertIn('"before_stamp":true',
                      self.run_command("events", "--type=packets_delayed", "--json"))
