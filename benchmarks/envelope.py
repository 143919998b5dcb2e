#!/usr/bin/env python3
"""Measures the operating envelope, and the largest fleet, with `firemesh sim`.

    envelope.py generate SCENARIO_DIRECTORY
    envelope.py run SCENARIO_DIRECTORY RESULT_DIRECTORY [--shard K/N]
    envelope.py report RESULT_DIRECTORY...

Needs Python 3.11. Only `report` needs a library, matplotlib.
"""

import argparse
import csv
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, fields, replace
from decimal import Decimal
from pathlib import Path
from statistics import median
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
INCIDENT_PATH = REPOSITORY / "scenarios/incident-600.toml"
LONG_FIRE_PATH = REPOSITORY / "scenarios/long-fire-600.toml"
LONG_FIRE_LENGTH_KM = 70
MANIFEST_NAME = "runs.json"
FORMAT_VERSION = 1
DEADLINE_MS = 3000
# The latency in report.json of a pair that was never shown.
NEVER_MS = 10**9
PLOT_LIMIT_MS = 6000
SEEDS = (1, 2, 3)
DURATION_S = 30
# A shorter run has no pair between the warm-up and the last deadline.
MIN_DURATION_S = 15
LOSS_PERCENTS = (0, 20, 30, 40, 45, 50, 55, 60)
FRAME_OVERHEADS_BYTES = (16, 32, 64, 96, 135, 206, 260, 480)
LENGTHS_KM = (40, 70, 100, 115, 130)
FLEET_LADDERS = {"rotating": (150, 300, 600, 900, 1050, 1200, 1350, 1500)}


@dataclass(frozen=True, order=True)
class Point:
    """One scenario under one protocol. The defaults are `incident-600`."""

    protocol: str = "rotating"
    unit_count: int = 600
    loss_percent: int = 40
    frame_overhead_bytes: int = 16
    # The length of a layout like `long-fire-600`, or 0 for the layout of `incident-600`.
    length_km: int = 0

    def get_name(self) -> str:
        layout = f"line{self.length_km}km" if self.length_km else "incident"
        channel = f"loss{self.loss_percent}-overhead{self.frame_overhead_bytes}"
        return f"{layout}-{self.unit_count}-{channel}"


@dataclass(frozen=True)
class Measurement:
    """One seed of one point."""

    seed: int
    duration_s: float
    p50_ms: int
    p99_ms: int
    max_ms: int
    # These three are None above the promised loss, where no pair counts as connected.
    late_pair_count: int | None
    late_fraction: float | None
    connected_pair_fraction: float | None
    airtime_utilization: float
    relay_count: float
    hop_count: int
    passed: bool

    def is_on_time(self) -> bool:
        return self.max_ms <= DEADLINE_MS


Results = dict[Point, list[Measurement]]


@dataclass(frozen=True)
class Series:
    """Points that differ in the field `parameter` of `base` only."""

    name: str
    base: Point
    parameter: str
    values: tuple[int, ...]

    def list_points(self) -> list[Point]:
        changes: list[dict[str, Any]] = [{self.parameter: value} for value in self.values]
        return [replace(self.base, **change) for change in changes]

    def select_results(self, results: Results) -> dict[int, list[Measurement]]:
        pairs = zip(self.values, self.list_points(), strict=True)
        return {value: results[point] for value, point in pairs if point in results}


