"""A prefix that returns after a planned stop moves to other partitions, and its blocks do not rest.

The prefix is drained and removed, the cluster is saved and restored, and a reload adds the prefix
again behind a new one. --control omits the planned stop; that reload is then refused.
"""
import json
import time

from .site_harness import (
    IS_CONTROL,
    Traffic,
    format_chain,
    format_subscriber,
    log,
    report_result,
    run_in_namespaces,
)

KEPT, RETURNING, ADDED = "198.18.0.0/28", "198.19.0.0/28", "198.18.1.0/29"


def write_chain(site, prefixes, drained_prefixes=()):
    return site.write_config(
        format_chain(
            [
                f'type = "nat"\npublic_prefixes = {json.dumps(prefixes)}\n'
                f"drained_prefixes = {json.dumps(list(drained_prefixes))}\n"
            ]
        )
    )


def list_holders(mappings):
    return {
        (public[0], (public[1] - 1024) // 512): subscriber[0]
        for subscriber, public in mappings.items()
    }


def run_case(site):
    site.start_cluster(write_chain(site, [KEPT, RETURNING]).read_text(), controller_hosts=["ops"])
    traffic = Traffic(site, requests_per_second=500, subscriber_count=400)
    earlier_holders = list_holders(traffic.collect_mappings(1.5))
    traffic.is_sending = False
    last_use_time = time.monotonic()
    site.check_command("reload", "--config", write_chain(site, [KEPT, RETURNING], [RETURNING]))
    site.check_command("reload", "--config", write_chain(site, [KEPT]))
    if not IS_CONTROL:
        site.check_command("save", "--state-dir", site.directory / "set")
        site.restart_nodes_with_empty_etcd()
        site.check_command(
            "init", "--config", site.directory / "chain.toml", "--state-dir", site.directory / "set"
        )
        site.restart_process("collector-gw")
        time.sleep(2)
    site.show_command("reload", "--config", write_chain(site, [KEPT, ADDED, RETURNING]))
    traffic.get_subscriber = lambda index: (format_subscriber(1000 + index % 1200), 5000)
    traffic.is_sending = True
    later_holders = list_holders(traffic.collect_mappings(3))
    reused_blocks = earlier_holders.keys() & later_holders.keys()
    log(len(earlier_holders), "earlier and", len(later_holders), "later leases")
    return report_result(
        "no block with a second holder within block_reuse_delay (120 s)",
        f"{len(reused_blocks)} within {time.monotonic() - last_use_time:.0f} s",
        not reused_blocks,
    )


run_in_namespaces(run_case)
