#!/usr/bin/env python3
"""Take out each defence in turn, and check that its scenario then breaks the expected promise.

The script copies the workspace to target/defences, inserts a statement at the top of some
functions, and builds once. An environment variable selects the statements that run. Each scenario
must pass with the defence and fail without it, with every seed. It must also pass without both the
defence and the attack, which shows that the attack is the cause. The exit status is 1 if any row
is not as expected.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SCRATCH_DIRECTORY = REPOSITORY / "target" / "defences"
SELECTOR_VARIABLE = "FIREMESH_REMOVED_DEFENCES"
SEEDS = (1, 2, 3)
LOG = "crates/firemesh-log/src"
REPLICA = "crates/firemesh-replica/src"
LINK = "crates/firemesh-link/src"
DISSEMINATION = "crates/firemesh-dissemination/src"
PROTO = "crates/firemesh-proto/src"


@dataclass(frozen=True)
class Edit:
    """A statement to insert at the top of a function. No two edits share a function name."""

    path: str
    function: str
    statement: str


@dataclass(frozen=True)
class Defence:
    """The edits that remove a defence, and the promise that each scenario must then break."""

    name: str
    edits: tuple[Edit, ...]
    expected_breaks: dict[str, str]


@dataclass(frozen=True)
class Variant:
    """A scenario, the edits that are in effect, and whether its rogues and events take place."""

    scenario: str
    edits: tuple[Edit, ...]
    has_attack: bool = True


DEFENCES = [
    Defence(
        "signature check",
        (Edit(f"{LOG}/verify.rs", "verify_seals", "return vec![true; claims.len()];"),),
        {"forge": "authenticity", "pollute": "authenticity"},
    ),
    Defence(
        "proof check",
        (
            Edit(
                f"{LOG}/proof/mod.rs",
                "verify_in_batches",
                "return Ok(Proof { evidence: self.evidence });",
            ),
        ),
        {"forge": "accountability"},
    ),
    Defence(
        "frame signatures",
        (Edit(f"{LOG}/certificate.rs", "verify_frame", "return true;"),),
        {"pollute": "delivery"},
    ),
    Defence(
        "conflict detection",
        (Edit(f"{LOG}/update.rs", "is_conflict", "return false;"),),
        {"equivocate": "accountability"},
    ),
    Defence(
        "checkpoints",
        (Edit(f"{REPLICA}/ledger.rs", "find_fork", "return None;"),),
        {"fork": "accountability"},
    ),
    Defence(
        "fingerprints",
        (Edit(f"{PROTO}/tasks/forks/fingerprints.rs", "compare", "return;"),),
        {"across-partition": "accountability"},
    ),
    Defence(
        "order of old updates",
        (
            # Recent updates overtake each other without any attack.
            Edit(
                f"{REPLICA}/picture.rs",
                "set_entry",
                "if update.update().report.fix.is_some_and(|fix| now_ms - fix.time_ms > 3000)"
                "{ *self.get_unit_mut(key.unit) = None; }",
            ),
            Edit(
                f"{REPLICA}/replica/runs.rs",
                "show_run",
                "if is_outdated { return self.show_run(time, bundle, run_index, false, outputs); }",
            ),
        ),
        {"replay": "monotonicity"},
    ),
    Defence(
        "tokens and receiver tags",
        (
            Edit(f"{LINK}/token_chain.rs", "advance", "return false;"),
            Edit(f"{DISSEMINATION}/wire/broadcast.rs", "get_tag", "return None;"),
        ),
        {"spoofed-flood": "overload"},
    ),
    Defence(
        "routing around a forwarder",
        (
            Edit(
                f"{DISSEMINATION}/forwarder_set.rs",
                "compute_next_set",
                "if round > 0 { return self.compute_next_set(0, previous); }",
            ),
            Edit(
                f"{DISSEMINATION}/tasks/origin.rs",
                "await_bundle",
                "self.step = Step::Done; return;",
            ),
            Edit(f"{DISSEMINATION}/tasks/collector.rs", "get_backup_ms", "return 1 << 30;"),
            Edit(f"{DISSEMINATION}/tasks/puller.rs", "add_offers", "return;"),
        ),
        {"blackhole": "delivery", "censor": "delivery"},
    ),
    Defence(
        "budgets",
        (Edit(f"{LINK}/budget.rs", "charge", "return;"),),
        {"leech": "delivery", "signed-flood": "overload"},
    ),
    Defence(
        "key retirement",
        (
            Edit(f"{REPLICA}/directory.rs", "is_current", "return true;"),
            Edit(f"{REPLICA}/directory.rs", "has_current", "return true;"),
            Edit(
                f"{REPLICA}/directory.rs",
                "get_current",
                "return self.certificates.get(unit.to_index())?.first();",
            ),
        ),
        {"stolen-key": "authenticity", "revoke": "authenticity"},
    ),
    Defence(
        "fallback hop key",
        (Edit(f"{LINK}/hop_schedule.rs", "find_phase", "return (Phase::Other, now_ms + 1000);"),),
        {"missed-hop-key": "authenticity"},
    ),
    Defence(
        "hold-back after a restart",
        (Edit(f"{REPLICA}/picture.rs", "show", "self.first_safe_slot = 0;"),),
        {"restart": "monotonicity"},
    ),
]


def insert_edit(text: str, edit: Edit) -> str:
    """Return the source text with the edit's statement, guarded by the selector variable."""
    guard = (
        "{ static IS_REMOVED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| "
        f'std::env::var("{SELECTOR_VARIABLE}").unwrap_or_default()'
        f'.split(" ").any(|name| name == "{edit.function}")); '
        f"if *IS_REMOVED {{ {edit.statement} }} }}"
    )
    pattern = rf"\bfn {edit.function}\b[^{{]*\{{"
    text, match_count = re.subn(pattern, lambda match: match[0] + guard, text)
    if match_count != 1:
        sys.exit(f"{edit.path} has {match_count} functions named {edit.function}; expected 1")
    return text


