"""Prints the figures of a run: python3 benchmarks/figures.py OUTPUT_DIRECTORY/report.json."""

import argparse
import json
from pathlib import Path
from typing import Any

CONTROL_FRAME_TYPES = ("digest", "poll", "pull", "election")
TIMELINE_INTERVAL_COUNT = 22


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    report = json.loads(parser.parse_args().report.read_text())
    if report["latency_ms"] is None:
        parser.error("the run has no connected pair after the warm-up; raise its duration")
    print("timeline_max_ms:", *list_timeline_maxima(report))
    print(*(f"{name}={value}" for name, value in collect_figures(report).items()))


def list_timeline_maxima(report: dict[str, Any]) -> list[str]:
    """Returns `time_s:max_ms` of the worst second in each of a few equal intervals."""
    seconds = report["timeline"]
    step = -(-len(seconds) // TIMELINE_INTERVAL_COUNT)
    worst_seconds = (
        max(seconds[start : start + step], key=lambda second: second["max_ms"])
        for start in range(0, len(seconds), step)
    )
    return [f"{second['time_s']}:{second['max_ms']}" for second in worst_seconds]


def collect_figures(report: dict[str, Any]) -> dict[str, Any]:
    """Leaves out what the run did not measure, such as `node` under `sim`."""
    airtime = report["airtime"]
    shares = airtime["utilization_by_frame_type"]
    figures = {
        **{name: report[name] for name in ("scenario", "mode", "protocol", "seed", "passed")},
        "unit_count": report["node_count"],
        **{f"{name}_ms": value for name, value in report["latency_ms"].items()},
        "near_drones_p99_ms": (report["latency_near_drones_ms"] or {}).get("p99"),
        "late_pair_count": report["late_pairs"]["count"],
        "late_percent": 100 * report["late_pairs"]["fraction"],
        "exact_delivery_fraction": report["exact_delivery_fraction"],
        "connected_pair_fraction": report["connected_pair_fraction"],
        "utilization": airtime["utilization"],
        "control_utilization": sum(shares.get(name, 0) for name in CONTROL_FRAME_TYPES),
        "relay_count": report.get("topology", {}).get("relay_count"),
        "detection_ms_max": report["detection_ms_max"],
        **report["heal"],
        **(report["node"] or {}),
        "lag_ms_max": report["harness"]["lag_ms_max"],
        "dropped_frames": report["harness"]["dropped_frames"],
        "harness_failure_count": len(report["harness"]["failures"]),
        **{
            f"violations_{clause}": count
            for promise in report["promises"].values()
            for clause, count in promise["violations_by_clause"].items()
        },
    }
    return {
        name: round(value, 6) if isinstance(value, float) else value
        for name, value in figures.items()
        if value is not None
    }


if __name__ == "__main__":
    main()