LOSS_SERIES = Series("loss", Point(), "loss_percent", LOSS_PERCENTS)
FLEET_SERIES = [
    Series(f"fleet-{protocol}", Point(protocol), "unit_count", ladder)
    for protocol, ladder in FLEET_LADDERS.items()
]
ALL_SERIES = [
    LOSS_SERIES,
    Series("overhead", Point(), "frame_overhead_bytes", FRAME_OVERHEADS_BYTES),
    Series("length", Point(), "length_km", LENGTHS_KM),
    *FLEET_SERIES,
]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)

    generate = commands.add_parser("generate", help="write the scenario files and the list of runs")
    generate.add_argument("scenario_directory", type=Path)
    generate.add_argument("--duration-s", type=parse_duration_s, default=DURATION_S)
    series_names = [series.name for series in ALL_SERIES]
    generate.add_argument("--series", nargs="+", choices=series_names, default=series_names)
    generate.add_argument("--max-unit-count", type=parse_positive_integer, default=sys.maxsize)

    run = commands.add_parser("run", help="simulate the runs that have no result yet")
    run.add_argument("scenario_directory", type=Path)
    run.add_argument("result_directory", type=Path)
    run.add_argument("--binary", type=Path, default=REPOSITORY / "target/release/firemesh")
    run.add_argument(
        "--jobs", type=parse_positive_integer, default=len(os.sched_getaffinity(0)), metavar="N"
    )
    run.add_argument(
        "--shard", type=parse_shard, default="1/1", metavar="K/N", help="share K of N, from 1"
    )

    report = commands.add_parser("report", help="write the CSV file and the plots, print tables")
    report.add_argument("result_directories", type=Path, nargs="+", help="searched recursively")
    report.add_argument("--output-directory", type=Path, default=REPOSITORY / "docs")

    arguments = vars(parser.parse_args())
    handlers: dict[str, Callable[..., None]] = {
        "generate": generate_scenarios,
        "run": run_simulations,
        "report": write_report,
    }
    try:
        handlers[arguments.pop("command")](**arguments)
    except (OSError, ValueError) as error:
        parser.exit(2, f"error: {error}\n")


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def parse_duration_s(text: str) -> int:
    if parse_positive_integer(text) < MIN_DURATION_S:
        raise argparse.ArgumentTypeError(f"{text} is below the minimum of {MIN_DURATION_S}")
    return int(text)


def parse_shard(text: str) -> slice:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or not 1 <= int(match[1]) <= int(match[2]):
        raise argparse.ArgumentTypeError(f"{text!r} is not K/N with K from 1 to N")
    return slice(int(match[1]) - 1, None, int(match[2]))


def generate_scenarios(
    scenario_directory: Path, duration_s: int, series: list[str], max_unit_count: int
) -> None:
    points = dict.fromkeys(
        point
        for candidate in ALL_SERIES
        if candidate.name in series
        for point in candidate.list_points()
        if point.unit_count <= max_unit_count
    )
    scenario_directory.mkdir(parents=True, exist_ok=True)
    # With its own copy of the base, the directory works on another machine.
    (scenario_directory / INCIDENT_PATH.name).write_text(INCIDENT_PATH.read_text())
    for point in points:
        path = scenario_directory / f"{point.get_name()}.toml"
        path.write_text(format_scenario(point, duration_s))
    # A run's cost grows with the square of the fleet. Largest first balances jobs and shards.
    runs = [
        {"point": asdict(point), "seed": seed}
        for point in sorted(points, key=lambda point: -point.unit_count)
        for seed in SEEDS
    ]
    write_json(scenario_directory / MANIFEST_NAME, {"runs": runs})
    print(f"{len(runs)} runs in {scenario_directory}")


def format_scenario(point: Point, duration_s: int) -> str:
    layout_path = LONG_FIRE_PATH if point.length_km else INCIDENT_PATH
    groups = tomllib.loads(layout_path.read_text())["group"]
    scale_counts(groups, point.unit_count)
    if point.length_km:
        for group in groups:
            for key in group["layout"].keys() & {"radii_m", "size_m", "from_m", "to_m"}:
                group["layout"][key][0] *= point.length_km / LONG_FIRE_LENGTH_KM
    scenario = {
        "name": point.get_name(),
        "extends": INCIDENT_PATH.name,
        "duration_s": duration_s,
        "channel": {"frame_overhead_bytes": point.frame_overhead_bytes},
        "jammer": [{"pattern": "random", "loss": point.loss_percent / 100}],
        "group": groups,
    }
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in scenario.items())


