"""The command line. Exit status: 0 if every check held, 1 if one did not, 2 for an invalid run."""

import argparse
import fcntl
import os
import socket
import struct
import sys
import threading
import traceback
from contextlib import closing
from pathlib import Path

from .attach import record_run
from .fleet import Fleet
from .mutations import check_mutations
from .record import Recorder
from .schedules import MIN_UNIT_COUNT, run_combined_faults, run_every_fault, run_random_faults
from .verdict import CHECK_NAMES, print_verdict

NAMESPACE_VARIABLE = "FIREMESH_BLACKBOX_IN_NAMESPACES"
SIOCSIFFLAGS = 0x8914
IFF_UP = 1


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    if arguments.command == "mutate":
        return 0 if check_mutations(directory) else 1
    if arguments.command in ["faults", "combined", "soak"]:
        enter_namespaces()
    if arguments.command != "check":
        directory.mkdir(mode=0o700, parents=True)
        with closing(Recorder(directory)) as recorder:
            if arguments.command == "attach":
                record_run(recorder, arguments.run_directory, arguments.observer_count)
            else:
                record_fleet(recorder, directory, arguments)
    return print_verdict(directory, arguments.informational)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m blackbox", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    faults = commands.add_parser("faults", help="apply every fault once to a new fleet")
    combined = commands.add_parser("combined", help="apply faults together to a new fleet")
    soak = commands.add_parser("soak", help="apply random faults to a new fleet")
    attach = commands.add_parser("attach", help="poll the nodes of a `firemesh run`")
    check = commands.add_parser("check", help="check an existing record")
    mutate = commands.add_parser("mutate", help="show that each check fails on an altered record")
    attach.add_argument("run_directory", type=Path, help="the --output of `firemesh run`")
    attach.add_argument("--observer-count", type=int, default=12)
    soak.add_argument("--duration-s", type=int, default=3600)
    for command in [faults, combined, soak]:
        command.add_argument("--binary", type=Path, default=Path("target/release/firemesh"))
        command.add_argument("--unit-count", type=int, default=MIN_UNIT_COUNT)
        command.add_argument("--loss", type=float, default=0.4, help="for each datagram and link")
        command.add_argument("--seed", type=int, default=1)
    for command in [faults, combined, soak, attach, check]:
        command.add_argument(
            "--informational",
            action="append",
            default=[],
            choices=CHECK_NAMES,
            help="report this check, but leave the exit status alone",
        )
    for command in [faults, combined, soak, attach, check, mutate]:
        command.add_argument("directory", type=Path, help="the record's directory")
    arguments = parser.parse_args()
    if getattr(arguments, "unit_count", MIN_UNIT_COUNT) < MIN_UNIT_COUNT:
        parser.error(f"--unit-count is {arguments.unit_count}; expected {MIN_UNIT_COUNT} or more")
    if not 0 <= getattr(arguments, "loss", 0) <= 1:
        parser.error(f"--loss is {arguments.loss}; expected 0 to 1")
    return arguments


def enter_namespaces() -> None:
    """Restarts with private loopback, mounts and processes, so nothing reaches or outlives it."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        options = ["--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.orig_argv[1:]])
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def record_fleet(recorder: Recorder, directory: Path, arguments: argparse.Namespace) -> None:
    fleet = Fleet(arguments.binary.resolve(), directory, recorder, arguments.loss, arguments.seed)
    if arguments.command == "faults":
        run_every_fault(fleet, arguments.unit_count)
    elif arguments.command == "combined":
        run_combined_faults(fleet, arguments.unit_count)
    else:
        run_random_faults(fleet, arguments.unit_count, arguments.duration_s)
    fleet.kill_all_nodes()


def exit_on_error(error: BaseException | None) -> None:
    traceback.print_exception(error)
    print(getattr(error, "stderr", None) or "", end="", file=sys.stderr, flush=True)
    os._exit(2)


if __name__ == "__main__":
    sys.excepthook = lambda _kind, error, _traceback: exit_on_error(error)
    threading.excepthook = lambda arguments: exit_on_error(arguments.exc_value)
    sys.exit(main())
