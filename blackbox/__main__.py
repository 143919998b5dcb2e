"""The command line. Exit status: 0 if every check held, 1 if one did not, 2 for an invalid run."""

import argparse
import fcntl
import functools
import os
import socket
import struct
import sys
from contextlib import closing
from pathlib import Path

from .arguments import parse_arguments
from .attach import record_run
from .backhaul.schedule import run_backhaul_faults
from .fleet import Fleet
from .incident.air import Channel
from .incident.commands import join_incident, record_incident
from .incident.plan import create_plan
from .incident.script import create_incident_script, draw_soak_script
from .messages.random_schedule import run_random_messages
from .messages.schedule import run_message_faults
from .mutations import check_mutations
from .record import Recorder, create_file
from .schedules import run_combined_faults, run_every_fault
from .threads import install_error_handlers
from .upgrade.schedule import run_upgrade
from .verdict import print_verdict

NAMESPACE_VARIABLE = "FIREMESH_BLACKBOX_IN_NAMESPACES"
SIOCSIFFLAGS = 0x8914
IFF_UP = 1


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "join":
        join_incident(
            arguments.address, arguments.machine_index, arguments.binary, arguments.state_directory
        )
        return 0
    if arguments.command == "mutate":
        return 0 if check_mutations(arguments.directory) else 1
    if arguments.command != "check":
        if arguments.command != "attach" and len(getattr(arguments, "machines", [])) <= 1:
            enter_namespaces()
        arguments.directory.mkdir(mode=0o700, parents=True)
        with closing(Recorder(functools.partial(create_file, arguments.directory))) as recorder:
            write_record(recorder, arguments)
            recorder.write_event("end")
    return print_verdict(arguments.directory, arguments.informational)


def enter_namespaces() -> None:
    """Restarts with private loopback, mounts and processes, so nothing reaches or outlives it."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        options = ["--net", "--pid", "--kill-child", "--mount-proc"]
        # A user namespace would cost root its right to real-time scheduling.
        options += ["--map-root-user"] if os.geteuid() else []
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.orig_argv[1:]])
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def write_record(recorder: Recorder, arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory
    if arguments.command == "attach":
        record_run(recorder, arguments.run_directory, arguments.observer_count, arguments.outage_s)
        return
    if arguments.command in ["incident", "soak"]:
        losses = (0, arguments.loss) if arguments.fading else (arguments.loss, 0)
        channel = Channel(arguments.capacity_bps, arguments.frame_overhead_bytes, *losses)
        script = create_incident_script(arguments.duration_s)
        if arguments.command == "soak":
            script = draw_soak_script(arguments.duration_s, arguments.seed)
        plan, roles = create_plan(
            arguments.unit_count, arguments.machines, channel, arguments.seed, script
        )
        state_directory = arguments.state_directory or directory
        record_incident(recorder, plan, roles, arguments.binary, directory, state_directory)
        return
    binary = getattr(arguments, "previous_binary", arguments.binary)
    fleet = Fleet(binary, directory, recorder, arguments.loss, arguments.seed)
    if arguments.command == "faults":
        run_every_fault(fleet, arguments.unit_count)
    elif arguments.command == "messages" and arguments.random_s:
        run_random_messages(fleet, arguments.unit_count, arguments.random_s)
    elif arguments.command == "messages":
        run_message_faults(fleet, arguments.unit_count)
    elif arguments.command == "backhaul":
        run_backhaul_faults(fleet, arguments.unit_count)
    elif arguments.command == "upgrade":
        run_upgrade(fleet, arguments.unit_count, arguments.binary, arguments.delay_s)
    else:
        run_combined_faults(fleet, arguments.unit_count)
    fleet.kill_nodes(*fleet.list_started_devices())


if __name__ == "__main__":
    install_error_handlers()
    sys.exit(main())