def scale_counts(groups: list[dict[str, Any]], unit_count: int) -> None:
    """Rounds the cumulative counts, so that the groups add up to exactly `unit_count`."""
    original_total = sum(group["count"] for group in groups)
    original_sum = scaled_sum = 0
    for group in groups:
        original_sum += group["count"]
        group["count"] = round(original_sum * unit_count / original_total) - scaled_sum
        scaled_sum += group["count"]


def format_toml(value: object) -> str:
    if isinstance(value, dict):
        return (
            "{ " + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + " }"
        )
    if isinstance(value, list) and isinstance(value[0], dict):
        return "[\n" + "".join(f"    {format_toml(item)},\n" for item in value) + "]"
    return json.dumps(value)


def run_simulations(
    scenario_directory: Path, result_directory: Path, binary: Path, jobs: int, shard: slice
) -> None:
    runs = read_json(scenario_directory / MANIFEST_NAME)["runs"][shard]
    # A result is reused only if the same binary made it from the same scenario.
    binary_sha256 = hashlib.sha256(binary.read_bytes()).hexdigest()
    result_directory.mkdir(parents=True, exist_ok=True)

    def run_simulation(run: dict[str, Any]) -> bool:
        point, seed = Point(**run["point"]), run["seed"]
        scenario_path = scenario_directory / f"{point.get_name()}.toml"
        result_path = result_directory / f"{point.protocol}-{point.get_name()}-seed{seed}.json"
        inputs = {
            "binary_sha256": binary_sha256,
            "scenario_sha256": hashlib.sha256(scenario_path.read_bytes()).hexdigest(),
        }
        if result_path.exists() and read_json(result_path)["inputs"] == inputs:
            return True
        result_path.unlink(missing_ok=True)
        start_s = time.monotonic()
        with tempfile.TemporaryDirectory(prefix="firemesh-envelope-") as output_directory:
            command = [str(binary.resolve()), "sim", str(scenario_path), "--threads=1"]
            command += [f"--protocol={point.protocol}", f"--seed={seed}"]
            command += [f"--output={output_directory}"]
            # The checker would otherwise start a thread for each core.
            environment = os.environ | {"RAYON_NUM_THREADS": "1"}
            process = subprocess.run(
                command, env=environment, capture_output=True, text=True, check=False
            )
            if process.returncode not in (0, 1):
                message = f"exit status {process.returncode}: {process.stderr or process.stdout}"
                print(f"{result_path.stem}: {message}", file=sys.stderr)
                return False
            report = json.loads(Path(output_directory, "report.json").read_text())
        measurement = extract_measurement(report)
        elapsed_s = round(time.monotonic() - start_s, 1)
        result = {"point": run["point"], "measurement": asdict(measurement)}
        write_json(result_path, result | {"inputs": inputs, "elapsed_s": elapsed_s})
        print(f"{result_path.stem}: p99 {format_ms(measurement.p99_ms)}, {elapsed_s} s", flush=True)
        return True

    with ThreadPoolExecutor(jobs) as executor:
        failure_count = list(executor.map(run_simulation, runs)).count(False)
    if failure_count:
        raise ValueError(f"{failure_count} of {len(runs)} runs gave no result")


def extract_measurement(report: dict[str, Any]) -> Measurement:
    # Up to the promised loss, these are the same pairs as those of `latency_ms`.
    latency_ms = report["latency_all_pairs_ms"]
    has_pairs = report["promises"]["delivery"]["checked"] > 0
    return Measurement(
        seed=report["seed"],
        duration_s=report["duration_s"],
        p50_ms=latency_ms["p50"],
        p99_ms=latency_ms["p99"],
        max_ms=latency_ms["max"],
        late_pair_count=report["late_pairs"]["count"] if has_pairs else None,
        late_fraction=report["late_pairs"]["fraction"] if has_pairs else None,
        connected_pair_fraction=report["connected_pair_fraction"] if has_pairs else None,
        airtime_utilization=round(report["airtime"]["utilization"], 4),
        relay_count=round(report["topology"]["relay_count"], 1),
        hop_count=report["topology"]["hop_count"],
        passed=report["passed"],
    )


