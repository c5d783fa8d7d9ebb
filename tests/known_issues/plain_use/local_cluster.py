"""A cluster of `chainkeeper up`."""

import json
import os
import subprocess

from .servers import PROGRAM, SetupError, wait_until

CHAIN = """
[cluster]
partitions = 4
[network]
subscriber_prefixes = ["100.64.0.0/10"]
[[function]]
type = "nat"
public_prefixes = ["198.18.0.0/24"]
"""


class LocalCluster:
    def __init__(self, directory, config_text):
        self.directory = directory
        self.config_path = directory / "chain.toml"
        self.events_directory = directory / "cluster/events"
        os.environ["CHAINKEEPER_CLUSTER_DIR"] = str(directory / "cluster")
        self.run_command("up", "--config", self.write_config(config_text))

    def write_config(self, config_text):
        self.config_path.write_text(config_text)
        return self.config_path

    def run_command(self, *arguments, check=True, timeout=100):
        result = subprocess.run(
            [PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments}: {result.stdout}{result.stderr}")
        return result

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def start_gateway(self):
        """Its VXLAN peers are 127.0.0.2 (inside) and 127.0.0.3."""
        log_path = self.directory / "gateway.log"
        subprocess.Popen(
            [
                PROGRAM,
                "gateway",
                "--mode=vxlan",
                "--listen=127.0.0.1",
                "--inside-peer=127.0.0.2",
                "--inside-peer-mac=02:00:00:00:00:01",
                "--outside-peer=127.0.0.3",
                "--outside-peer-mac=02:00:00:00:00:02",
            ],
            stdout=subprocess.DEVNULL,
            stderr=log_path.open("w"),
        )
        wait_until(lambda: "forwarding" in log_path.read_text(), "the gateway started")
