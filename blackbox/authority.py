"""The incident's authority, and the other commands that an operator runs."""

import subprocess
from pathlib import Path

from .client import LOOPBACK
from .host import Placement

COMMAND_TIMEOUT_S = 30


class Authority:
    def __init__(self, binary: Path, output_directory: Path) -> None:
        self.binary = binary
        self.output_directory = output_directory
        self.directory = output_directory / "authority"
        self.issue_count = 0
        self.run_command("authority", "init", self.directory).check_returncode()

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S, check=False
        )

    def issue_records(self, command: str, *arguments: str | Path) -> Path:
        self.issue_count += 1
        issue_directory = self.output_directory / f"issue-{self.issue_count}"
        self.run_command(
            "authority", command, self.directory, *arguments, "--output", issue_directory
        ).check_returncode()
        return issue_directory

    def submit_records(self, issue_directory: Path, api_port: int) -> None:
        url = f"http://{LOOPBACK}:{api_port}"
        self.run_command("submit", issue_directory / "records.bin", "--api", url).check_returncode()

    def enroll_units(
        self, placements: list[Placement], command_count: int = 0
    ) -> tuple[list[bytes], bytes]:
        """Returns each unit's identity file, and the roster file. The first units are command."""
        rows = [
            f"{unit.callsign},{unit.kind},{unit.net},"
            + ("command\n" if index < command_count else "\n")
            for index, unit in enumerate(placements)
        ]
        unit_list = self.output_directory / "units.csv"
        unit_list.write_text("callsign,kind,mesh net,role\n" + "".join(rows))
        unit_directories = sorted(self.issue_records("enroll", unit_list).glob("*/"))
        identities = [(directory / "identity.key").read_bytes() for directory in unit_directories]
        return identities, (unit_directories[0] / "roster.bin").read_bytes()
