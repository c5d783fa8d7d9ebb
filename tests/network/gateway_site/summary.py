"""Formats the reports of a run. As a program, it formats the files `run.json` that it is given."""

import json
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from statistics import median

from .board import Json

CPU_STATES = ("user", "kernel", "steal", "disk", "idle")
MAX_MESSAGE_COUNT = 6


def select_reports(run: Json, role: str) -> list[Json]:
    return [report for report in run["reports"] if report["role"] == role]


def select_trials(reports: list[Json], index: int) -> list[Json]:
    """Omits the machines that have restarted since the trial's start."""
    return [report["trials"][str(index)] for report in reports if str(index) in report["trials"]]


def is_checked(run: Json) -> bool:
    return all(edge["routers"]["checked"] for edge in select_reports(run, "edge"))


def sum_counts(parts: Iterable[Json]) -> Counter[str]:
    total: Counter[str] = Counter()
    for part in parts:
        total.update(part)
    return +total  # Without the zeros.


def format_milliseconds(microseconds: list[int]) -> str:
    values = min(microseconds), median(microseconds), max(microseconds)
    return "/".join(f"{value / 1000:.0f}" for value in values)


def format_delays(trials: list[Json]) -> str:
    delays = (f"{name} {format_milliseconds([trial['latency_us'][name] for trial in trials])}"
              for name in ("p50", "p99", "max"))
    return (f"{'  '.join(delays)}  lost {sum(trial['lost'] for trial in trials)} of "
            f"{sum(trial['sent'] for trial in trials)}  routers' lag "
            f"{format_milliseconds([trial['max_send_lag_us'] for trial in trials])}")


def format_role(role: str, trials: list[Json]) -> list[str]:
    keys = sorted({key for trial in trials for key in trial["rates"]})
    medians = {key: median(trial["rates"].get(key, 0) for trial in trials) for key in keys}

    def format_percent(key: str) -> str:
        return f"{100 * medians.get(key, 0):.0f}"

    processes = [f"{name} {format_percent(f'process.{name}.user')}+"
                 f"{format_percent(f'process.{name}.kernel')}"
                 for name in sorted({key.split(".")[1] for key in keys
                                     if key.startswith("process.") and medians[key] >= 0.005})]
    max_steal = max(trial["rates"].get("cpu.steal", 0) for trial in trials)
    return [f"  {role:8}" + " ".join(f"{state} {format_percent('cpu.' + state)}"
                                     for state in CPU_STATES)
            + f" (max steal {100 * max_steal:.0f}) | {', '.join(processes)}",
            " " * 10 + " ".join(f"{key[4:]} {value:.0f}" for key, value in medians.items()
                                if key.startswith("net.") and value >= 1)]


def format_trial(run: Json, index: int) -> list[str]:
    routers = [edge["routers"]["trials"][index] for edge in select_reports(run, "edge")]
    forwarded_rate = sum(trial["packets_per_second"] for trial in routers)
    lines = [f"{run['rates'][index] / 1e6:g} Mpps ({forwarded_rate / 1e6:.3f} forwarded): "
             + format_delays(routers)]
    for role in ("host", "edge", "shard", "control"):
        if trials := select_trials(select_reports(run, role), index):
            lines += format_role(role, trials)
    messages = sum_counts(trial["messages"] for trial in select_trials(run["reports"], index))
    change_count = sum(count for text, count in messages.items() if "leading " in text)
    lines.append(f"  leader changes per minute: {60 * change_count / run['duration']:.0f}")
    lines += [f"    {count} x {text}" for text, count in messages.most_common(MAX_MESSAGE_COUNT)]
    for report in run["reports"]:
        if packets := report.get("packets", {}).get(str(index)):
            lines.append(f"  {report['name']}, packets (kB) per second: " + ", ".join(
                f"{kind} {count} ({kilobytes})" for kind, (count, kilobytes)
                in sorted(packets.items(), key=lambda item: -item[1][0]) if count >= 10))
    return lines


def format_totals(run: Json) -> list[str]:
    edges = select_reports(run, "edge")
    totals = {key: sum(edge["routers"][key] for edge in edges) for key in (
        "sent", "unmatched", "mistranslated", "reordered", "dropped_by_routers", "missing",
        "signatures_planted")}
    chain_drops = sum_counts(edge["gateway"]["chain_drops"] for edge in edges)
    gateway_drops = sum_counts(edge["gateway"]["gateway_drops"] for edge in edges)
    seconds = list(zip(*(edge["routers"]["seconds"] for edge in edges)))
    return [
        f"whole run: checked {is_checked(run)}, lost {totals['missing'] - chain_drops.total()}, "
        + ", ".join(f"{key} {count}" for key, count in totals.items())
        + f", planted alerts {select_reports(run, 'control')[0]['planted_alerts']}",
        f"  chain drops {dict(chain_drops)}; gateway drops {dict(gateway_drops)}",
        f"  longest delay by second from {edges[0]['routers']['start_time']:.0f}: " + " ".join(
            str(max(edge["latency_us"]["max"] for edge in second) // 1000) for second in seconds)]


def format_summary(run: Json) -> str:
    run = json.loads(json.dumps(run))  # All keys become strings, as in a file.
    lines = [f"{run['name']}: {len(run['reports'])} of {run['machine_count']} machines reported. "
             "Delays are ms, as min/median/max of the edges. Machines are medians, in percent of "
             "a core (processes: user+kernel) and packets/s."]
    for index in range(len(run["rates"])):
        lines += format_trial(run, index)
    return "\n".join(lines + format_totals(run)) + "\n"


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(format_summary(json.loads(Path(argument).read_text())))
