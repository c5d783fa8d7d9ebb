"""Every command takes --json."""

import json
import re

from .deployment import DeploymentTest


class JsonFlagTest(DeploymentTest):
    def list_commands_without_flag(self, *command: str) -> list[str]:
        text = self.run_command(*command, "--help")
        names = re.findall(r"^  ([a-z-]+) ", text.partition("Subcommands:")[2].split("\n\n")[0],
                           re.MULTILINE)
        if not names:
            return [] if "  --json " in text else [" ".join(command)]
        return [found for name in names
                for found in self.list_commands_without_flag(*command, name)]

    def test_every_command_has_the_flag(self) -> None:
        self.assertEqual(self.list_commands_without_flag(), [])

    def test_keygen_and_a_node_print_json(self) -> None:
        key_path = self.directory / "new.key"
        self.assertEqual(json.loads(self.run_command("keygen", key_path, "--json")),
                         {"path": str(key_path)})
        self.start_etcd(self.reserve_etcd_urls())
        self.start_node("store:0", "--json")
        self.wait_for_log("store:0", '{"id":"127.0.0.1:')
