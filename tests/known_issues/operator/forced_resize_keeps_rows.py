"""The plan and the block of a /64 subscriber stay after `reload --force` has made it part of a /56.

One reload removes the prefix, and the next adds it with a range. Neither `unblock` nor
`subscriber release` then removes the rows. --control adds the prefix without the range.
"""

import json
from pathlib import Path

from ..sandbox import compare_results
from .site_harness import (
    IS_CONTROL, NAT, RATE_LIMITER, SCAN_DETECTOR, Site, format_chain, run_in_namespaces)

IPV4_PREFIX, IPV6_PREFIX = "100.64.0.0/10", "2001:db8:100::/40"
RANGE = f'[[network.range]]\nprefixes = ["{IPV6_PREFIX}"]\nsubscriber_prefix_length = 56\n'
ADDRESS = "2001:db8:100:705::1"


def write_chain(site: Site, prefixes: list[str], suffix: str = "") -> Path:
    return site.write_config(format_chain([NAT, SCAN_DETECTOR, RATE_LIMITER], 2, prefixes) + suffix)


def run_case(site: Site) -> int:
    del site.environment["CHAINKEEPER_KEY_FILE"]  # `up` creates its own key.
    site.start_local_cluster(
        write_chain(site, [IPV4_PREFIX, IPV6_PREFIX]), "--failure-timeout=300ms")
    site.check_command("subscriber", "set-plan", ADDRESS, "gold")
    site.check_command("block", ADDRESS)
    site.check_command("reload", "--config", write_chain(site, [IPV4_PREFIX]))
    path = write_chain(site, [IPV4_PREFIX, IPV6_PREFIX], "" if IS_CONTROL else RANGE)
    site.check_command("reload", "--force", "--config", path)
    site.show_command("unblock", ADDRESS)
    site.check_command("subscriber", "release", ADDRESS)
    rows = map(json.loads, site.check_command("state", "--json").stdout.splitlines())
    return compare_results(
        [], [row["table"] for row in rows if row["table"] in ("assigned_plans", "blocks")])


run_in_namespaces(run_case)
