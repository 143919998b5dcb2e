#!/usr/bin/env python3
"""Compares target/wifi-medium with closed-form results, under open-loop traffic."""

import math
import random
import subprocess
import unittest
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

COMMAND = [str(Path(__file__).resolve().parents[2] / "target/wifi-medium"), "--host-jitter-ms=0"]
SECOND_NS = 10**9
UPLINK_BYTES = 127
# Preamble and header, then 16 + 6 bits, the packet, and 36 bytes of MAC, LLC and FCS at 3 Mbit/s.
UPLINK_AIRTIME_US = 40 + (22 + (UPLINK_BYTES + 36) * 8) / 3
DIFS_US = 32 + 2 * 115

Position = tuple[float, float]


class Frame(NamedTuple):
    time_ns: int
    radio: int
    length: int = UPLINK_BYTES


class Outcome(NamedTuple):
    start_ns: int
    end_ns: int
    receivers: frozenset[int]


def send_requests(lines: Sequence[str]) -> subprocess.CompletedProcess[str]:
    text = "".join(f"{line}\n" for line in lines)
    return subprocess.run(COMMAND, input=text, capture_output=True, text=True, check=False)


def run_medium(
    elevations: str,
    positions: Sequence[Position],
    frames: Sequence[Frame],
    duration_s: int,
    extra_requests: Sequence[str] = (),
) -> dict[int, Outcome]:
    """Returns the outcome of each frame that completed, by its index in `frames`."""
    lines = [f"init 1 1500 6000 15000 {elevations}"]
    lines.append("positions " + " ".join(f"{east} {north}" for east, north in positions))
    for frame_id, frame in sorted(enumerate(frames), key=lambda entry: entry[1]):
        lines.append(f"send {frame.time_ns} {frame.radio} {frame_id} {frame.length}")
    process = send_requests([*lines, *extra_requests, f"advance {duration_s * SECOND_NS}"])
    if process.returncode != 0:
        raise RuntimeError(f"exit status {process.returncode}: {process.stderr}")
    outcomes = {}
    for line in process.stdout.splitlines():
        if line != "done":
            frame_id, start_ns, end_ns, *receivers = map(int, line.split()[1:])
            outcomes[frame_id] = Outcome(start_ns, end_ns, frozenset(receivers))
    return outcomes


def compute_delivery_ratio(outcomes: Collection[Outcome], receiver: int) -> float:
    return sum(receiver in outcome.receivers for outcome in outcomes) / len(outcomes)


def create_circle(count: int, radius_m: float) -> list[Position]:
    angles = (math.tau * index / count for index in range(count))
    return [(radius_m * math.cos(angle), radius_m * math.sin(angle)) for angle in angles]


