"""Rows of /64 subscribers stay for ever after their prefix has returned as a range of /56.

One reload removes the prefix and the next adds it with a range, as the refusal of the direct change
advises. `state` then shows a plan and a block for the /56 that have no effect, and that neither
`subscriber release` nor `unblock` removes. --control adds the prefix again without the range.
"""

from .site_harness import (
    IS_CONTROL,
    NAT,
    RATE_LIMITER,
    SCAN_DETECTOR,
    format_chain,
    log,
    report_result,
    run_in_namespaces,
)

IPV4_PREFIX, IPV6_PREFIX = "100.64.0.0/10", "2001:db8:100::/40"
RANGE = f'[[network.range]]\nprefixes = ["{IPV6_PREFIX}"]\nsubscriber_prefix_length = 56\n'
ADDRESS = "2001:db8:100:705::1"


def write_chain(site, prefixes, suffix=""):
    return site.write_config(format_chain([NAT, SCAN_DETECTOR, RATE_LIMITER], 6, prefixes) + suffix)


def read_plans_and_blocks(site):
    return {
        "plans": site.read_rows("rate_limiter", "assigned_plans"),
        "blocks": site.read_rows("scan_detector", "blocks"),
    }


def run_case(site):
    site.start_cluster(
        write_chain(site, [IPV4_PREFIX, IPV6_PREFIX]).read_text(), controller_hosts=["ops"]
    )
    site.check_command("subscriber", "set-plan", ADDRESS, "gold")
    site.check_command("block", ADDRESS)
    site.check_command("reload", "--config", write_chain(site, [IPV4_PREFIX]))
    path = write_chain(site, [IPV4_PREFIX, IPV6_PREFIX], "" if IS_CONTROL else RANGE)
    if site.show_command("reload", "--config", path).returncode == 2:  # A refusal is correct too.
        site.check_command("reload", "--config", write_chain(site, [IPV4_PREFIX, IPV6_PREFIX]))
    log(read_plans_and_blocks(site))
    site.show_command("unblock", ADDRESS)
    site.check_command("subscriber", "release", ADDRESS)
    rows = read_plans_and_blocks(site)
    return report_result(
        "no plan and no block after `unblock` and `subscriber release`",
        rows,
        not any(rows.values()),
    )


run_in_namespaces(run_case)
