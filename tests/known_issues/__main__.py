"""Runs one script of cases.txt in new namespaces, as a test that expects the script's bug.

A script exits with 1 if its bug shows, with 0 if the product is correct, and with 2 if its set-up
failed. With --control it leaves out the bug's trigger.

Exit status: 0 if the bug shows, 1 if the bug of a deterministic case is gone, and otherwise 77.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from ..network.topology import EXIT_SKIPPED, SANDBOX_COMMAND, can_create_sandbox
from .sandbox import EXIT_BUG, EXIT_CORRECT

TIMEOUT_SECONDS = 240


def kill_sandbox(process: subprocess.Popen) -> None:
    """Kills process 1 of the namespaces. `unshare` exits after the last of their processes."""
    with suppress(FileNotFoundError, ProcessLookupError):
        for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
            os.kill(int(pid), signal.SIGKILL)


def run_script(script: Path, arguments: list[str]) -> tuple[int | None, str]:
    """Returns the exit status, which is None after TIMEOUT_SECONDS, and the output."""
    module = ".".join([__package__, *script.with_suffix("").parts])
    with tempfile.TemporaryDirectory(prefix="chainkeeper-") as directory:
        os.chmod(directory, 0o755)  # Some processes run as other users.
        environment = {name: value for name, value in os.environ.items()
                       if not name.startswith("CHAINKEEPER_")} | {"TMPDIR": directory}
        # The sandbox ends with this process, and yields the CPUs to the tests that can fail.
        with subprocess.Popen(
                ["nice", "-n", "5", "setpriv", "--pdeathsig", "KILL", *SANDBOX_COMMAND,
                 sys.executable, "-B", "-u", "-m", module, *arguments], env=environment,
                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                text=True, errors="replace") as process:
            try:
                output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
                return process.returncode, output
            except subprocess.TimeoutExpired:
                kill_sandbox(process)
                return None, process.communicate()[0]
            except KeyboardInterrupt:
                kill_sandbox(process)
                process.wait()
                raise


def skip_case(reason: str) -> int:
    print(f"SKIPPED: {reason}")
    return EXIT_SKIPPED


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.known_issues", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=["deterministic", "timing"])
    parser.add_argument("script", type=Path, help="relative to tests/known_issues")
    parser.add_argument("arguments", nargs=argparse.REMAINDER, help="for the script")
    options = parser.parse_args()
    if not (Path(__file__).parent / options.script).is_file():
        parser.error(f"tests/known_issues/{options.script} does not exist")
    if not can_create_sandbox():
        return skip_case("this needs root, and permission to create namespaces")
    exit_status, output = run_script(options.script, options.arguments)
    print(output, end="")
    if exit_status is None:
        return skip_case(f"the script did not finish within {TIMEOUT_SECONDS} s")
    # Python also exits with 1 after an uncaught exception.
    if exit_status == EXIT_BUG and "Traceback (most recent call last)" not in output:
        print("The known bug shows, as expected.")
        return 0
    if exit_status != EXIT_CORRECT:
        return skip_case(f"the set-up failed with exit status {exit_status}")
    if options.kind == "timing":
        return skip_case("the bug did not show: the script missed its race, or the bug is gone")
    print(f"FAILED: the bug is gone. Turn {options.script} into an ordinary test, and delete it "
          "from tests/known_issues/cases.txt and from the known issues of README.md.")
    return 1


sys.exit(main())
