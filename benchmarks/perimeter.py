#!/usr/bin/env python3
"""Times `firemesh inspect perimeter`, which parses, measures and simplifies a perimeter."""

import json
import math
import random
import subprocess
import tempfile
import time
from pathlib import Path

FIREMESH = Path(__file__).resolve().parents[1] / "target/release/firemesh"
RUN_COUNT = 5


def generate_ring(vertex_count: int) -> list[list[float]]:
    """Returns a fractal outline about 30 km across, with 2 m of noise."""
    generator = random.Random(1)
    waves = [(round(1.25**power) + 1, generator.uniform(0, math.tau)) for power in range(40)]
    ring = []
    for index in range(vertex_count):
        angle = math.tau * index / vertex_count
        relief = sum(math.sin(order * angle + phase) / order**0.8 for order, phase in waves)
        radius_deg = 0.15 * (1 + 0.1 * relief) + generator.uniform(-2e-5, 2e-5)
        ring.append([-120 + radius_deg * math.cos(angle), 37 + radius_deg * math.sin(angle)])
    return ring


def main() -> None:
    for vertex_count in (5_000, 50_000, 499_000):
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump({"type": "Polygon", "coordinates": [generate_ring(vertex_count)]}, file)
            file.flush()
            durations_s = []
            for _ in range(RUN_COUNT):
                started_at = time.perf_counter()
                output = subprocess.check_output([FIREMESH, "inspect", "perimeter", file.name])
                durations_s.append(time.perf_counter() - started_at)
        outline = json.loads(output)["signed_outline"]
        print(
            f"{vertex_count} vertices: {min(durations_s):.2f} to {max(durations_s):.2f} s, "
            f"{outline['bytes']} bytes, grown by at most {outline['max_growth_m']:.0f} m"
        )


if __name__ == "__main__":
    main()