def write_json(path: Path, content: dict[str, Any]) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_text(json.dumps({"version": FORMAT_VERSION} | content) + "\n")
    temporary_path.replace(path)


def read_json(path: Path) -> dict[str, Any]:
    try:
        content = json.loads(path.read_text())
    except ValueError as error:
        raise ValueError(f"{path}: {error}") from error
    if not isinstance(content, dict) or content.get("version") != FORMAT_VERSION:
        raise ValueError(f"{path}: expected an object with version {FORMAT_VERSION}")
    return content


def write_report(result_directories: list[Path], output_directory: Path) -> None:
    results = read_results(result_directories)
    for name in ("data", "images"):
        (output_directory / name).mkdir(parents=True, exist_ok=True)
    write_csv(results, output_directory / "data/envelope.csv")
    print("A range covers all seeds, and so includes the worst.")
    for series in ALL_SERIES:
        print_series_table(series, results)
    print_protocol_table(results)
    plot_latency(
        output_directory / "images/latency-by-loss.svg",
        "Frames jammed (%), with 600 units",
        [(LOSS_SERIES, name, f"{name}_ms") for name in ("max", "p99", "p50")],
        results,
    )
    plot_latency(
        output_directory / "images/latency-by-fleet.svg",
        "Units, with 40% of frames jammed",
        [(series, f"{series.base.protocol} p99", "p99_ms") for series in FLEET_SERIES],
        results,
    )


def read_results(result_directories: list[Path]) -> Results:
    by_seed: dict[Point, dict[int, Measurement]] = defaultdict(dict)
    binary_hashes = set()
    for directory in result_directories:
        paths = sorted(directory.rglob("*-seed*.json"))
        if not paths:
            raise ValueError(f"{directory} holds no result")
        for path in paths:
            result = read_json(path)
            point, measurement = Point(**result["point"]), Measurement(**result["measurement"])
            if by_seed[point].setdefault(measurement.seed, measurement) != measurement:
                raise ValueError(f"{path} differs from another result of the same run")
            binary_hashes.add(result["inputs"]["binary_sha256"])
    if len(binary_hashes) > 1:
        print(f"warning: the results are from {len(binary_hashes)} binaries", file=sys.stderr)
    points = {point for series in ALL_SERIES for point in series.list_points()}
    if missing_count := sum(len(set(SEEDS) - set(by_seed.get(point, {}))) for point in points):
        print(f"warning: {missing_count} runs of the full set have no result", file=sys.stderr)
    return {point: [seeds[seed] for seed in sorted(seeds)] for point, seeds in by_seed.items()}


def write_csv(results: Results, path: Path) -> None:
    with path.open("w", newline="") as file:
        field_names = [field.name for field in fields(Point) + fields(Measurement)]
        writer = csv.DictWriter(file, field_names, lineterminator="\n")
        writer.writeheader()
        for point in sorted(results):
            for measurement in results[point]:
                row = asdict(point) | asdict(measurement)
                writer.writerow({key: "inf" if row[key] == NEVER_MS else row[key] for key in row})


