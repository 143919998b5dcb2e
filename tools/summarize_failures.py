#!/usr/bin/env python3
"""Usage: summarize_failures.py LOG...

Prints each failed test's name and message, so that a short tail of CI's output explains a failure.
Each LOG is the output of one failed step, and its first line names the step.
"""

import re
import sys
from collections.abc import Sequence
from pathlib import Path

MAX_TOTAL_LENGTH = 2600
MAX_FAILURE_LENGTH = 500
TAIL_LINE_COUNT = 8
# The groups of a match describe one failure.
FAILURE_PATTERNS = [
    # cargo test. A test may print before it panics, and an expected failure may not panic.
    (
        r"^---- (\S+) stdout ----\n(?:(?!---- |failures:).*\n)*?"
        r"(?:thread .* panicked at .*\n|note: )((?:(?!stack backtrace|note: run|---- |failures:).*\n){0,6})"
    ),
    # node --test
    r"^test at (\S+)\n✖ (.*?)(?: \([\d.]+ms\))?\n((?:(?! +at |test at ).*\n){0,4})",
    # pytest -ra, and unittest
    r"^(?:FAILED|ERROR) (\S+\.py.*)",
    r"^(?:FAIL|ERROR): (\w+) .*\n(?:[- ].*\n|Traceback.*\n)*(.*)",
    # rustc and clippy
    r"^(error.*)\n +--> (.*)",
    # check_simulations.py, and the black box
    r"^UNEXPECTED: (.*)",
    r"^(\w+ +\d+ checked +[1-9]\d* violations.*\n.*)",
]


def list_failures(output: str) -> list[str]:
    """Returns the last lines if no pattern matches."""
    matches = [
        match
        for pattern in FAILURE_PATTERNS
        for match in re.finditer(pattern, output, re.MULTILINE)
    ]
    failures = [" ".join(": ".join(match.groups()).split()) for match in matches]
    tail = [" ".join(line.split()) for line in output.splitlines() if line.strip()]
    return failures or tail[-TAIL_LINE_COUNT:]


def shorten_texts(texts: Sequence[str], total_length: int) -> list[str]:
    """Cuts the longest texts to one length, at which all fit with their line ends."""
    length = MAX_FAILURE_LENGTH
    while length > 1 and sum(min(len(text), length) + 1 for text in texts) > total_length:
        length -= 1
    return [text[:length] for text in texts]


def summarize_logs(logs: Sequence[str]) -> str:
    lines = []
    for log in logs:
        step, _, output = log.partition("\n")
        lines += [f"FAILED: {step}", *(f"  {failure}" for failure in list_failures(output))]
    return "\n".join(shorten_texts(lines, MAX_TOTAL_LENGTH))


if __name__ == "__main__":
    print(summarize_logs([Path(name).read_text(errors="replace") for name in sys.argv[1:]]))
