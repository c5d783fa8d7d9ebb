"""`config`, and the commands that precede a cluster and its key."""

import json

from ..blackbox.chain import Chain
from ..blackbox.fixture import ClusterTest


class ConfigCommandTest(ClusterTest):
    def test_config_prints_the_running_files_and_not_the_edited_ones(self) -> None:
        key_path = self.directory / "key"
        self.environment["CHAINKEEPER_KEY_FILE"] = str(key_path)
        chain = Chain(("ids",), partition_count=1, instance_count=1)
        self.run_command("check", "--config", chain.write_config(self.directory))
        self.run_command("config", expected_status=2)
        self.run_command("keygen", key_path)
        self.environment["CHAINKEEPER_AUTHENTICATE_PACKETS"] = "yes"
        self.run_command("config", expected_status=2)
        self.environment["CHAINKEEPER_AUTHENTICATE_PACKETS"] = "1"  # Every link then uses TLS.
        self.start_cluster(chain, [])

        paths = [self.config_path, self.directory / "chain.rules"]
        texts = [path.read_text() for path in paths]
        edited_texts = [text + "# {edited}\n" for text in texts]
        for path, text in zip(paths, edited_texts):
            path.write_text(text)
        for expected in (texts, edited_texts):
            self.assertEqual([self.run_command("config"),
                              self.run_command("config", "--file", "chain.rules")], expected)
            version = json.loads(
                self.run_command("reload", "--config", self.config_path, "--json"))["version"]
        self.assertEqual(json.loads(self.run_command("config", "--json")),
                         {"version": version, "text": edited_texts[0], "files": ["chain.rules"]})
        self.run_command("config", "--file", "unknown", expected_status=2)
