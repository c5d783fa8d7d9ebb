"""The cases of maintenance.py that replace the cluster key."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from ..blackbox.fixture import Argument, wait_until
from .hosts import GATEWAY_HOST, UNITS, Hosts
from .maintenance_client import MaintenanceClient


def create_key(hosts: Hosts, name: str) -> Argument:
    hosts.run_command("a", "keygen", hosts.directory / name)
    return hosts.directory / name


def get_next_step(hosts: Hosts) -> str | None:
    step: str | None = hosts.read_json("b", "key", "status")[0]["next_step"]
    return step


def run_step(hosts: Hosts, names: tuple[str, ...], *step: Argument) -> list[bool]:
    return [hosts.read_json(host, "key", *step)[0]["complete"] for host in names]


def rotate_key(hosts: Hosts, client: MaintenanceClient) -> None:
    """Each step is refused while any kind of process lacks the previous one."""
    new_key, other_key = create_key(hosts, "new.key"), create_key(hosts, "other.key")
    listed = {process["name"].split("[")[0].split("@")[0]
              for process in hosts.read_json("c", "key", "status")[0]["processes"]}
    assert listed >= {"controller", "collector", "radius", "127.0.0.1", "d:store:0", "d:instance:0"}
    for step in ("activate", "retire"):
        assert "run `key add` first" in hosts.run_command("a", "key", step, expected_status=2)
    run_step(hosts, ("d",), "add", other_key)
    assert "third key" in hosts.run_command("a", "key", "add", new_key, expected_status=2)
    assert run_step(hosts, ("d",), "cancel") == [True]

    assert run_step(hosts, ("a", "c", "d"), "add", new_key) == [False] * 3
    assert get_next_step(hosts) == "add"
    refusal = hosts.run_command("a", "key", "activate", expected_status=2)
    assert all(name in refusal for name in ("127.0.0.1 at", "controller", "b:store:0")), refusal
    assert run_step(hosts, ("b", GATEWAY_HOST, "b"), "add", new_key) == [False, True, True]
    hosts.run_command("a", "key", "retire", expected_status=2)
    client.wait_for_progress()

    # A paused listener cannot say that it has the key.
    hosts.processes["radius@d"].send_signal(signal.SIGSTOP)
    assert "(no answer)" in hosts.run_command("a", "key", "activate", expected_status=2)
    hosts.processes["radius@d"].send_signal(signal.SIGCONT)
    assert run_step(hosts, ("a", "b", "c", GATEWAY_HOST), "activate") == [False] * 4
    refusal = hosts.run_command("a", "key", "retire", expected_status=2)
    assert all(name in refusal for name in ("collector", "radius")), refusal
    assert run_step(hosts, ("d",), "activate") == [True]
    assert get_next_step(hosts) == "retire"
    client.wait_for_progress()

    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda host: run_step(hosts, (host,), "retire"), hosts.names))
    assert get_next_step(hosts) is None
    old_key = hosts.directory / "old.key"
    assert all(old_key.read_text().strip() not in hosts.get_path(host, "key").read_text()
               for host in hosts.names)
    assert "different key" in hosts.run_command("a", "status", "--key-file", old_key,
                                                expected_status=2)
    hosts.run_command("a", "status", "--key-file", new_key)
    hosts.run_command("a", "key", "add", old_key, expected_status=2)

    # A tool that restores the old file must not bring the key back.
    current = hosts.get_path("c", "key").read_text()
    shutil.copy(old_key, hosts.get_path("c", "key"))
    hosts.wait_for_log("collector@c", "keeping the current keys")
    client.wait_for_progress()
    hosts.get_path("c", "key").write_text(current)
    assert all(hosts.processes[unit].poll() is None for unit in UNITS)


def rotate_key_with_crashes(hosts: Hosts, client: MaintenanceClient) -> None:
    """A host loses every process while each step has reached only some hosts."""
    for step, victim in ((("add", create_key(hosts, "new.key")), "a"), (("activate",), "b"),
                         (("retire",), "d")):
        run_step(hosts, hosts.names[:2], *step)
        old_pids = hosts.list_node_pids("c")
        os.kill(old_pids["instance"], signal.SIGKILL)
        for unit in hosts.list_units(victim):
            hosts.stop_unit(unit, signal.SIGKILL)
        client.wait_for_progress()
        for unit in hosts.list_units(victim):
            hosts.start_unit(unit)
        run_step(hosts, hosts.names[2:], *step)
        wait_until(lambda: run_step(hosts, ("a",), *step) == [True], "the step was complete")
        hosts.wait_until_healthy()
    assert get_next_step(hosts) is None


def cut_off_old_key(hosts: Hosts, client: MaintenanceClient) -> None:
    """Host d misses a forced rotation. Its open connections end, and it returns with the file."""
    others = tuple(host for host in hosts.names if host != "d")
    hosts.run_command("a", "drain", "d")
    run_step(hosts, others, "add", create_key(hosts, "new.key"))
    for host in others:
        hosts.run_command(host, "key", "activate", "--force")
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda host: run_step(hosts, (host,), "retire", "--force"), others))
    wait_until(lambda: {node["state"] for node in hosts.get_status()["nodes"]
                        if node["name"].startswith("d:")} == {"dead"}, "host d was cut off")
    assert "copy the key file" in hosts.run_command("d", "block", "192.0.2.1", expected_status=2)
    client.wait_for_progress()
    shutil.copy(hosts.get_path("a", "key"), hosts.get_path("d", "key"))
    hosts.wait_until_healthy()
