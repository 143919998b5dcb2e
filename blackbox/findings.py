"""Counts what each check examined, and keeps examples of its violations."""

from collections import Counter
from dataclasses import dataclass, field

MAX_EXAMPLE_COUNT = 8


@dataclass
class Findings:
    checked: int = 0
    violations: int = 0
    # Failures that a stall of the checker itself may have caused. They make the run invalid.
    inconclusive: int = 0
    # The first example of each subject, so that one lasting fault does not hide the others.
    examples: dict[str, str] = field(default_factory=dict)
    # The failures in each second since the start, of the checks that read a response.
    failures_by_second: Counter[int] = field(default_factory=Counter)

    def count_failures(self) -> int:
        return self.violations + self.inconclusive

    def add_example(self, subject: str, example: str) -> None:
        if len(self.examples) < MAX_EXAMPLE_COUNT:
            self.examples.setdefault(subject, example)

    def merge(self, other: "Findings") -> None:
        self.checked += other.checked
        self.violations += other.violations
        self.inconclusive += other.inconclusive
        self.failures_by_second.update(other.failures_by_second)
        self.examples = dict(sorted((other.examples | self.examples).items())[:MAX_EXAMPLE_COUNT])
