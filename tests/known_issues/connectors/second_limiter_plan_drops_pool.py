"""With two rate limiters, a subscriber keeps the plan `business` but is outside that plan's pool.

`subscriber set-plan` changes only the other limiter's plan. The control leaves that change out.
"""

from . import harness

SUBSCRIBER = "100.64.0.1"
TABLES = """[[function.pool]]
name = "business"
public_prefixes = ["198.19.0.1/32"]
plans = ["business"]
[[function]]
type = "rate_limiter"
[[function.plan]]
name = "basic"
[[function.plan]]
name = "fast"
[[function]]
type = "rate_limiter"
name = "second_limiter"
[[function.plan]]
name = "business"
"""


def check_pool(directory):
    cluster = harness.Cluster(directory)
    cluster.start_cluster(harness.make_config(later_tables=TABLES))
    cluster.start_gateway()
    cluster.run_command(
        "subscriber", "set-plan", SUBSCRIBER, "business", "--function=second_limiter")
    if not harness.IS_CONTROL:
        cluster.run_command("subscriber", "set-plan", SUBSCRIBER, "fast", "--function=rate_limiter")
    return "198.19.0.1", cluster.translate_packet(SUBSCRIBER)[0][0]


harness.run_case(check_pool)
