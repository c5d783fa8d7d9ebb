"""The cases of maintenance.py that upgrade to the program of tests/next_release."""

import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..blackbox.fixture import PROGRAM, wait_until
from ..blackbox.record import Json
from .hosts import GATEWAY_HOST, SERVERS, UNITS, Hosts
from .maintenance_client import MaintenanceClient

OLD_PROGRAM = Path(PROGRAM).with_name("chainkeeper_tally")
NEW_PROGRAM = Path(PROGRAM).with_name("chainkeeper_tally_next")
OLD_VERSIONS, NEW_VERSIONS = (8, "tally 0"), (9, "tally 1")


def install_package(hosts: Hosts, program: Path, names: tuple[str, ...]) -> None:
    for host in names:
        hosts.install_program(host, program)
        hosts.run_command(host, "upgrade", "--prepare")


def start_units(hosts: Hosts, host: str) -> None:
    for unit in hosts.list_units(host):
        hosts.start_unit(unit)


def restart_server(hosts: Hosts, host: str) -> None:
    hosts.run_command(host, "drain", hosts.network.addresses[host])
    for unit in hosts.list_units(host):
        hosts.stop_unit(unit)
    start_units(hosts, host)
    hosts.wait_until_healthy()


def replace_gateway(hosts: Hosts, client: MaintenanceClient) -> None:
    """The routes move to another gateway first, as they do with --announce."""
    unit = UNITS[-1]
    old_gateway, old_name = hosts.processes[unit], hosts.gateway[0]
    (hosts.directory / f"{unit}.log").unlink()
    hosts.gateway = (f"127.0.1.{old_gateway.pid % 200 + 1}", hosts.gateway[1])
    hosts.start_unit(unit)
    hosts.wait_for_log(unit, "is forwarding")
    client.switch_gateway(hosts.gateway)
    old_gateway.terminate()
    old_gateway.wait()
    hosts.run_command(GATEWAY_HOST, "gateway", "forget", old_name)


def cut_power(hosts: Hosts, client: MaintenanceClient, host: str) -> None:
    """No peer is notified. Traffic must resume without the host."""
    address = hosts.network.addresses[host]
    hosts.network.set_drop_rules([f"ip saddr {address}", f"ip daddr {address}"])
    for unit in hosts.list_units(host):
        hosts.stop_unit(unit, signal.SIGKILL)
    client.wait_for_progress()
    client.wait_for_progress()
    hosts.network.set_drop_rules([])


def get_versions(hosts: Hosts) -> tuple[int, str]:
    report = hosts.read_json(GATEWAY_HOST, "upgrade")[0]
    return report["protocol_version"], report["state_versions"][-1]


def read_tally(hosts: Hosts) -> dict[str, Counter[str]]:
    tables: dict[str, Counter[str]] = {}
    for row in hosts.read_json(GATEWAY_HOST, "state", "--function=tally"):
        tables.setdefault(row["table"], Counter())[row["key"]] = row["value"]
    return tables


def check_tally(hosts: Hosts, client: MaintenanceClient) -> None:
    tables = read_tally(hosts)
    assert tables["counts"] + tables["wide_counts"] == client.count_packets()
    assert not tables["counts"].keys() & tables["wide_counts"].keys()
    assert (tables["sum"] + tables["next_sum"]).total() == 2 * client.count_packets().total()


def list_builds(status: Json) -> set[str]:
    return {node["build"] for node in status["nodes"] if node["state"] != "dead"}


