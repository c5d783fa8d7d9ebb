"""The part of every case that runs inside the namespaces of __main__.py."""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path
from typing import Callable, NoReturn

EXIT_CORRECT, EXIT_BUG, EXIT_SETUP_FAILED = 0, 1, 2


class SetupError(Exception):
    """The case did not reach the state in which its bug shows."""


def run_main(main: Callable[[Path], int]) -> NoReturn:
    """Exits with the status that `main(directory)` returns, or with 2 after an exception."""
    try:
        if os.getpid() != 1:  # The cases mount file systems and change the network.
            raise SetupError("start this case with `python3 -m tests.known_issues`")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        exit_status = main(Path(tempfile.gettempdir()))
    except Exception:
        traceback.print_exc()
        exit_status = EXIT_SETUP_FAILED
    sys.stdout.flush()
    os._exit(exit_status)  # The kernel ends the other processes of the PID namespace.


def compare_results(expected: object, actual: object) -> int:
    """Prints both values, and returns the exit status."""
    print(f"expected {expected}, got {actual}")
    return EXIT_CORRECT if expected == actual else EXIT_BUG
