"""Runs the commands of docs/first-deployment.md, from the package, on three servers in namespaces.

Each server writes to its own overlay of this machine's files. Exit status: 0, 1 for a failure, or
77 without the permission to create namespaces.
"""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import urllib.request
from contextlib import suppress
from pathlib import Path

from ..blackbox.fixture import PROGRAM, ROOT_DIRECTORY, wait_until
from ..scenarios.access_network import START, encode_attributes
from .topology import EXIT_SKIPPED, SANDBOX_COMMAND, Network, can_create_sandbox, run_in

ADDRESSES = ("10.0.0.1", "10.0.0.2", "10.0.0.3")
END_MARKER = "exit status of the block:"


class Server:
    """Has one shell, as its operator does."""

    def __init__(self, address: str, directory: Path, package: Path) -> None:
        self.directory = directory / address
        self.directory.mkdir()
        shutil.copy(package, self.directory)
        self.shell = subprocess.Popen(
            ["ip", "netns", "exec", address, "unshare", "--mount", "bash"], cwd=self.directory,
            env={"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", "LOG_PREFIX": str(self.directory)},
            text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        # The machine has the other packages already, and the sandbox reaches no mirror.
        self.run_script(f"""
            mount -t tmpfs run /run
            for name in etc usr var; do
              mkdir /run/$name /run/$name.work
              mount -t overlay -o lowerdir=/$name,upperdir=/run/$name,workdir=/run/$name.work \\
                overlay /$name
            done
            rm -rf /etc/apt/sources.list /etc/apt/sources.list.d/*
            cp {Path(__file__).with_name("systemctl.py")} /usr/local/bin/systemctl""")

    def run_script(self, script: str, expected_status: int = 0) -> str:
        """Returns the output. The status is that of the last command that has failed."""
        assert self.shell.stdin and self.shell.stdout
        self.shell.stdin.write(f"status=0; trap 'status=$?' ERR\n{{\n{script}\n}} </dev/null\n"
                               f'echo "{END_MARKER}$status"\n')
        self.shell.stdin.flush()
        output = ""
        while END_MARKER not in output:
            line = self.shell.stdout.readline()
            assert line, output
            output += line
        output, status = output.split(END_MARKER)
        assert int(status) == expected_status, f"{self.directory.name}:\n{script}\n{output}"
        return output


def follow_page(servers: dict[str, Server]) -> str:
    """Returns the output of the last block."""
    page = (ROOT_DIRECTORY / "docs/first-deployment.md").read_text()
    blocks = re.findall(r"^On (.*):\n\n```sh\n((?s:.*?))```", page, re.MULTILINE)
    assert len(blocks) == page.count("```sh")
    for names, script in blocks:
        for address in ADDRESSES if names == "every server" else names.split(" and "):
            output = servers[address].run_script(script)
            print(output, end="")
        for address in ADDRESSES if "chainkeeper-setup" in script else ():
            shutil.copy(servers[ADDRESSES[0]].directory / f"site/{address}.tar",
                        servers[address].directory / "host.tar")
    return output


def check_preflight_failures(server: Server) -> None:
    server.run_script("chainkeeper keygen other.key")
    for flag, expected in (("--address=10.0.0.9", {"address"}), ("--data-dir=/absent", {"disk"}),
                           ("--key-file=other.key", {"key", "cluster"}),
                           ("--etcd=https://10.0.0.1:2379,https://10.0.0.1:1", {"etcd"})):
        output = server.run_script(f"chainkeeper preflight --json --timeout=2s {flag}", 1)
        report = json.loads(output)
        assert {check["check"] for check in report["checks"]
                if check["result"] == "failed"} == expected, report


def check_monitoring(server: Server) -> None:
    targets = json.loads(server.run_script("chainkeeper targets"))[0]["targets"]
    node_count = len(json.loads(server.run_script("chainkeeper status --json"))["nodes"])
    assert len(targets) == node_count + 3 + 2 + 2, targets  # Controllers, collectors, listeners.
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for target in targets:
        assert b"chainkeeper_" in opener.open(f"http://{target}/metrics").read()


def check_client_secret(server: Server) -> None:
    """Only the named client may use the tests' secret."""
    server.run_script(f"""
        (umask 077; echo 'a shared secret' >client-secret; touch radius.log)
        chainkeeper radius --listen={ADDRESSES[0]}:1813 \\
          --secret-file=/etc/chainkeeper/radius-secret \\
          --client-secret-file=127.0.0.2=client-secret &>radius.log &""")
    wait_until(lambda: "listening" in (server.directory / "radius.log").read_text(), "it listened")
    request = encode_attributes(
        [(40, START.to_bytes(4)), (44, b"session"), (8, socket.inet_aton("100.64.0.9"))], 1)
    with socket.socket(type=socket.SOCK_DGRAM) as other, \
            socket.socket(type=socket.SOCK_DGRAM) as named:
        named.bind(("127.0.0.2", 0))
        named.settimeout(30)
        for client in (other, named):
            client.sendto(request, (ADDRESSES[0], 1813))
        named.recv(2048)
    wait_until(lambda: "bad_secret" in (server.directory / "radius.log").read_text(),
               "the other client was refused")


def list_blocks(page_name: str) -> list[str]:
    page = (ROOT_DIRECTORY / "docs" / page_name).read_text()
    return re.findall(r"```sh\n((?s:.*?))```", page)


def check_replacement(first: Server, directory: Path, package: Path) -> None:
    """Follows docs/deployment.md for the last server."""
    def has_problem(text: str) -> bool:
        return text in first.run_script("chainkeeper status || true")

    address = ADDRESSES[2]
    while pids := subprocess.check_output(["ip", "netns", "pids", address]).split():
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)
    wait_until(lambda: has_problem(f"etcd at {address}:2379"), "the server was missed")
    (directory / address).rename(directory / "lost")
    on_other, on_new = list_blocks("deployment.md")[1:3]
    steps = list_blocks("first-deployment.md")
    first.run_script(on_other)
    server = Server(address, directory, package)
    shutil.copy(first.directory / f"site/{address}.tar", server.directory / "host.tar")
    for script in (steps[0], on_new, steps[3],
                   "systemctl enable --now chainkeeper-collector chainkeeper-radius"):
        server.run_script(script)
    wait_until(lambda: not has_problem("\n! ") and has_problem("healthy"), "it was replaced")


