"""A subscriber keeps the plan `business` in one limiter, but is outside that plan's pool.

The assignment precedes the reload that adds the pool and a second limiter, which then assigns
`basic`. In the control that limiter has no plan named `business`.
"""

from . import harness

SUBSCRIBER = "100.64.0.1"
POOL = """[[function.pool]]
name = "business"
public_prefixes = ["198.19.0.1/32"]
plans = ["business"]
"""


def format_limiter(name, plan_names):
    text = f'[[function]]\ntype = "rate_limiter"\nname = "{name}"\n'
    return text + "".join(f'[[function.plan]]\nname = "{plan}"\n' for plan in plan_names)


def check_pool(directory):
    first = format_limiter("first", ["business"])
    second = format_limiter("second", ["basic"] if harness.IS_CONTROL else ["basic", "business"])
    cluster = harness.Cluster(directory)
    cluster.start_cluster(harness.make_config(later_tables=first))
    cluster.run_command("subscriber", "set-plan", SUBSCRIBER, "business")
    cluster.reload_config(harness.make_config(later_tables=POOL + first + second))
    cluster.run_command("subscriber", "set-plan", SUBSCRIBER, "basic", "--function=second")
    cluster.start_gateway()
    return "198.19.0.1", cluster.translate_packet(SUBSCRIBER)[0][0]


harness.run_case(check_pool)
