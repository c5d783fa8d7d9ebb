"""The servers of docs/first-deployment.md, each in namespaces of its own.

The files of the package come from the checkout, and the program from $CHAINKEEPER. Each server
writes to overlays of /etc, /usr and /var. `systemctl` is a script that starts a unit's ExecStart.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ..sandbox import SetupError

ROOT_DIRECTORY = Path.cwd()
PROGRAM = os.path.abspath(os.environ.get("CHAINKEEPER", "build/release/bin/chainkeeper"))
IS_CONTROL = "--control" in sys.argv
ADDRESSES = ("10.0.0.1", "10.0.0.2", "10.0.0.3")
START_TIME = time.monotonic()

SYSTEMCTL = r'''#!/usr/bin/python3
"""Runs a unit with its drop-ins, After, User, EnvironmentFile, ExecStart and Restart."""
import fnmatch, os, pwd, re, shlex, signal, socket, subprocess, sys, time
from pathlib import Path
ENABLED, RUNNING = Path("/var/enabled-units"), Path("/run/units")
def read_settings(path):
    return re.findall(r"^(\w+)=(.*)$", path.read_text().replace("\\\n", " "), re.MULTILINE)
def run_unit(name):
    template, _, instance = name.partition("@")
    file_name = template + "@" * bool(instance) + ".service"
    paths = [Path("/lib/systemd/system", file_name)]
    for root in ("/lib", "/etc"):
        paths += sorted(Path(root, "systemd/system", file_name + ".d").glob("*.conf"))
    settings = [(key, value.replace("%H", socket.gethostname()).replace("%p", template)
                 .replace("%i", instance)) for path in paths for key, value in read_settings(path)]
    if any(key == "After" and "network-online.target" in value for key, value in settings):
        while not Path("/run/network-online").exists():
            time.sleep(0.05)
    user = pwd.getpwnam(dict(settings)["User"])
    while True:
        environment = {"PATH": "/usr/bin", "HOME": user.pw_dir}
        for key, value in settings:
            if key == "Environment":
                environment.update([value.partition("=")[::2]])
            elif key == "EnvironmentFile" and (value[0] != "-" or Path(value[1:]).exists()):
                environment.update(read_settings(Path(value.lstrip("-"))))
        command = re.sub(r"\$\{?(\w+)\}?", lambda match: environment.get(match[1], ""),
                         dict(settings)["ExecStart"])
        limit = [] if "LimitNOFILE" in dict(settings) else ["prlimit", "--nofile=1024:"]
        status = subprocess.call([*limit, *shlex.split(command)],
                                 env=environment, user=user.pw_uid, group=user.pw_gid,
                                 extra_groups=[], cwd="/")
        print(f"systemd: {name} exited with {status}", flush=True)
        if not {"always": True, "on-failure": status != 0, "on-abnormal": status < 0}.get(
                dict(settings)["Restart"]):
            return
        time.sleep(1)
def list_processes(name):
    path = RUNNING / name
    return subprocess.run(["pgrep", "--session", path.read_text()], capture_output=True,
                          text=True).stdout.split() if path.exists() else []
def start_unit(name):
    if not list_processes(name):
        with open(f"/var/log/{name}.log", "ab") as log:
            process = subprocess.Popen([sys.argv[0], "run", name], stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, start_new_session=True)
        (RUNNING / name).write_text(str(process.pid))
def stop_unit(name):
    deadline = time.monotonic() + 30
    number = signal.SIGTERM
    while process_ids := list_processes(name):
        for process_id in process_ids:
            try:
                os.kill(int(process_id), number)
            except ProcessLookupError:
                pass
        time.sleep(0.05)
        number = signal.SIGKILL if time.monotonic() > deadline else 0
    (RUNNING / name).unlink(missing_ok=True)
ENABLED.mkdir(exist_ok=True)
RUNNING.mkdir(exist_ok=True)
action, *patterns = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
names = [name for pattern in patterns for name in
         (fnmatch.filter(os.listdir(RUNNING), pattern) if "*" in pattern else [pattern])]
if action == "run":
    run_unit(names[0])
if action == "boot":
    action, names = "start", os.listdir(ENABLED)
for name in names if action in ("stop", "restart", "try-restart") else ():
    stop_unit(name)
for name in names if action in ("start", "restart", "try-restart", "enable") else ():
    if action == "enable" or name == "etcd":
        (ENABLED / name).touch()
    start_unit(name)
'''


def log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_shell(command):
    subprocess.run(["bash", "-ec", command], check=True)


def poll_until(predicate, timeout, interval=0.2):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval)
    return None


def wait_until(predicate, description, timeout=40, interval=0.2):
    if result := poll_until(predicate, timeout, interval):
        return result
    raise SetupError(f"timed out after {timeout} s before {description}")


def report_result(expected, actual, is_correct):
    print(f"expected {expected}, got {actual}")
    return 0 if is_correct else 1


class Server:
    """A machine whose disk is `directory`. The package is installed, and no unit is enabled."""

    def __init__(self, address, directory):
        self.address = address
        self.directory = Path(tempfile.mkdtemp(prefix=address + "-", dir=directory))
        self.directory.chmod(0o755)
        self.home = self.directory / "home"
        self.home.mkdir()
        (self.directory / "systemctl").write_text(SYSTEMCTL)
        self.power_on()
        self.run(
            f"""
            install -m 755 {self.directory}/systemctl /usr/local/bin/systemctl
            cd {ROOT_DIRECTORY}
            ln -s {directory}/chainkeeper /usr/bin/chainkeeper
            install -m 755 packaging/chainkeeper-setup /usr/bin
            cp -r packaging/systemd/* /lib/systemd/system
            mkdir -p /usr/share/chainkeeper
            cp -r examples monitoring packaging/environment /usr/share/chainkeeper
            systemd-sysusers $PWD/packaging/sysusers.conf
            install -d -o chainkeeper -g chainkeeper -m 750 /var/lib/chainkeeper"""
        )

    def power_on(self, uptime_seconds=3, address_delay_seconds=0):
        """The monotonic clock starts at `uptime_seconds`, as after a real boot. The server gets its
        address, and reaches network-online.target, `address_delay_seconds` after network.target."""
        offset = uptime_seconds - int(time.monotonic())
        number = self.address.split(".")[-1]
        self.process = subprocess.Popen(
            [
                "unshare",
                "--net",
                "--mount",
                "--uts",
                "--pid",
                "--fork",
                "--mount-proc",
                "--time",
                f"--monotonic={offset}",
                "--kill-child",
                "bash",
                "-ec",
                f"""
                hostname server-{number}
                mount -t tmpfs run /run
                for name in etc usr var; do
                  mkdir -p $name $name.work
                  mount -t overlay -o lowerdir=/$name,upperdir=$name,workdir=$name.work \
                    overlay /$name
                done
                echo mounted
                while true; do sleep 1000 & wait; done""",
            ],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stdin=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        if not (self.process.stdout and self.process.stdout.readline()):
            raise SetupError(f"{self.address} did not mount its overlays")
        self.process_id = int(
            Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text()
        )
        (self.directory.parent / f"{self.address}.pid").write_text(str(self.process_id))
        run_shell(
            f"""ip link add port{number} master switch up type veth \
                        peer name uplink address 02:00:00:00:01:{int(number):02x} \
                        netns {self.process_id}"""
        )
        self.run(
            f"""
            ip link set lo up
            ip link set uplink up
            ethtool --offload uplink tx off >/dev/null
            add_address() {{
              ip address add {self.address}/24 dev uplink; touch /run/network-online
            }}
            if [ {address_delay_seconds} = 0 ]; then add_address
            else (sleep {address_delay_seconds}; add_address) &>/dev/null & fi
            [ ! -e /usr/local/bin/systemctl ] || systemctl boot"""
        )

    def power_off(self):
        """No process closes a connection."""
        run_shell(f"ip link delete port{self.address.split('.')[-1]}")
        os.kill(self.process_id, signal.SIGKILL)
        self.process.wait()

    def run(self, script, check=True, timeout=120):
        """Runs `script` as root with the variables of step 4. Returns the CompletedProcess."""
        prefix = (
            f"cd {self.home}; if [ -e /etc/chainkeeper/chainkeeper.env ]; then "
            "set -a; . /etc/chainkeeper/chainkeeper.env; set +a; fi\n"
        )
        result = subprocess.run(
            [
                "nsenter",
                "--target",
                str(self.process_id),
                "--net",
                "--mount",
                "--uts",
                "--pid",
                "--time",
                "bash",
                "-ec",
                prefix + script,
            ],
            capture_output=True,
            text=True,
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            env={"PATH": "/usr/local/bin:/usr/sbin:/usr/bin", "HOME": str(self.home)},
        )
        if check and result.returncode != 0:
            raise SetupError(f"{self.address}: {script}\n{result.stdout}{result.stderr}")
        return result

    def get_status(self):
        output = self.run("chainkeeper status --json", check=False).stdout
        return json.loads(output) if output.strip() else {}


class Site:
    def __init__(self, directory):
        self.directory = directory
        shutil.copy(PROGRAM, directory / "chainkeeper")
        run_shell(
            """
            ip link set lo up
            ip link add switch up type bridge
            ip address add 10.0.0.254/24 dev switch"""
        )
        self.servers = {address: Server(address, directory) for address in ADDRESSES}
        self.first, self.second, self.third = self.servers.values()

    def follow_page(self, last_step=7, replacements=()):
        """Runs steps 2 to `last_step` of docs/first-deployment.md, after `replacements`."""
        page = (ROOT_DIRECTORY / "docs/first-deployment.md").read_text()
        for old_text, new_text in replacements:
            page = page.replace(old_text, new_text)
        for step, text in re.findall(r"^## (\d)\.((?s:.*?))(?=^## )", page, re.MULTILINE):
            blocks = re.findall(r"^On (.*):\n\n```sh\n((?s:.*?))```", text, re.MULTILINE)
            for names, script in blocks if 2 <= int(step) <= last_step else ():
                for address in ADDRESSES if names == "every server" else names.split(" and "):
                    self.last_output = self.servers[address].run(script).stdout
                for server in self.servers.values() if "chainkeeper-setup" in script else ():
                    self.copy_archive(server)

    def copy_archive(self, server):
        shutil.copy(self.first.home / f"site/{server.address}.tar", server.home / "host.tar")

    def cut_power(self, address_delay_seconds=0):
        """Boots the servers again, and restores the devices of step 7."""
        for server in self.servers.values():
            server.power_off()
        for server in self.servers.values():
            server.power_on(address_delay_seconds=address_delay_seconds)
        time.sleep(address_delay_seconds + 0.5)
        page = (ROOT_DIRECTORY / "docs/first-deployment.md").read_text()
        for server, name in ((self.third, "remote"), (self.second, "subscriber")):
            server.run(re.findall(rf"^ip netns add {name}\n(?s:.*?)onlink$", page, re.MULTILINE)[0])

    def is_ping_answered(self):
        return (
            self.second.run(
                "ip netns exec subscriber ping -c 1 -w 2 192.0.2.1", check=False
            ).returncode
            == 0
        )
