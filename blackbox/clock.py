"""The checker's clock, in Unix milliseconds. On a joined machine it follows the first machine's."""

import time
from datetime import datetime

EPOCH_MS = 500
# The interval of the fastest receivers.
FAST_EPOCH_MS = 100

_offset_ms = 0.0


class Stopwatch:
    def __init__(self, start_ms: int) -> None:
        self.start_ms = start_ms

    def wait_until(self, elapsed_s: float) -> None:
        sleep_until(self.start_ms + elapsed_s * 1000)

    def set_elapsed_s(self, elapsed_s: int) -> None:
        self.start_ms = read_clock_ms() - elapsed_s * 1000

    def get_elapsed_s(self) -> float:
        return (read_clock_ms() - self.start_ms) / 1000


def set_clock_offset(offset_ms: float) -> None:
    global _offset_ms
    _offset_ms = offset_ms


def convert_system_time(system_time_s: float) -> int:
    return int(system_time_s * 1000 + _offset_ms)


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def read_clock_ms() -> int:
    return convert_system_time(time.time())


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0, (time_ms - _offset_ms) / 1000 - time.time()))


def compute_next_tick_ms(interval_ms: int, phase_ms: int = 0) -> int:
    return ((read_clock_ms() - phase_ms) // interval_ms + 1) * interval_ms + phase_ms
