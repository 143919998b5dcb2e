"""Threads whose errors end the process, so that no part of the checker stops unnoticed."""

import os
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress


def start_thread(target: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()


def request_real_time_scheduling() -> None:
    """Puts the calling thread ahead of all nodes, if this user may do so."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))


def install_error_handlers() -> None:
    sys.excepthook = lambda _kind, error, _traceback: exit_on_error(error)
    threading.excepthook = lambda arguments: exit_on_error(arguments.exc_value)


def exit_on_error(error: BaseException | None) -> None:
    traceback.print_exception(error)
    print(getattr(error, "stderr", None) or "", end="", file=sys.stderr, flush=True)
    os._exit(2)
