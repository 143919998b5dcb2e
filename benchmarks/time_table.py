#!/usr/bin/env python3
"""Runs a scenario as real processes, and prints in Markdown where the time goes.

The tables are the floors of tools/airtime_floor.py (which needs numpy and scipy), the phases of
delivery, the airtime by cause, and what the nodes' threads and radios do.
The threads are measured after the warm-up. Build the binary with the workspace's release profile:
without link-time optimization, 600 nodes saturate 32 cores.
"""

import argparse
import contextlib
import json
import random
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from thread_usage import Sample, compute_busy_fraction, subtract_lists, take_sample

FLOOR_TOOL = Path(__file__).parent.parent / "tools" / "airtime_floor.py"
HEADER_PATH = "record/header.json"
# In the clock ticks of /proc/stat.
STEAL_INDEX = 7
STATE_SAMPLE_INTERVAL_S = 0.001
# The last sample must precede the end, at which the nodes are killed.
END_MARGIN_S = 2
MIN_SHOWN_THREAD_SHARE = 0.00005
DISK_STATE = "disk"
SEND_STATE = "a full socket"
# By a part of the name of the kernel function in which a thread sleeps.
WAIT_CAUSES = {
    "sock_alloc_send": SEND_STATE,
    "sk_stream_wait_memory": SEND_STATE,
    "futex": "another thread",
    "poll": "input or a timer",
    "unix_stream": "input",
    "nanosleep": "a timer",
}

Report = dict[str, Any]