def upgrade_and_roll_back(hosts: Hosts, client: MaintenanceClient) -> None:
    old_builds = list_builds(hosts.get_status())
    install_package(hosts, NEW_PROGRAM, hosts.names)
    for host in SERVERS:
        assert "may lack protocol 9" in hosts.run_command("a", "upgrade", "--finalize",
                                                          expected_status=2)
        restart_server(hosts, host)
    assert "127.0.0.1 at" in hosts.run_command("a", "upgrade", "--finalize", expected_status=2)
    replace_gateway(hosts, client)
    wait_until(lambda: not list_builds(hosts.get_status()) & old_builds, "no old process ran")
    client.wait_for_progress()
    assert get_versions(hosts) == OLD_VERSIONS and read_tally(hosts).keys() == {"counts", "sum"}

    for program in (OLD_PROGRAM, NEW_PROGRAM):
        install_package(hosts, program, hosts.names)
        for host in SERVERS:
            restart_server(hosts, host)
        replace_gateway(hosts, client)
        if program == OLD_PROGRAM:
            wait_until(lambda: list_builds(hosts.get_status()) == old_builds, "all had rolled back")
            client.wait_for_progress()
    for _ in range(2):
        hosts.run_command("c", "upgrade", "--finalize")
    assert get_versions(hosts) == NEW_VERSIONS

    # The first configuration must not bring the old rows back.
    old_sum = read_tally(hosts)["sum"]
    assert not hosts.read_json("a", "reload", "--config",
                               hosts.directory / "chain.toml")[0]["changed"]
    restart_server(hosts, "b")
    client.wait_for_progress()
    assert read_tally(hosts)["sum"] == old_sum

    hosts.install_program(GATEWAY_HOST, OLD_PROGRAM)
    for arguments in (["status"], ["store", "--memory-only"], ["instance"], ["collector"]):
        listen = [f"--listen={hosts.network.addresses[GATEWAY_HOST]}:0"] * (arguments != ["status"])
        assert "the upgrade is final" in hosts.run_command(GATEWAY_HOST, *arguments, *listen,
                                                           expected_status=1)
    hosts.install_program(GATEWAY_HOST, NEW_PROGRAM)


def upgrade_with_host_deaths(hosts: Hosts, client: MaintenanceClient) -> None:
    def restore_power(host: str) -> None:
        start_units(hosts, host)
        hosts.wait_until_healthy()

    def lose_last_host_of_build(host: str) -> None:
        hosts.run_command(host, "scale", "chain", len(SERVERS))
        hosts.run_command(host, "move", "chain", "--fraction=0.5", f"--to={host}:instance:0")
        client.wait_for_progress()
        cut_power(hosts, client, host)

    # The only host that has the new program dies. It must have had no work.
    install_package(hosts, NEW_PROGRAM, ("a",))
    hosts.run_command("a", "drain", "a")
    for unit in hosts.list_units("a"):
        hosts.stop_unit(unit)
    start_units(hosts, "a")
    wait_until(lambda: "stay idle" in str(hosts.get_status()), "the new build was idle")
    cut_power(hosts, client, "a")

    # The first host of the new build dies, and the last one of the old build.
    install_package(hosts, NEW_PROGRAM, hosts.names)
    restore_power("a")
    lose_last_host_of_build("a")
    restore_power("a")
    for host in ("b", "d"):
        restart_server(hosts, host)
    lose_last_host_of_build("c")
    restore_power("c")

    # The first host of a rollback dies.
    install_package(hosts, OLD_PROGRAM, ("b",))
    restart_server(hosts, "b")
    lose_last_host_of_build("b")
    install_package(hosts, NEW_PROGRAM, ("b",))
    restore_power("b")
    assert get_versions(hosts) == OLD_VERSIONS

    # The controller's host dies as the groups switch.
    replace_gateway(hosts, client)

    def count_revisions() -> Counter[str]:
        return Counter({host: (hosts.directory / f"controller@{host}.log").read_text()
                        .count("is at revision") for host in ("a", "b")})

    with ThreadPoolExecutor() as executor:
        earlier_counts = count_revisions()
        command = executor.submit(hosts.run_command, "d", "upgrade", "--finalize")
        while not count_revisions() - earlier_counts:
            assert not command.done() or not command.exception(), command.exception()
            time.sleep(0.002)
        victim, = count_revisions() - earlier_counts
        cut_power(hosts, client, victim)
        restore_power(victim)
        command.result()
    assert get_versions(hosts) == NEW_VERSIONS
    cut_power(hosts, client, "c")
    restore_power("c")
