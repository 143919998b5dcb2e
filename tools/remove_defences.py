#!/usr/bin/env python3
"""Take out each defence in turn, and check that its scenario then breaks the expected promise.

The script copies the workspace to target/defences, inserts a statement at the top of some
functions, and builds once. An environment variable selects the statement that runs, so the same
binary also gives the baseline, which must pass with every seed. Without the defence, seed 1
must fail. The exit status is 1 if any row is not as expected.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SCRATCH_DIRECTORY = REPOSITORY / "target" / "defences"
SELECTOR_VARIABLE = "FIREMESH_REMOVED_DEFENCE"
SEEDS = (1, 2, 3)
LOG = "firemesh-log/src"
COMMON = "firemesh-proto/src/common"
AGGREGATE = "firemesh-proto/src/aggregate"


@dataclass(frozen=True)
class Edit:
    """A statement to insert at the top of a function. The path is relative to crates/."""

    path: str
    function: str
    statement: str


@dataclass(frozen=True)
class Defence:
    """The edits that remove a defence, and the promise that each scenario must then break."""

    name: str
    edits: list[Edit]
    expected_breaks: dict[str, str]


DEFENCES = [
    Defence(
        "signature check",
        [Edit(f"{LOG}/verify.rs", "verify_seals", "return vec![true; claims.len()];")],
        {"forge": "authenticity", "pollute": "authenticity"},
    ),
    Defence(
        "proof check",
        [
            Edit(
                f"{LOG}/proof.rs",
                "verify_in_batches",
                "return Ok(Proof { excerpts: self.excerpts });",
            )
        ],
        {"forge": "accountability"},
    ),
    Defence(
        "conflict detection",
        [Edit(f"{LOG}/update.rs", "is_conflict", "return false;")],
        {"equivocate": "accountability"},
    ),
    Defence(
        "link conflicts",
        [
            Edit(
                f"{LOG}/update.rs",
                "is_conflict",
                "if a.slot() != b.slot() { return false; }",
            )
        ],
        {"fork": "accountability"},
    ),
    Defence(
        "segment tips",
        [Edit(f"{AGGREGATE}/history.rs", "check_tips", "return Vec::new();")],
        {"across-partition": "accountability"},
    ),
    Defence(
        "relay tokens",
        [Edit(f"{AGGREGATE}/peer.rs", "admit_token", "return Ok(());")],
        {"replay": "delivery"},
    ),
    Defence(
        "pairwise tags",
        [Edit(f"{AGGREGATE}/wire/header.rs", "has_valid_tag", "return true;")],
        {"spoofed-flood": "overload"},
    ),
    Defence(
        "routing around a relay",
        [
            Edit(f"{AGGREGATE}/peers/suspension.rs", "is_suspended", "return false;"),
            Edit(f"{AGGREGATE}/origin/censorship.rs", "check_digest", "return;"),
            # The first election still runs. The rogues turn at 12 s.
            Edit(
                f"{AGGREGATE}/election/mod.rs",
                "find_lack",
                "let uptime = context.replica.get_uptime(context.time.now);"
                "if !announce.needs_relay && uptime.as_secs() >= 12 { return None; }",
            ),
        ],
        {"blackhole": "delivery", "censor": "delivery"},
    ),
    Defence(
        "budgets",
        [Edit(f"{COMMON}/budget.rs", "charge", "return;")],
        {"leech": "delivery"},
    ),
    Defence(
        "throttling by origin",
        [
            Edit(f"{COMMON}/directory.rs", "get_proof", "return None;"),
            Edit(f"{AGGREGATE}/relay/collector.rs", "count_signatures", "return 0;"),
            Edit(f"{AGGREGATE}/intake.rs", "has_pending_conflict", "return false;"),
            Edit(f"{AGGREGATE}/relay/collector.rs", "penalize", "return;"),
            # Each pull then starts with full budgets.
            Edit(
                f"{AGGREGATE}/relay/requests.rs", "handle_pull", "self.requesters.remove(&sender);"
            ),
        ],
        {"signed-flood": "overload"},
    ),
    Defence(
        "key retirement",
        [
            Edit(f"{COMMON}/directory.rs", "is_current", "return true;"),
            Edit(f"{COMMON}/directory.rs", "has_current", "return true;"),
            Edit(
                f"{COMMON}/directory.rs",
                "get_current",
                "return self.certificates.get(unit.to_index())?.first();",
            ),
        ],
        {"stolen-key": "authenticity", "revoke": "authenticity"},
    ),
    Defence(
        "fallback hop key",
        [Edit(f"{COMMON}/hop_schedule.rs", "find_phase", "return (Phase::Other, now_ms + 1000);")],
        {"missed-hop-key": "authenticity"},
    ),
    Defence(
        "hold-back after a restart",
        [Edit(f"{COMMON}/picture.rs", "show", "self.first_safe_slot = 0;")],
        {"restart": "monotonicity"},
    ),
]


def insert_edit(defence_name: str, edit: Edit) -> None:
    """Insert the edit's statement into the scratch copy, guarded by the defence's name."""
    path = SCRATCH_DIRECTORY / "crates" / edit.path
    guard = (
        "{ static IS_REMOVED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| "
        f'std::env::var("{SELECTOR_VARIABLE}").is_ok_and(|name| name == "{defence_name}")); '
        f"if *IS_REMOVED {{ {edit.statement} }} }}"
    )
    pattern = rf"\bfn {edit.function}\b[^{{]*\{{"
    text, match_count = re.subn(pattern, lambda match: match[0] + guard, path.read_text())
    if match_count != 1:
        sys.exit(f"{edit.path} has {match_count} functions named {edit.function}; expected 1")
    path.write_text(text)


def build_binary() -> Path:
    """Build the workspace with every edit in it, and return the binary's path."""
    tracked = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
    for name in filter(None, tracked.split("\0")):
        (SCRATCH_DIRECTORY / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(REPOSITORY / name, SCRATCH_DIRECTORY / name)
    for defence in DEFENCES:
        for edit in defence.edits:
            insert_edit(defence.name, edit)
    target_directory = SCRATCH_DIRECTORY / "target"
    command = ["cargo", "build", "--quiet", "--release", "--package", "firemesh"]
    subprocess.run([*command, "--target-dir", target_directory], cwd=SCRATCH_DIRECTORY, check=True)
    return target_directory / "release" / "firemesh"


def count_violations(binary: Path, scenario: str, removed_defence: str, seed: int) -> Counter[str]:
    """Simulate the scenario, and return the violation count of each promise."""
    path = REPOSITORY / "scenarios" / "defences" / f"{scenario}.toml"
    with tempfile.TemporaryDirectory() as output_directory:
        options = ["--seed", str(seed), "--threads", "1", "--output", output_directory]
        result = subprocess.run(
            [binary, "sim", path, *options],
            env={**os.environ, SELECTOR_VARIABLE: removed_defence},
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode not in (0, 1):
            sys.exit(
                f"{scenario} without {removed_defence!r} did not run:\n{result.stdout}{result.stderr}"
            )
        report = json.loads(Path(output_directory, "report.json").read_text())
    return Counter({name: result["violations"] for name, result in report["promises"].items()})


def main() -> int:
    """Print one table row for each pair of defence and scenario."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--jobs", type=int, default=os.cpu_count(), help="simulations that run at once"
    )
    job_count = parser.parse_args().jobs
    binary = build_binary()
    rows = [
        (defence.name, *item) for defence in DEFENCES for item in defence.expected_breaks.items()
    ]
    runs = sorted({(scenario, removed) for name, scenario, _ in rows for removed in ("", name)})
    with ThreadPoolExecutor(job_count) as executor:
        futures = {
            (scenario, removed): [
                executor.submit(count_violations, binary, scenario, removed, seed)
                for seed in (SEEDS[:1] if removed else SEEDS)
            ]
            for scenario, removed in runs
        }
    results = {
        run: sum((future.result() for future in seed_futures), Counter[str]())
        for run, seed_futures in futures.items()
    }

    print("| defence | scenario | promise | violations with it | without it | result |")
    print("| --- | --- | --- | --- | --- | --- |")
    failure_count = 0
    for name, scenario, promise in rows:
        with_count = sum(results[scenario, ""].values())
        without_count = results[scenario, name][promise]
        is_expected = with_count == 0 and without_count > 0
        failure_count += not is_expected
        verdict = "ok" if is_expected else "UNEXPECTED"
        print(f"| {name} | `{scenario}` | {promise} | {with_count} | {without_count} | {verdict} |")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
