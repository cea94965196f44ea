#!/usr/bin/env python3
"""Checks that each relative link in the Markdown files under a folder leads to a file, and to a heading in it."""

import re
import sys
from pathlib import Path
from urllib.parse import unquote

CODE = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)(?:#([^)\s]*))?\)")
HEADING = re.compile(r"^#+ +(.*)$", re.MULTILINE)
BUILT = {"node_modules", "target"}


def anchors(page: Path) -> set[str]:
    titles = HEADING.findall(page.read_text(encoding="utf-8"))
    return {re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-") for title in titles}


def broken(root: Path) -> list[str]:
    found = []
    for page in sorted(root.rglob("*.md")):
        if BUILT.isdisjoint(page.relative_to(root).parts):
            for path, anchor in LINK.findall(CODE.sub("", page.read_text(encoding="utf-8"))):
                target = page.parent / unquote(path) if path else page
                if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
                    found.append(f"{page}: {path}#{anchor}".removesuffix("#"))
    return found


if __name__ == "__main__":
    sys.exit("\n".join(broken(Path(sys.argv[1]))) or None)
