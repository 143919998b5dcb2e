"""The parts of the black-box checker that only a run on several machines or a stall exercises."""

import functools
import tempfile
import unittest
from collections import Counter
from contextlib import closing, redirect_stdout
from io import StringIO
from pathlib import Path
from unittest.mock import Mock

from blackbox.incident.air import DEFAULT_CAPACITY_BPS, DEFAULT_OVERHEAD_BYTES, Air, Channel
from blackbox.record import Recorder, Sample, create_file, read_samples
from blackbox.transit import HEADER, Transit
from blackbox.verdict import print_verdict
from blackbox.world import World

# A line of three devices, of which the middle one is on machine 1.
DEVICES = [("west", 0, []), ("middle", 1, ["west"]), ("east", 0, ["middle"])]


def make_event(kind, time_ms, **fields):
    return {"kind": kind, "time_ms": time_ms, **fields}


def list_start_events():
    events = [make_event("start", 0, machine_index=index) for index in [0, 1]]
    for unit_id, (name, machine_index, neighbours) in enumerate(DEVICES):
        fields = {"unit_id": unit_id, "callsign": name, "track": [0, 0, 900, 1]}
        fields |= {"machine_index": machine_index, "neighbours": neighbours}
        events += [make_event("device", 0, device=name, **fields), make_event("up", 0, device=name)]
    return [*events, make_event("warmup", 0)]


def create_world_with_power_loss(*extra_events):
    events = [
        *list_start_events(),
        make_event("heartbeat", 20_000, machine_index=1),
        make_event("start", 30_000, machine_index=1),
        make_event("up", 31_000, device="middle"),
        *(make_event("machine_finished", 60_000, machine_index=index) for index in [0, 1]),
        *extra_events,
    ]
    return World(sorted(events, key=lambda event: event["time_ms"]))


class PowerLossTest(unittest.TestCase):
    def test_lost_machine_breaks_paths_only_from_its_last_heartbeat_until_it_runs_again(self):
        world = create_world_with_power_loss()
        sizes = [len(world.get_component("west", t, t)) for t in [19_749, 19_750, 33_999, 34_000]]
        self.assertEqual(sizes, [3, 1, 1, 3])

    def test_only_a_missed_hop_key_delays_the_return(self):
        for revocation_ms, expected_ms in [(5000, 34_000), (25_000, 41_000), (40_000, 34_000)]:
            world = create_world_with_power_loss(make_event("revocation", revocation_ms))
            self.assertEqual(world.devices["middle"].running.bounds_ms[-1][0], expected_ms)


class SurgeTest(unittest.TestCase):
    def test_surge_excuses_only_the_intervals_that_overlap_it(self):
        world = create_world_with_power_loss(make_event("surge", 40_000, duration_ms=5000))
        starts_ms = [36_999, 37_000, 44_999, 45_000]
        sizes = [len(world.get_component("west", t, t + 3000)) for t in starts_ms]
        self.assertEqual(sizes, [3, 1, 1, 3])


class RecordTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.recorder = Recorder(functools.partial(create_file, self.directory), time_ms=0)
        self.enterContext(closing(self.recorder))

    def get_verdict(self, *events):
        """The record has one response, which lists no unit and so misses three deadlines."""
        finished = [make_event("machine_finished", 60_000, machine_index=i) for i in [0, 1]]
        for event in [*list_start_events(), *finished, *events]:
            self.recorder.write_event(**event)
        self.recorder.write_sample(Sample("west", 1, 20_001, 20_002, True, []))
        with redirect_stdout(StringIO()) as output:
            status = print_verdict(self.directory, [])
        return status, output.getvalue().splitlines()[-1]

    def test_samples_of_an_unclosed_part_are_read(self):
        self.recorder.write_sample(Sample("west", 1, 0, 0, True, []))
        self.assertEqual(len(list(read_samples(self.directory, []))), 1)

    def test_miss_after_a_short_delay_or_an_old_stall_is_a_failure(self):
        delays = [make_event("stall", 16_900, start_ms=16_000)]
        delays += [make_event("stall", 19_250, start_ms=19_000)]
        self.assertEqual(self.get_verdict(*delays, make_event("end", 60_000)), (1, "FAILED"))

    def test_miss_after_a_stall_is_not_a_pass(self):
        stall = make_event("stall", 19_251, start_ms=19_000)
        expected = "INVALID: a check failed after a stall of the checker"
        self.assertEqual(self.get_verdict(stall, make_event("end", 60_000)), (2, expected))

    def test_interruption_and_an_absent_machine_are_reported(self):
        stall = make_event("stall", 19_251, start_ms=19_000)
        _, line = self.get_verdict(stall, make_event("incident", 0, machine_count=3))
        self.assertIn("the run was interrupted; machines [2] did not finish", line)

    def test_flood_that_the_cipher_dropped_and_a_short_soak_are_reported(self):
        stall = make_event("stall", 19_251, start_ms=19_000)
        counts = {"sent_count": 20_000, "dropped_count": 0}
        flood = make_event("flood", 30_000, is_insider=True, duration_s=1, **counts)
        soak = make_event("incident", 0, machine_count=2, is_soak=True)
        _, line = self.get_verdict(stall, flood, soak)
        self.assertIn("did not reach the protocol; growth checked nothing", line)


class ChannelTest(unittest.TestCase):
    def test_default_channel_leaves_the_radio_at_its_defaults(self):
        channel = Channel(DEFAULT_CAPACITY_BPS, DEFAULT_OVERHEAD_BYTES, 0, 0)
        self.assertEqual(channel.format_radio_config(), "")

    def test_backlogged_radios_share_the_capacity_equally(self):
        air = Air(Mock(), Channel(1_000_000, 29, 0, 0), seed=1, port=0, forwarders=[])
        self.addCleanup(air.socket.close)
        air.transit = Mock()
        for port, length in [(1, 125), (2, 500)]:
            for _ in range(900):
                air.queue_frame(port, bytes(length), sent_ms=0)
        air.transmit_frames(now_ms=800)
        ports = Counter(call.args[0] for call in air.transit.send_datagram.call_args_list)
        self.assertEqual(ports, {1: 400, 2: 100})

    def test_gap_in_transit_is_recorded_but_a_restarted_sender_is_not(self):
        recorder = Mock()
        transit = Transit(recorder, [])
        for start_ms, sequence in [(1, 5), (1, 6), (1, 9), (2, 40)]:
            transit.parse_message(("host", 1), HEADER.pack(10_000, start_ms, sequence, sequence))
        recorder.write_event.assert_called_once_with("transit_loss", count=2)
        recorder.record_lag.assert_called_once_with(6)
