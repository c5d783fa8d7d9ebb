"""The chain under test: the parameters of the models, and the configuration that has them."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

ALL_FUNCTIONS = ("nat", "scan_detector", "rate_limiter", "ids")
ONE_SEGMENT = dict.fromkeys(ALL_FUNCTIONS, "chain")

# Each range is a /16, identified by the text that starts its addresses.
DEFAULT_PLAN_RANGE = "100.64."
LIMITED_PLAN_RANGE = "100.65."
AGGREGATE_PLAN_RANGE = "100.66."
IPV6_RANGE = "fd00:"
SUBSCRIBER_RANGES = (DEFAULT_PLAN_RANGE, LIMITED_PLAN_RANGE, AGGREGATE_PLAN_RANGE, IPV6_RANGE)
POOL_RANGE = "198.18."

SCAN_THRESHOLD = 40
ATTEMPT_TIMEOUT_SECONDS = 3
LIMITED_BITS_PER_SECOND = 16_000
LIMITED_BURST_BYTES = 3000
SIGNATURES = {9001: b"first-signature!", 9002: b"<<second/signature>>"}

# No test lasts an hour, so no flow, source or bucket expires. Only the limited plan drops.
FUNCTION_SETTINGS = {
    "nat": f"""public_prefixes = ["{POOL_RANGE}0.0/20"]
udp_timeout = "3600s"
tcp_transitory_timeout = "3600s"
""",
    "scan_detector": f"""threshold = {SCAN_THRESHOLD}
window = "3600s"
block_duration = "3600s"
short_flow_timeout = "3600s"
""",
    "rate_limiter": f"""rate = "1Gbit/s"
burst = "1000MB"
idle_timeout = "3600s"
[[function.plan]]
prefixes = ["{LIMITED_PLAN_RANGE}0.0/16"]
rate = "{LIMITED_BITS_PER_SECOND // 1000}kbit/s"
burst = "{LIMITED_BURST_BYTES // 1000}kB"
[[function.plan]]
prefixes = ["{AGGREGATE_PLAN_RANGE}0.0/16"]
aggregate_rate = "1Gbit/s"
aggregate_burst = "1000MB"
""",
    "ids": 'rules = ["chain.rules"]\nstream_depth = 0\n',
}


@dataclass(frozen=True)
class Chain:
    functions: tuple[str, ...] = ALL_FUNCTIONS
    partition_count: int = 16
    instance_count: int = 2
    window: str = "64MiB"
    has_live_clock: bool = False
    replica_count: int = 3
    shard_count: int = 1
    has_ipv6: bool = False
    settings: Mapping[str, str] = field(default_factory=dict)  # Overrides FUNCTION_SETTINGS.
    extra_rules: str = ""
    segments: Mapping[str, str] = field(default_factory=dict)  # By function.

    def write_config(self, directory: Path) -> Path:
        (directory / "chain.rules").write_text(self.extra_rules + "".join(
            f'alert tcp any any -> any any (msg:"{sid}"; content:"{text.decode()}"; sid:{sid};)\n'
            for sid, text in SIGNATURES.items()))
        ipv6_prefix = f', "{IPV6_RANGE}:/16"' if self.has_ipv6 else ""
        settings = {**FUNCTION_SETTINGS, **self.settings}
        config = (f'[cluster]\npartitions = {self.partition_count}\nwindow = "{self.window}"\n'
                  f'replicas = {self.replica_count}\n\n'
                  f'[network]\nsubscriber_prefixes = ["{DEFAULT_PLAN_RANGE}0.0/10"{ipv6_prefix}]\n')
        for name in self.functions:
            config += (f'\n[[function]]\ntype = "{name}"\ninstances = {self.instance_count}\n'
                       f'shards = {self.shard_count}\n')
            if name in self.segments:
                config += f'segment = "{self.segments[name]}"\n'
            config += settings[name]
            if name == "scan_detector":
                # With a live clock, a fault must not delay a reply beyond the timeout.
                seconds = 600 if self.has_live_clock else ATTEMPT_TIMEOUT_SECONDS
                config += f'attempt_timeout = "{seconds}s"\n'
        path = directory / "chain.toml"
        path.write_text(config)
        return path


def is_subscriber(address: str) -> bool:
    return address.startswith(SUBSCRIBER_RANGES)


def format_address(address_range: str, index: int) -> str:
    return f"{address_range}{index // 250}.{index % 250 + 1}"