@dataclass
class Usage:
    first: Sample
    last: Sample
    # By thread name, the number of samples in each state.
    states: dict[str, Counter[str]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist yet")
    parser.add_argument("run_options", nargs=argparse.REMAINDER, help="of `firemesh run`")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    if directory.exists():
        parser.error(f"output_directory {directory} exists already")
    # A missing package must show before the run.
    subprocess.run([sys.executable, FLOOR_TOOL, "--help"], check=True, stdout=subprocess.DEVNULL)
    command = [arguments.binary, "run", arguments.scenario, "--output", directory]
    with subprocess.Popen([*command, *arguments.run_options], stdout=sys.stderr) as run:
        usage = measure_usage(run, directory)
    # Exit status 1 is a broken promise, which is a result. Any other is a failed measurement.
    if usage is None or run.returncode not in (0, 1):
        sys.exit(f"firemesh run ended with status {run.returncode}")
    report = json.loads((directory / "report.json").read_text())
    if report["traced_pairs"] is None:
        sys.exit("no pair was shown after the warm-up")
    overhead = f"--overhead={read_header(directory)['channel']['frame_overhead_bytes']}"
    subprocess.run([sys.executable, FLOOR_TOOL, arguments.scenario, overhead], check=True)
    print_summary(report, usage)
    print_phases(report)
    print_airtime(report)
    print_threads(usage)
    print_nodes(report, usage, json.loads((directory / "nodes.json").read_text()))


def measure_usage(run: subprocess.Popen[bytes], directory: Path) -> Usage | None:
    """Returns `None` if the run ends before it starts its scenario."""
    nodes_path = directory / "nodes.json"
    while not (directory / HEADER_PATH).exists():
        if run.poll() is not None:
            return None
        time.sleep(0.1)
    # The header may be incomplete at the instant of its creation.
    time.sleep(0.1)
    header = read_header(directory)
    start_s = header["start_unix_ms"] / 1000
    time.sleep(max(0, start_s + header["warmup_s"] - time.time()))
    first = take_sample(nodes_path)
    threads = list(first.threads)
    states: defaultdict[str, Counter[str]] = defaultdict(Counter)
    while time.time() < start_s + header["duration_s"] - END_MARGIN_S:
        process_id, thread_id, name = random.choice(threads)
        # The scenario may kill the node at any moment.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            states[name][read_state(Path(f"/proc/{process_id}/task/{thread_id}"))] += 1
        time.sleep(STATE_SAMPLE_INTERVAL_S)
    return Usage(first, take_sample(nodes_path), states)


def read_header(directory: Path) -> Any:
    return json.loads((directory / HEADER_PATH).read_text())["header"]


def read_state(task: Path) -> str:
    state = (task / "stat").read_text().rpartition(")")[2].split()[0]
    function = (task / "wchan").read_text()
    if state == "D":
        return DISK_STATE
    if state == "R" or function == "0":
        return "runnable"
    return next((cause for part, cause in WAIT_CAUSES.items() if part in function), function)


def list_increments(usage: Usage) -> list[tuple[int, str, float, float]]:
    """Returns each thread's process, name, and shares of time on a processor and in a run queue."""
    elapsed_ns = (usage.last.time_s - usage.first.time_s) * 1e9
    increments = []
    for key in usage.first.threads.keys() & usage.last.threads.keys():
        cpu_ns, wait_ns, _ = subtract_lists(usage.last.threads[key], usage.first.threads[key])
        increments.append((key[0], key[2], cpu_ns / elapsed_ns, wait_ns / elapsed_ns))
    return increments


def print_summary(report: Report, usage: Usage) -> None:
    latency, late = report["latency_ms"], report["late_pairs"]
    ticks = subtract_lists(usage.last.ticks, usage.first.ticks)
    print(
        f"{report['scenario']}, seed {report['seed']}, {report['duration_s']:.0f} s: "
        f"p50 {latency['p50']} ms, p99 {latency['p99']} ms, last {latency['max']} ms, "
        f"{late['count']} late pairs ({late['fraction']:.4%}). The machine was "
        f"{compute_busy_fraction(usage.first, usage.last):.0%} busy, which includes "
        f"{ticks[STEAL_INDEX] / sum(ticks):.0%} that its host took. The harness lagged by "
        f"{report['harness']['lag_ms_max']} ms at most.\n"
    )


def print_phases(report: Report) -> None:
    traced = report["traced_pairs"]
    names = {"Slowest 1%": traced["slowest_percent"], "Late": traced["late"]}
    groups = {name: group for name, group in names.items() if group}
    statistic_names = ["mean", "p50", "p90", "p99", "max"]
    rows = []
    for phase, distribution in report["latency_phases_ms"].items():
        row = [f"`{phase}`", *(f"{distribution[name]:.0f}" for name in statistic_names)]
        for group in groups.values():
            fraction = group["fraction_by_largest_phase"].get(phase, 0)
            row.append(f"{group['mean_ms_by_phase'][phase]:.0f} ({fraction:.0%})")
        rows.append(row)
    total = [f"{traced['latency_ms'][name]:.0f}" for name in statistic_names]
    total += [f"{sum(group['mean_ms_by_phase'].values()):.0f}" for group in groups.values()]
    titles = [f"{name}: mean (largest in)" for name in groups]
    title = f"Phase, ms, {traced['count']} pairs of {traced['hop_count_mean']:.1f} hops"
    print_table([title, *statistic_names, *titles], [*rows, ["Total", *total]])


def print_airtime(report: Report) -> None:
    airtime = report["airtime"]
    shares = airtime["utilization_by_cause"] | {"total": airtime["utilization"]}
    print_table(["Cause", "Airtime"], ([name, f"{share:.1%}"] for name, share in shares.items()))


def print_threads(usage: Usage) -> None:
    shares = defaultdict(list)
    for _, name, cpu_share, wait_share in list_increments(usage):
        shares[name].append((cpu_share, wait_share))
    rows = []
    for name in sorted(shares, key=lambda name: -sum(cpu for cpu, _ in shares[name])):
        cpu_share, wait_share = map(statistics.fmean, zip(*shares[name], strict=True))
        states = usage.states[name]
        disk_share, send_share = (
            states[state] / max(states.total(), 1) for state in (DISK_STATE, SEND_STATE)
        )
        busy_shares = [cpu_share, wait_share, disk_share, send_share]
        if sum(busy_shares) >= MIN_SHOWN_THREAD_SHARE:
            cells = [f"{share:.2%}" for share in (*busy_shares, 1 - sum(busy_shares))]
            causes = [state for state, _ in states.most_common(1)]
            rows.append([name, *cells, "".join(causes), str(states.total())])
    titles = ["Computing", "Run queue", "Disk", "Full socket", "Waiting", "Mostly for", "Samples"]
    print_table(["Thread", *titles], rows)


def print_nodes(report: Report, usage: Usage, nodes: list[dict[str, Any]]) -> None:
    """The last column shows whether the late observers had more work or less processor time."""
    cpu_shares: defaultdict[int, float] = defaultdict(float)
    wait_shares: defaultdict[int, float] = defaultdict(float)
    for process_id, _, cpu_share, wait_share in list_increments(usage):
        cpu_shares[process_id] += cpu_share
        wait_shares[process_id] += wait_share
    late_process_ids = [nodes[node["id"]]["pid"] for node in report["late_pairs"]["top_observers"]]
    rows = []
    for name, shares in {"Computing": cpu_shares, "Run queue": wait_shares}.items():
        deciles = statistics.quantiles(shares.values(), n=10, method="inclusive")
        cells = [f"{share:.2%}" for share in (deciles[4], deciles[8], max(shares.values()))]
        late_shares = [shares[key] for key in late_process_ids if key in shares]
        rows.append([name, *cells, f"{statistics.fmean(late_shares):.2%}" if late_shares else ""])
    for name, key in {"Radio on air": "on_air", "Radio waits for the air": "waiting"}.items():
        radio_shares = report["airtime"]["radio_time_fraction"][key]
        rows.append([name, *(f"{radio_shares[rank]:.2%}" for rank in ("p50", "p90", "max")), ""])
    print_table(["Share of a node's time", "p50", "p90", "max", "Most often late"], rows)


def print_table(titles: list[str], rows: Iterable[list[str]]) -> None:
    for row in (titles, ["---"] * len(titles), *rows):
        print(f"| {' | '.join(row)} |")
    print()


if __name__ == "__main__":
    main()
