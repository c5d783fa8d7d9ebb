"""Runs programs for the tests of installed files."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


def get_build_directory() -> Path:
    return Path(os.environ["CHAINKEEPER"]).resolve().parents[1]


class InstallationTest(unittest.TestCase):
    """Gives each test an empty working directory outside the checkout."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_command(self, *arguments: str | Path) -> str:
        """Returns the standard output. Fails the test unless the exit status is 0."""
        result = subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, f"{arguments}:\n{result.stdout}{result.stderr}")
        return result.stdout
