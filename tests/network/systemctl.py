#!/usr/bin/env python3
"""Replaces systemctl on a test's server: starts units from their files, without their sandbox."""

import os
import pwd
import re
import shlex
import socket
import subprocess
import sys
from pathlib import Path


def read_settings(path: Path) -> list[tuple[str, str]]:
    return re.findall(r"^(\w+)=(.*)$", path.read_text().replace("\\\n", " "), re.MULTILINE)


def start_unit(name: str) -> None:
    settings = [(key, value.replace("%H", socket.gethostname()).replace("%p", name))
                for key, value in read_settings(Path(f"/lib/systemd/system/{name}.service"))]
    user = pwd.getpwnam(dict(settings)["User"])
    environment = {"PATH": "/usr/bin", "HOME": user.pw_dir}
    for key, value in settings:
        if key == "Environment":
            environment.update([value.partition("=")[::2]])
        elif key == "EnvironmentFile" and (value[0] != "-" or Path(value[1:]).exists()):
            environment.update(read_settings(Path(value.lstrip("-"))))
    command = re.sub(r"\$\{?(\w+)\}?", lambda match: environment.get(match[1], ""),
                     dict(settings)["ExecStart"])
    with open(f"{os.environ['LOG_PREFIX']}-{name}.log", "ab") as log:
        subprocess.Popen(shlex.split(command), env=environment, user=user.pw_uid, group=user.pw_gid,
                         extra_groups=[], cwd="/", stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                         start_new_session=True)


if sys.argv[1] == "restart" or sys.argv[1:3] == ["enable", "--now"]:
    for unit in sys.argv[2:]:
        if not unit.startswith("--"):
            start_unit(unit)
