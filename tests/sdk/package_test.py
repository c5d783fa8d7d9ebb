"""Builds the Debian packages, and uses them unpacked."""

import json
import re
import shutil
import subprocess
from pathlib import Path

from tests.sdk.support import InstallationTest, get_build_directory


def list_dead_links(directory: Path) -> list[str]:
    return [f"{page.name}: {target}" for page in directory.rglob("*.md")
            for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
            if not (page.parent / target).exists()]


class PackageTest(InstallationTest):
    def test_unpacked_package_runs_a_chain_and_has_valid_units(self) -> None:
        self.run_command("cpack", "--config", get_build_directory() / "CPackConfig.cmake")
        for package in self.directory.glob("*.deb"):
            self.run_command("dpkg-deb", "--extract", package, "root")
        (package,) = self.directory.glob("chainkeeper_*.deb")
        dependencies = self.run_command("dpkg-deb", "--field", package, "Depends")
        self.assertIn("libsodium23", dependencies)
        self.assertNotIn("etcd-server", dependencies)
        root = self.directory / "root"
        self.assertTrue((root / "usr/lib/cmake/chainkeeper/chainkeeper-config.cmake").is_file())
        self.assertTrue((root / "usr/share/doc/chainkeeper/installation.md").is_file())
        self.assertEqual(list_dead_links(root / "usr/share/doc/chainkeeper"), [])

        program = root / "usr/bin/chainkeeper"
        if b"__asan_init" not in program.read_bytes():  # AddressSanitizer replaces jemalloc.
            self.assertIn("libjemalloc2", dependencies)
        version = self.run_command("dpkg-deb", "--field", package, "Version").strip()
        self.assertIn(f"chainkeeper {version} build", self.run_command(program, "--version"))
        changelog = (root / "usr/share/doc/chainkeeper/CHANGELOG.md").read_text()
        self.assertIn(f"\n## {version}", changelog)
        config = f"--config={root}/usr/share/chainkeeper/examples/chain.toml"
        self.run_command(program, "generate", config, "--packets=20000", "--output=input.pcap")
        summary = self.run_command(program, "run", config, "--input=input.pcap", "--output-dir=out",
                                   "--json")
        self.assertTrue(json.loads(summary)["verified"])

        unit_directory = root / "usr/lib/systemd/system"
        units = [path.name.replace("@", "@0") for path in unit_directory.glob("*.service")]
        self.assertEqual(len(units), 8)
        # After a power cut, no cluster restarts unless etcd outlasts an address that arrives late.
        etcd_settings = (unit_directory / "etcd.service.d/chainkeeper.conf").read_text().split()
        self.assertLessEqual({"After=network-online.target", "Restart=always"}, set(etcd_settings))
        shutil.copy("/lib/systemd/system/sysinit.target", unit_directory)
        # An unknown key causes only a warning, so the output must be empty too.
        result = subprocess.run(["systemd-analyze", "verify", f"--root={root}", *units],
                                cwd=self.directory, capture_output=True, text=True)
        self.assertEqual((result.returncode, result.stdout + result.stderr), (0, ""))