def print_series_table(series: Series, results: Results) -> None:
    columns: list[tuple[str, str, Callable[[float], str]]] = [
        ("p50 (ms)", "p50_ms", format_ms),
        ("p99 (ms)", "p99_ms", format_ms),
        ("Maximum (ms)", "max_ms", format_ms),
        ("Late pairs (%)", "late_fraction", format_percent),
        ("Connected (%)", "connected_pair_fraction", format_percent),
        ("Airtime (%)", "airtime_utilization", lambda share: f"{100 * share:.0f}"),
        ("Relays", "relay_count", "{:.0f}".format),
        ("Hops", "hop_count", str),
    ]
    rows = [
        [
            str(value),
            f"{sum(run.is_on_time() for run in runs)} of {len(runs)}",
            *(format_range(runs, field_name, formatter) for _, field_name, formatter in columns),
        ]
        for value, runs in series.select_results(results).items()
    ]
    titles = [f"`{series.parameter}`", "Seeds within 3 s", *(title for title, _, _ in columns)]
    print_table(series.name, titles, rows)


def print_protocol_table(results: Results) -> None:
    rows = []
    for series in FLEET_SERIES:
        ladder = series.select_results(results)
        on_time = [count for count, runs in ladder.items() if all(run.is_on_time() for run in runs)]
        late = [count for count in ladder if count not in on_time]
        reference_runs = ladder.get(Point().unit_count, [])
        if ladder:
            rows.append(
                [
                    f"`{series.base.protocol}`",
                    str(max(on_time, default="none")),
                    str(min(late, default="none")),
                    format_range(reference_runs, "p99_ms", format_ms),
                    format_range(reference_runs, "late_fraction", format_percent),
                ]
            )
    titles = ["Protocol", "Largest fleet with no late pair", "Smallest fleet with a late pair"]
    print_table("protocols", [*titles, "p99 at 600 units (ms)", "Late at 600 units (%)"], rows)


def print_table(heading: str, titles: list[str], rows: list[list[str]]) -> None:
    if rows:
        print(f"\n## {heading}\n")
        for cells in [titles, ["---"] * len(titles), *rows]:
            print(f"| {' | '.join(cells)} |")


def format_range(
    runs: list[Measurement], field_name: str, formatter: Callable[[float], str]
) -> str:
    values = [value for run in runs if (value := getattr(run, field_name)) is not None]
    if not values:
        return "n/a"
    lowest, highest = formatter(min(values)), formatter(max(values))
    return lowest if lowest == highest else f"{lowest} to {highest}"


def format_ms(latency_ms: float) -> str:
    return "infinite" if latency_ms == NEVER_MS else f"{latency_ms:.0f}"


def format_percent(fraction: float) -> str:
    """Keeps three significant digits without an exponent, so one late pair never reads as 0."""
    return f"{Decimal(f'{100 * fraction:.3g}'):f}"


def plot_latency(
    path: Path, x_label: str, curves: list[tuple[Series, str, str]], results: Results
) -> None:
    """Each curve is a series, its label and a field of `Measurement`."""
    import matplotlib
    from matplotlib.figure import Figure

    # Text stays text, and the same results give the same file.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "firemesh"})
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for series, label, field_name in curves:
        selected = series.select_results(results)
        if not selected:
            continue
        seconds = [
            [min(getattr(run, field_name), PLOT_LIMIT_MS) / 1000 for run in runs]
            for runs in selected.values()
        ]
        x_values, medians = list(selected), [median(values) for values in seconds]
        (line,) = axes.plot(x_values, medians, marker="o", markersize=4, label=label)
        lowest, highest = [min(values) for values in seconds], [max(values) for values in seconds]
        axes.fill_between(x_values, lowest, highest, color=line.get_color(), alpha=0.15, lw=0)
    axes.axhline(DEADLINE_MS / 1000, color="black", linestyle="--", lw=1, label="deadline")
    ticks = range(PLOT_LIMIT_MS // 1000 + 1)
    axes.set_yticks(ticks, [*map(str, ticks[:-1]), f"≥ {ticks[-1]}"])
    axes.set(xlabel=x_label, ylabel="Latency from fix to display (s)")
    axes.set_title("Simulation. Line: median of the seeds. Band: best to worst seed.", fontsize=10)
    axes.grid(alpha=0.3)
    figure.legend(loc="outside lower center", ncols=4, frameon=False)
    figure.savefig(path, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