class WifiMediumTest(unittest.TestCase):
    def test_airtime_and_access_delay(self) -> None:
        outcome = run_medium("gg", [(0, 0), (10, 0)], [Frame(SECOND_NS, 0)], 2)[0]
        airtime_us = (outcome.end_ns - outcome.start_ns) / 1e3
        self.assertAlmostEqual(airtime_us, UPLINK_AIRTIME_US, delta=4)
        self.assertEqual(outcome.start_ns - SECOND_NS, DIFS_US * 1000)

    def test_decoding_ends_at_the_range(self) -> None:
        frames = [Frame(index * 10**7, 0, 1257) for index in range(500)]
        for elevations, range_m in [("gg", 1500), ("ga", 6000), ("ag", 6000), ("aa", 15000)]:
            for distance_m, expected in [(range_m - 1, 1), (range_m + 1, 0)]:
                outcomes = run_medium(elevations, [(0, 0), (distance_m, 0)], frames, 6)
                ratio = compute_delivery_ratio(outcomes.values(), 1)
                self.assertEqual(ratio, expected, f"{elevations} at {distance_m} m")

    def test_a_stronger_frame_captures_the_receiver_only_during_the_preamble(self) -> None:
        """Radio 2 is 16 dB stronger at the drone than radio 1, and hidden from it."""
        for offset_us, expected in [(-200, True), (20, True), (200, False)]:
            frames = [Frame(SECOND_NS, 1), Frame(SECOND_NS + offset_us * 1000, 2)]
            outcomes = run_medium("agg", [(0, 0), (5000, 0), (-1100, 0)], frames, 2)
            actual = [0 in outcomes[frame_id].receivers for frame_id in (0, 1)]
            self.assertEqual(actual, [False, expected], f"offset {offset_us} us")

    def test_hidden_terminals_overlap_as_in_pure_aloha(self) -> None:
        """ns-3 delivers more than ALOHA predicts, because its error model lets the first frame of
        an overlap survive at 0 dB at times. So the overlaps and the certain outcomes are checked.
        """
        crew_count, duration_s, generator = 12, 20, random.Random(1)
        elevations, positions = "a" + "g" * crew_count, [(0, 0), *create_circle(crew_count, 5000)]
        for load in (0.1, 0.25, 0.5):
            frames = [
                Frame(generator.randrange(duration_s * SECOND_NS), generator.randint(1, crew_count))
                for _ in range(int(load * duration_s * 1e6 / UPLINK_AIRTIME_US))
            ]
            ordered = sorted(run_medium(elevations, positions, frames, duration_s + 1).values())
            triples = list(zip(ordered, ordered[1:], ordered[2:], strict=False))
            isolated = [
                outcome
                for previous, outcome, following in triples
                if previous.end_ns < outcome.start_ns and outcome.end_ns < following.start_ns
            ]
            overlapping = [
                outcome
                for previous, outcome, _ in triples
                if previous.end_ns > outcome.start_ns + 10_000
            ]
            expected = math.exp(-2 * load * (crew_count - 1) / crew_count)
            self.assertAlmostEqual(len(isolated) / len(triples), expected, delta=0.02)
            self.assertEqual(compute_delivery_ratio(isolated, 0), 1)
            self.assertEqual(compute_delivery_ratio(overlapping, 0), 0)

    def test_saturated_stations_collide_as_in_bianchis_model(self) -> None:
        """Without retries, a saturated station sends in a slot with probability 2/17."""
        for count in (2, 5):
            frames = [Frame(0, radio) for radio in range(1, count + 1)] * 2000
            outcomes = run_medium(
                "g" * (count + 1), [(0, 0), *create_circle(count, 300)], frames, 2
            )
            ratio = compute_delivery_ratio(outcomes.values(), 0)
            self.assertAlmostEqual(ratio, (15 / 17) ** (count - 1), delta=0.03)

    def test_terrain_stops_carrier_sense_and_interference(self) -> None:
        positions = [(0, 0), (100, 0), (-100, 0)]
        frames = [Frame(SECOND_NS, 1), Frame(SECOND_NS + 300_000, 2)]
        for blocked_links, is_deferred, expected in [
            ([], True, [{0, 2}, {0, 1}]),
            (["block 1 2", "block 0 1"], False, [set(), {0}]),
        ]:
            outcomes = run_medium("ggg", positions, frames, 2, blocked_links)
            self.assertEqual(outcomes[1].start_ns > outcomes[0].end_ns, is_deferred)
            self.assertEqual([outcomes[0].receivers, outcomes[1].receivers], expected)

    def test_flush_discards_only_the_frames_that_are_not_on_air(self) -> None:
        frames = [Frame(SECOND_NS, 0)] * 3 + [Frame(SECOND_NS + 500_000, 0)]
        requests = [f"advance {SECOND_NS + 400_000}", "flush 0", f"send {2 * SECOND_NS} 0 9 100"]
        self.assertEqual(set(run_medium("gg", [(0, 0), (10, 0)], frames, 3, requests)), {0, 9})

    def test_bad_requests_give_exit_status_2(self) -> None:
        init = "init 1 1500 6000 15000 ga"
        for lines, expected in [
            (["advance 1"], "init must be the first request"),
            (["init 1 1500 6000 15000 gx"], "ELEVATIONS has a letter"),
            ([init, "send 0 2 0 100"], "RADIO is 2, expected at most 1"),
            ([init, "send 0 1 0 60000"], "LENGTH is 60000, expected at most 2296"),
            ([init, "positions 0 0 1"], "missing or malformed NORTH"),
            ([init, "advance 5", "advance 4"], "TIME is before the last advance"),
            ([init, "advance -1"], "expected at most"),
        ]:
            process = send_requests(lines)
            self.assertEqual(process.returncode, 2, lines)
            self.assertIn(expected, process.stderr)


if __name__ == "__main__":
    unittest.main()
