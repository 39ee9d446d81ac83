"""Records real clusters under seeded faults, and checks the records against P1 to P6."""

import argparse
import asyncio
import gc
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

from .history import History
from .network import enter_private_network
from .run import record_run
from .self_test import find_undetected_falsifications
from .verdict import find_violations, summarize_run

MAX_PRINTED_PER_PROMISE = 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.promise_check", description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/ceview"))
    parser.add_argument(
        "--previous-binary", type=Path, help="the last release, which one agent then runs"
    )
    parser.add_argument("--seed", type=int, default=1, help="selects the changes and the faults")
    parser.add_argument("--duration", type=float, default=60, help="seconds of changes and faults")
    parser.add_argument("--history", type=Path, help="judge this history.json instead of running")
    parser.add_argument(
        "--failure-directory", type=Path, help="copy the history and the logs of a failed run here"
    )
    parser.add_argument(
        "--self-test",
        action="store_true",
        help="also require the checks to reject falsified copies of the history",
    )
    arguments = parser.parse_args()
    if arguments.history is None and not arguments.binary.is_file():
        parser.error(f"{arguments.binary} does not exist; run `cargo build --release`")
    return arguments


def report_verdict(history: History, label: str, runs_self_test: bool) -> bool:
    """Prints the verdict, and returns whether the history passed."""
    violations = find_violations(history)
    if runs_self_test and not violations:
        violations = list(find_undetected_falsifications(history))
    counts: Counter[str] = Counter()
    for promise, message in violations:
        counts[promise] += 1
        if counts[promise] <= MAX_PRINTED_PER_PROMISE:
            print(f"{label}: {promise}: {message}")
    print(f"{label}: {f'FAIL {dict(counts)}' if violations else 'PASS'} {summarize_run(history)}")
    return not violations


def main() -> int:
    arguments = parse_arguments()
    if arguments.history is not None:
        history = History.load(arguments.history)
        return 0 if report_verdict(history, str(arguments.history), arguments.self_test) else 1
    label = f"seed {arguments.seed}"
    directory = Path(tempfile.mkdtemp(prefix=f"promise-check-{arguments.seed}-"))
    binary = arguments.binary.resolve()
    previous_binary = (arguments.previous_binary or binary).resolve(strict=True)
    enter_private_network()
    # A full collection visits the whole history, and stops all traffic for 0.3 s or more.
    gc.set_threshold(20_000, 10, 1_000_000)
    history = asyncio.run(
        record_run(binary, previous_binary, directory, arguments.seed, arguments.duration)
    )
    history.save(directory / "history.json")
    if not report_verdict(history, label, arguments.self_test):
        if arguments.failure_directory is not None:
            arguments.failure_directory.mkdir(parents=True, exist_ok=True)
            for path in [directory / "history.json", *directory.glob("*.log")]:
                shutil.copy(path, arguments.failure_directory)
        print(f"{label}: the history and the logs are in {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
