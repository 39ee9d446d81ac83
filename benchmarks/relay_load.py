#!/usr/bin/env python3
"""Runs a lab scenario, and prints the frame rate, CPU time and memory of its first relay.

usage: benchmarks/relay_load.py CEVIEW SCENARIO
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

SAMPLE_INTERVAL_S = 3.0


@dataclass
class Sample:
    time_s: float
    frame_count: int
    node_count: int
    cpu_s: float
    resident_kib: int


def find_relay_process(parent_pid: int) -> Path | None:
    for children in Path(f"/proc/{parent_pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            if b"\0relay\0run\0" in Path(f"/proc/{pid}/cmdline").read_bytes():
                return Path(f"/proc/{pid}")
    return None


def read_sample(binary: str, config: Path, process: Path) -> Sample | None:
    command = [binary, "relay", "list", "--json", "--config", str(config)]
    result = subprocess.run(command, capture_output=True, check=False)
    report = json.loads(result.stdout)[0]["report"] if result.returncode == 0 else None
    if report is None:
        return None
    fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
    return Sample(
        time_s=time.monotonic(),
        frame_count=report["sent_frame_count"],
        node_count=report["node_count"],
        cpu_s=(int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        resident_kib=int(fields[21]) * os.sysconf("SC_PAGE_SIZE") // 1024,
    )


def collect_samples(binary: str, scenario: str, directory: Path) -> tuple[list[Sample], int]:
    """Returns the samples and the lab's exit status."""
    samples: list[Sample] = []
    with subprocess.Popen([binary, "lab", "run", scenario, "--dir", str(directory)]) as lab:
        while lab.poll() is None:
            try:
                process = find_relay_process(lab.pid)
                sample = process and read_sample(binary, directory / "operator.toml", process)
            except FileNotFoundError:
                continue  # A process has exited.
            samples += [sample] if sample else []
            time.sleep(SAMPLE_INTERVAL_S if sample else 0.1)
    return samples, lab.returncode


def main() -> int:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        samples, status = collect_samples(sys.argv[1], sys.argv[2], Path(directory) / "run")
    print("frames/s   cores  nodes  resident MiB")
    for previous, sample in pairwise([*samples[:1], *samples]):
        duration_s = max(sample.time_s - previous.time_s, 1e-9)
        rate = (sample.frame_count - previous.frame_count) / duration_s
        cores = (sample.cpu_s - previous.cpu_s) / duration_s
        print(f"{rate:8.0f}  {cores:6.2f}  {sample.node_count:5}  {sample.resident_kib / 1024:.1f}")
    return status


if __name__ == "__main__":
    sys.exit(main())
