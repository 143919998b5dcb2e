#!/usr/bin/env python3
"""Checks that each relative Markdown link, and each `docs/NAME.md` in any file, has a target.

Usage: check_links.py [MARKDOWN_FILE...]. The default is every file of the repository.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CODE_PATTERN = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
LINK_PATTERN = re.compile(r"\]\((?!https?:)([^)#\s]*)(?:#([^)\s]+))?\)")
PAGE_PATTERN = re.compile(r"\bdocs/[a-z-]+\.md")


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)$", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(name: str) -> Iterator[str]:
    path = REPOSITORY / name
    text = path.read_text()
    if path.suffix != ".md":
        yield from (page for page in PAGE_PATTERN.findall(text) if not (REPOSITORY / page).exists())
        return
    for link, anchor in LINK_PATTERN.findall(CODE_PATTERN.sub("", text)):
        target = path.parent / link if link else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{link}#{anchor}" if anchor else link


def main() -> int:
    command = ["git", "grep", "-lIE", r"\]\(|docs/"]
    names = [str(Path(name).resolve()) for name in sys.argv[1:]]
    names = names or subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines()
    errors = [f"{name}: no target for {link}" for name in names for link in find_broken_links(name)]
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
