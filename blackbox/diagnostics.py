"""Records what can explain a missed deadline. No check reads any of it."""

import os
import time
from pathlib import Path

from .client import NodeHandle, fetch_mesh_status
from .clock import EPOCH_MS, compute_next_tick_ms, read_clock_ms, sleep_until
from .record import MIN_LAG_MS, Recorder

PROBE_INTERVAL_S = 0.1
STATUS_FIELDS = ["signing", "is_relay", "primary_relay", "heard_relay_count", "is_congested"]


def probe_fsync_forever(recorder: Recorder, directory: Path) -> None:
    """Overwrites and syncs one block, as a node does with its counter."""
    descriptor = os.open(directory / "fsync-probe", os.O_WRONLY | os.O_CREAT, 0o600)
    while True:
        start_ms = read_clock_ms()
        os.pwrite(descriptor, bytes(4096), 0)
        os.fdatasync(descriptor)
        if read_clock_ms() - start_ms > MIN_LAG_MS:
            recorder.write_event("slow_fsync", start_ms=start_ms)
        time.sleep(PROBE_INTERVAL_S)


def record_processor_load_forever(recorder: Recorder, machine_index: int) -> None:
    """Records the busy share of the processors in each second, and the part of it that is steal."""
    ticks = read_processor_ticks()
    while True:
        time.sleep(1)
        previous_ticks, ticks = ticks, read_processor_ticks()
        total, idle, stolen = (new - old for new, old in zip(ticks, previous_ticks, strict=True))
        recorder.write_event(
            "load",
            machine_index=machine_index,
            busy_share=round(1 - idle / max(1, total), 3),
            stolen_share=round(stolen / max(1, total), 3),
        )


def read_processor_ticks() -> tuple[int, int, int]:
    """Returns all ticks since the boot, the idle ones, and those that a virtual machine lost."""
    # User, nice, system, idle, iowait, irq, softirq and steal.
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks), ticks[3] + ticks[4], ticks[7]


def record_status_changes_forever(recorder: Recorder, handle: NodeHandle) -> None:
    previous: dict[str, object] = {}
    while True:
        sleep_until(compute_next_tick_ms(EPOCH_MS, EPOCH_MS // 4))
        if mesh := fetch_mesh_status(handle.port):
            status = {field: mesh[field] for field in STATUS_FIELDS}
            if status != previous:
                recorder.write_event("status", device=handle.name, **status)
            previous = status
