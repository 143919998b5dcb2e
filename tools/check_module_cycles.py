#!/usr/bin/env python3
"""Fails if the top-level modules of a Rust crate import each other in a cycle.

Usage: check_module_cycles.py SOURCE_DIRECTORY... Inline test modules do not count.
"""

import re
import sys
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

TEST_MODULE_PATTERN = re.compile(r"^#\[cfg\(test\)\]\nmod \w+ \{.*?^\}", re.DOTALL | re.MULTILINE)
COMMENT_PATTERN = re.compile(r"//.*")
# The first segments of `crate::a::b` and of `crate::{a, b::c};`.
PATH_PATTERN = re.compile(r"\bcrate::(\w+|\{[^;]*)")
FIRST_SEGMENT_PATTERN = re.compile(r"(?<![:\w])\w+")


def list_imports(path: Path) -> set[str]:
    text = COMMENT_PATTERN.sub("", TEST_MODULE_PATTERN.sub("", path.read_text()))
    return set(FIRST_SEGMENT_PATTERN.findall(" ".join(PATH_PATTERN.findall(text))))


def find_cycle(source_directory: Path) -> list[str]:
    """Returns modules of which each imports the next, or none."""
    imports: dict[str, set[str]] = defaultdict(set)
    for path in sorted(source_directory.rglob("*.rs")):
        module = path.relative_to(source_directory).parts[0].removesuffix(".rs")
        imports[module] |= list_imports(path) - {module}
    if not imports:
        sys.exit(f"{source_directory} has no Rust file")
    try:
        TopologicalSorter(imports).prepare()
    except CycleError as error:
        return list(reversed(error.args[1]))
    return []


def main() -> int:
    cycles = {name: cycle for name in sys.argv[1:] if (cycle := find_cycle(Path(name)))}
    for name, cycle in cycles.items():
        print(f"{name}: import cycle: {' -> '.join(cycle)}", file=sys.stderr)
    return 1 if cycles else 0


if __name__ == "__main__":
    sys.exit(main())
