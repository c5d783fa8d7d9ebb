"""Runs `check` and `command` on the input that a new operator gives them."""

import io
import json
import subprocess
import tarfile

from ..blackbox.chain import Chain
from ..blackbox.fixture import PROGRAM, ClusterTest

NETWORK = '[network]\nsubscriber_prefixes = ["100.64.0.0/10"]\n'


class CheckCommandTest(ClusterTest):
    def run_program(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([PROGRAM, *arguments], env=self.environment, cwd=self.directory,
                              capture_output=True, text=True)

    def check_chain(self, text: str) -> subprocess.CompletedProcess[str]:
        (self.directory / "checked.toml").write_text(text)
        return self.run_program("check", "--config", "checked.toml")

    def check_rules(self, name: str, content: bytes) -> subprocess.CompletedProcess[str]:
        (self.directory / name).write_bytes(content)
        return self.check_chain(f'{NETWORK}[[function]]\ntype = "ids"\nrules = ["{name}"]\n')

    def test_feed_archive_loads_whole_or_not_at_all(self) -> None:
        def make_rule(sid: int) -> bytes:
            return f'alert tcp any any -> any any (content:"evil"; sid:{sid};)'.encode()

        def make_archive(members: dict[str, bytes], mode: str, tar_format: int) -> bytes:
            output = io.BytesIO()
            with tarfile.open(fileobj=output, mode=mode, format=tar_format) as archive:
                for name, content in members.items():
                    member = tarfile.TarInfo(name)
                    member.size = len(content)
                    archive.addfile(member, io.BytesIO(content))
            return output.getvalue()

        members = {"rules/LICENSE": b"text", "rules/a.rules": make_rule(1),
                   "rules/._a.rules": b"\0\5\x16\7", "rules/disabled.rules": b"# none\n",
                   "rules/\u00e9.rules": b"\xef\xbb\xbf" + make_rule(2) + b"\r\n",
                   f"rules/{'b' * 120}.rules": make_rule(3) + b"\n" + make_rule(4)}
        for tar_format in (tarfile.GNU_FORMAT, tarfile.PAX_FORMAT):
            result = self.check_rules("feed.tar.gz", make_archive(members, "w:gz", tar_format))
            self.assertIn("4 rules loaded, 0 skipped", result.stdout, result.stderr)
            self.assertNotIn("is empty", result.stdout)
        for content, cause in (
                (make_archive(members, "w", tarfile.GNU_FORMAT)[:1550], "truncated"),
                (make_archive({"LICENSE": b"text"}, "w", tarfile.GNU_FORMAT), "no member")):
            result = self.check_rules("feed.tar", content)
            self.assertEqual(result.returncode, 2)
            self.assertIn(cause, result.stderr)

    def test_feed_archive_loads_as_its_extracted_files(self) -> None:
        output = io.BytesIO()
        with tarfile.open(fileobj=output, mode="w") as archive:
            for name, sids in (("rules/a.rules", [1, 2, 3]), ("v2/b.txt", [4, 5]), ("c.txt", [6]),
                               ("./rules/a.rules", [1])):
                content = "".join(f'alert tcp any any -> any any (content:"evil"; sid:{sid};)\n'
                                  for sid in sids).encode()
                member = tarfile.TarInfo(name)
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))
            for name, link_type, target in (
                    ("b", tarfile.SYMTYPE, "../v2/b.txt"), ("c", tarfile.LNKTYPE, "c.txt"),
                    ("alias", tarfile.SYMTYPE, "a.rules"), ("loop", tarfile.SYMTYPE, "loop.rules")):
                member = tarfile.TarInfo(f"rules/{name}.rules")
                member.type, member.linkname = link_type, target
                archive.addfile(member)
        result = self.check_rules("feed.tar", output.getvalue())
        self.assertIn("4 rules loaded, 0 skipped", result.stdout, result.stderr)
        self.assertIn("loop.rules) is a link to no file", result.stdout)

    def test_empty_rule_file_is_named(self) -> None:
        self.assertIn("local.rules is empty", self.check_rules("local.rules", b"# none\n").stdout)

    def test_more_prefixes_than_a_reload_takes_are_refused(self) -> None:
        for count, expected_status in ((20_000, 0), (60_000, 2)):
            prefixes = [f"10.{index >> 8}.{index & 255}.0/25" for index in range(count)]
            result = self.check_chain(f"[network]\nsubscriber_prefixes = {json.dumps(prefixes)}\n"
                                      '[[function]]\ntype = "scan_detector"\n')
            self.assertEqual(result.returncode, expected_status, result.stderr)
        self.assertIn("use fewer prefixes", result.stderr)

    def test_command_that_does_nothing_exits_with_2(self) -> None:
        self.start_cluster(Chain(("nat", "scan_detector"), 2, instance_count=1), [])
        for function, command, expected_status in (
                ("nat", {"map": 3074}, 2), ("scan_detector", {"action": "blok"}, 2),
                ("scan_detector", {"action": "unblock", "address": "100.64.0.7"}, 2),
                ("scan_detector", {"action": "block", "address": "100.64.0.7"}, 0)):
            result = self.run_program("command", function, "100.64.0.7", json.dumps(command))
            self.assertEqual(result.returncode, expected_status, (command, result.stderr))