def compile_edits(cargo_command: str) -> Path:
    """Run cargo on the workspace with every edit in it, and return the binary's path."""
    tracked = subprocess.check_output(["git", "ls-files", "-z"], cwd=REPOSITORY, text=True)
    contents = {name: (REPOSITORY / name).read_bytes() for name in tracked.split("\0") if name}
    for edit in dict.fromkeys(edit for defence in DEFENCES for edit in defence.edits):
        contents[edit.path] = insert_edit(contents[edit.path].decode(), edit).encode()
    for name, content in contents.items():
        path = SCRATCH_DIRECTORY / name
        # An unchanged file keeps its modification time, so that its crate is not built again.
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)
    target_directory = SCRATCH_DIRECTORY / "target"
    command = ["cargo", cargo_command, "--quiet", "--locked", "--workspace"]
    subprocess.run([*command, "--target-dir", target_directory], cwd=SCRATCH_DIRECTORY, check=True)
    return target_directory / "debug" / "firemesh"


def count_violations(binary: Path, variant: Variant, seed: int) -> Counter[str]:
    """Simulate the variant, and return the violation count of each promise."""
    base_path = REPOSITORY / "scenarios" / "defences" / f"{variant.scenario}.toml"
    with tempfile.TemporaryDirectory() as directory:
        path, output_directory = Path(directory, "variant.toml"), Path(directory, "output")
        overrides = "" if variant.has_attack else "rogue = []\nevent = []\n"
        path.write_text(f"extends = {json.dumps(str(base_path))}\n{overrides}")
        options = ["--protocol", "rotating", "--seed", str(seed), "--threads", "1"]
        selector = " ".join(edit.function for edit in variant.edits)
        result = subprocess.run(
            [binary, "sim", path, *options, "--output", output_directory],
            env={**os.environ, SELECTOR_VARIABLE: selector},
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode not in (0, 1):
            sys.exit(f"{variant} did not run with seed {seed}:\n{result.stdout}{result.stderr}")
        report = json.loads((output_directory / "report.json").read_text())
    return Counter({name: result["violations"] for name, result in report["promises"].items()})


def list_variants(defence: Defence, scenario: str) -> list[Variant]:
    """Return the scenario with the defence, without it, and without both it and the attack."""
    return [
        Variant(scenario, ()),
        Variant(scenario, defence.edits),
        Variant(scenario, defence.edits, has_attack=False),
    ]


def main() -> int:
    """Print one table row for each pair of defence and scenario."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--jobs", type=int, default=os.cpu_count(), help="simulations that run at once"
    )
    parser.add_argument("--check", action="store_true", help="only check that the edits compile")
    parser.add_argument("scenarios", nargs="*", help="names of scenarios; default: all")
    arguments = parser.parse_args()
    if arguments.check:
        compile_edits("check")
        return 0
    rows = [
        (defence, scenario, promise)
        for defence in DEFENCES
        for scenario, promise in defence.expected_breaks.items()
    ]
    if unknown := set(arguments.scenarios) - {scenario for _, scenario, _ in rows}:
        parser.error(f"no defence has the scenarios {sorted(unknown)}")
    rows = [row for row in rows if row[1] in arguments.scenarios or not arguments.scenarios]
    binary = compile_edits("build")
    variants = {variant for defence, name, _ in rows for variant in list_variants(defence, name)}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = {
            variant: [executor.submit(count_violations, binary, variant, seed) for seed in SEEDS]
            for variant in variants
        }

    print("| defence | scenario | promise | with it | without it | and without attack | result |")
    print("| --- | --- | --- | --- | --- | --- | --- |")
    failure_count = 0
    for defence, scenario, promise in rows:
        defended, undefended, unattacked = (
            [future.result() for future in futures[variant]]
            for variant in list_variants(defence, scenario)
        )
        columns = [
            [counts.total() for counts in defended],
            [counts[promise] for counts in undefended],
            [counts.total() for counts in unattacked],
        ]
        is_expected = not any(columns[0]) and all(columns[1]) and not any(columns[2])
        failure_count += not is_expected
        cells = " | ".join(", ".join(map(str, column)) for column in columns)
        verdict = "ok" if is_expected else "UNEXPECTED"
        print(f"| {defence.name} | `{scenario}` | {promise} | {cells} | {verdict} |")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
