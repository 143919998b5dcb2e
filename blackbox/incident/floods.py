"""The script's floods, each from a process of its own on the first machine."""

from ..client import fetch_mesh_status
from ..clock import Stopwatch
from ..flooder import InsiderJunk, OutsiderJunk, send_junk
from ..record import Recorder
from .machine import FLOODER_PORT_OFFSET, Context
from .script import FLOOD_RATE_HZ


def run_flooder(context: Context, recorder: Recorder, port: int, identity: bytes) -> None:
    stopwatch = Stopwatch(context.plan.start_ms)
    outsider, insider = OutsiderJunk(), InsiderJunk(identity)
    for start_s, end_s, is_insider in context.plan.script.floods:
        stopwatch.wait_until(start_s)
        earlier_count = count_protocol_drops(port)
        source = insider if is_insider else outsider
        duration_s = end_s - start_s
        count = send_junk(source, [port], FLOOD_RATE_HZ, duration_s, port + FLOODER_PORT_OFFSET)
        recorder.write_event(
            "flood",
            is_insider=is_insider,
            duration_s=duration_s,
            sent_count=count,
            dropped_count=max(0, count_protocol_drops(port) - earlier_count),
        )


def count_protocol_drops(port: int) -> int:
    """Returns the number of frames that have passed the node's cipher and were dropped."""
    counts: dict[str, int] = fetch_mesh_status(port).get("dropped_frames", {})
    return sum(count for reason, count in counts.items() if reason != "undecryptable")