def check_planned_stop_commands(server: Server) -> None:
    commands = re.findall(r"^# stop.*\n((?s:.*?))^# start", list_blocks("saved-state.md")[0],
                          re.MULTILINE)[0]
    assert int(server.run_script(commands)) > 0


def run_check() -> None:
    directory = Path(tempfile.mkdtemp(prefix="chainkeeper-first-deployment-"))
    directory.chmod(0o755)
    print(f"After a failure, the logs are in {directory}", flush=True)
    subprocess.run(["cpack", "--config", Path(PROGRAM).parents[1] / "CPackConfig.cmake",
                    "-DCPACK_COMPONENTS_ALL=runtime"], cwd=directory, check=True)
    package, = directory.glob("chainkeeper_*.deb")
    Network(ADDRESSES[0], ADDRESSES[1:])
    for address in ADDRESSES:  # As on a real link, the checksums of tunnels are complete.
        run_in(address, "ethtool", "--offload", "uplink", "tx", "off")
    servers = {address: Server(address, directory, package) for address in ADDRESSES}
    output = follow_page(servers)
    assert re.search(r"nat_block.*100\.64\.0\.7", output) and re.search(r"Health +healthy", output)
    first = servers[ADDRESSES[0]]
    assert "can run the chain" in first.run_script("chainkeeper preflight")
    check_preflight_failures(first)
    check_monitoring(first)
    check_client_secret(first)
    first.run_script("nft --check --file /usr/share/chainkeeper/gateway-filter.nft")
    check_replacement(first, directory, package)
    check_planned_stop_commands(servers[ADDRESSES[1]])
    shutil.rmtree(directory, ignore_errors=True)  # Running processes can create files.


def main() -> int:
    if os.getpid() == 1:
        run_check()
        return 0
    if not can_create_sandbox():
        return EXIT_SKIPPED
    return subprocess.call([*SANDBOX_COMMAND, sys.executable, "-m",
                            "tests.network.first_deployment"])


if __name__ == "__main__":
    sys.exit(main())
