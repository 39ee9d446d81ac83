#!/usr/bin/env python3
"""Prints the licence and the notices of each crate that the binary links.

Arguments, such as --no-default-features, go to `cargo tree`.
"""

import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

NOTICE_PREFIXES = ("LICENSE", "LICENCE", "COPYING", "COPYRIGHT", "NOTICE")


def run_tool(command: str) -> str:
    return subprocess.check_output(command.split(), cwd=Path(__file__).parent, text=True)


def read_notices(directory: Path) -> set[str]:
    """Includes the notices of C libraries that the crate carries in subdirectories."""
    paths = (path for path in directory.rglob("*") if path.name.upper().startswith(NOTICE_PREFIXES))
    return {path.read_text("utf-8", "replace").strip() for path in paths if path.is_file()}


def main() -> None:
    tree = run_tool(
        "cargo tree --locked --package ceview --edges normal,no-proc-macro --prefix none "
        + " ".join(sys.argv[1:])
    )
    linked_crates = {" ".join(line.split()[:2]) for line in tree.splitlines()}
    target = run_tool("rustc --print host-tuple")
    metadata = run_tool(f"cargo metadata --locked --format-version 1 --filter-platform {target}")
    crates_by_notice: dict[str, list[str]] = defaultdict(list)
    for package in json.loads(metadata)["packages"]:
        crate = f"{package['name']} v{package['version']}"
        if package["source"] and crate in linked_crates:
            print(crate, package["license"], package["repository"], *package["authors"], sep="; ")
            for notice in sorted(read_notices(Path(package["manifest_path"]).parent)):
                crates_by_notice[notice].append(crate)
    for notice, crates in crates_by_notice.items():
        print(f"\n==== {', '.join(crates)}\n\n{notice}")


if __name__ == "__main__":
    main()
