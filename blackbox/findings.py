"""Counts what each check examined, and keeps examples of its violations."""

from collections.abc import Callable
from dataclasses import dataclass, field

MAX_EXAMPLE_COUNT = 8


@dataclass
class Findings:
    checked: int = 0
    violations: int = 0
    # The first example of each subject, so that one lasting fault does not hide the others.
    examples: dict[str, str] = field(default_factory=dict)

    def require(self, is_met: bool, subject: str, describe: Callable[[], str]) -> None:
        self.checked += 1
        if not is_met:
            self.violations += 1
            if len(self.examples) < MAX_EXAMPLE_COUNT and subject not in self.examples:
                self.examples[subject] = describe()
