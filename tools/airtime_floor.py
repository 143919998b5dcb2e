#!/usr/bin/env python3
"""Prints the least airtime and latency that a scenario's layout needs on one channel.

It needs numpy and scipy. The floors count uplinks and forwarded data at 40% loss, and no
acknowledgement, digest or frame signature. `greedy` is the size of a connected dominating set:
forwarders that each send the whole picture. `fractional` is the linear relaxation, without
connectivity: the copies that any erasure code must send. The latency is that of a run's first fix:
its wait for the signature, and then one slot's frames back to back, with the greedy forwarders.
"""

import argparse
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog

# The fixes per signature.
SIGNING_INTERVALS = (1, 2, 3, 4)
DELIVERY_PROBABILITY = 0.6
UPLINK_BYTES = 70
RELAYED_RUN_BYTES = 6
RELAYED_FIX_BYTES = 1.25
FRAME_BYTES = 1200
AGGREGATE_BYTES = 56
SAMPLE_COUNT = 3
DEFAULT_RANGES_M = {
    "range_ground_ground_m": 1500,
    "range_air_ground_m": 6000,
    "range_air_air_m": 15000,
}

Table = dict[str, Any]
Links = NDArray[np.bool_]


@dataclass
class Floor:
    unit_count: int
    unreached_count: float
    greedy_count: float
    fractional_count: float
    overhead_bytes: int
    bitrate_bps: float
    slot_s: float

    def compute_utilization(self, signing_interval: int, copy_count: float) -> float:
        framing_factor = (FRAME_BYTES + self.overhead_bytes) / (FRAME_BYTES - AGGREGATE_BYTES)
        relayed_bytes = (RELAYED_RUN_BYTES + signing_interval * RELAYED_FIX_BYTES) * framing_factor
        run_bytes = UPLINK_BYTES + self.overhead_bytes + copy_count * relayed_bytes
        run_rate_hz = self.unit_count / (signing_interval * self.slot_s)
        return run_rate_hz * run_bytes / DELIVERY_PROBABILITY * 8 / self.bitrate_bps

    def compute_latency_ms(self, signing_interval: int) -> float | None:
        """Returns `None` if the load does not fit."""
        utilization = self.compute_utilization(signing_interval, self.greedy_count)
        latency_ms = 1000 * self.slot_s * (signing_interval - 1 + utilization)
        return latency_ms if utilization <= 1 else None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--without", nargs="+", default=[], metavar="GROUP")
    parser.add_argument("--overhead", type=int, metavar="BYTES", help="replaces the scenario's")
    arguments = parser.parse_args()
    for path in arguments.scenarios:
        floor = measure_floor(path, arguments.without, arguments.overhead)
        print(
            f"{path.stem}: {floor.unit_count} units, {floor.unreached_count:.0f} unreached, "
            f"{floor.overhead_bytes} B of overhead, {floor.greedy_count:.1f} greedy and "
            f"{floor.fractional_count:.1f} fractional forwarders\n"
        )
        print("| Fixes per signature | Uplinks | Fractional | Greedy | Latency, ms |")
        print("| --- " * 5 + "|")
        for signing_interval in SIGNING_INTERVALS:
            copy_counts = (0, floor.fractional_count, floor.greedy_count)
            cells = [f"{floor.compute_utilization(signing_interval, n):.0%}" for n in copy_counts]
            latency_ms = floor.compute_latency_ms(signing_interval)
            cells.append("does not fit" if latency_ms is None else f"{latency_ms:.0f}")
            print(f"| {signing_interval} | {' | '.join(cells)} |")
        print()


def measure_floor(path: Path, omitted_groups: list[str], overhead_bytes: int | None) -> Floor:
    scenario = load_scenario(path)
    channel = scenario.get("channel", {})
    groups = [group for group in scenario["group"] if group["name"] not in omitted_groups]
    if overhead_bytes is None:
        default_bytes = 71 if channel.get("radio") == "ip" else 16
        overhead_bytes = channel.get("frame_overhead_bytes", default_bytes)
    generators = map(np.random.default_rng, range(SAMPLE_COUNT))
    samples = [build_links(groups, channel, generator) for generator in generators]
    greedy_count, unreached_count = np.mean(list(map(count_greedy_forwarders, samples)), axis=0)
    return Floor(
        unit_count=len(samples[0]),
        unreached_count=unreached_count,
        greedy_count=greedy_count,
        fractional_count=float(np.mean(list(map(compute_fractional_cover, samples)))),
        overhead_bytes=overhead_bytes,
        bitrate_bps=channel.get("bitrate_bps", 2.5e6),
        slot_s=1 / scenario.get("report_rate_hz", 2),
    )


def load_scenario(path: Path) -> Table:
    scenario = tomllib.loads(path.read_text())
    base = load_scenario(path.parent / scenario["extends"]) if "extends" in scenario else {}
    return base | scenario


def draw_positions(layout: Table, count: int, rng: np.random.Generator) -> NDArray[np.float64]:
    if layout["shape"] == "line":
        return np.asarray(np.linspace(layout["from_m"], layout["to_m"], count))
    angles = rng.uniform(0, 2 * np.pi, count)
    directions = np.column_stack([np.cos(angles), np.sin(angles)])
    if layout["shape"] == "disc":
        offsets = directions * layout["radius_m"] * np.sqrt(rng.random((count, 1)))
    elif layout["shape"] == "ellipse":
        radial_offsets = layout["width_m"] * (rng.random((count, 1)) - 0.5)
        offsets = directions * (np.array(layout["radii_m"]) + radial_offsets)
    else:
        offsets = (rng.random((count, 2)) - 0.5) * layout["size_m"]
    return np.asarray(offsets + layout["center_m"])


def build_links(groups: list[Table], channel: Table, rng: np.random.Generator) -> Links:
    positions = np.vstack(
        [draw_positions(group["layout"], group["count"], rng) for group in groups]
    )
    is_elevated = np.concatenate(
        [[int(group["kind"] not in ("crew", "viewer"))] * group["count"] for group in groups]
    )
    ranges_m = np.array([channel.get(key, default) for key, default in DEFAULT_RANGES_M.items()])
    distances_m = np.linalg.norm(positions[:, None] - positions[None], axis=2)
    is_blocked = np.triu(rng.random(distances_m.shape) < channel.get("blocked_link_fraction", 0), 1)
    is_in_range = distances_m <= ranges_m[is_elevated[:, None] + is_elevated[None]]
    return np.asarray(is_in_range & ~(is_blocked | is_blocked.T))


def count_greedy_forwarders(links: Links) -> tuple[int, int]:
    """Returns the size of a greedy connected dominating set, and how many units it cannot reach."""
    is_covered = links[links.sum(axis=1).argmax()].copy()
    forwarder_count = 1
    while (gains := links[:, ~is_covered].sum(axis=1) * is_covered).max() > 0:
        is_covered |= links[gains.argmax()]
        forwarder_count += 1
    return forwarder_count, int((~is_covered).sum())


def compute_fractional_cover(links: Links) -> float:
    ones = np.ones(len(links))
    return float(np.sum(np.asarray(linprog(ones, A_ub=-links.astype(float), b_ub=-ones).x)))


if __name__ == "__main__":
    main()
