#!/usr/bin/env python3
"""Times status, abort and the web page's requests during a rotation and a reconnect storm.

One agent process is stopped throughout, so its nodes do not read their sockets. The storm follows
a restart of every controller, and is timed from the moment that one of them has a leader. Exits
with status 1 if an answer takes over a second.

    cargo build --release && benchmarks/operator_storm.py [--nodes 10000] [--rules 2000]
"""

import itertools
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from operator_latency import Cluster, measure_ms, plan_agents, print_table, run_main, start_fleet

PHASE_SECONDS = 8
REQUEST_INTERVAL_SECONDS = 0.2
STATUS_COMMANDS = ["overview", "change show {change}", "node list --tag gateway --lag"]
WEB_PAGE_PATHS = [
    "/",
    "/v1/overview",
    "/v1/controllers",
    "/v1/changes?limit=50",
    "/v1/changes/{change}",
    "/v1/nodes?limit=100",
    "/v1/audit?limit=50",
]


def repeat_action(action: Callable[[], object], deadline: float) -> list[float]:
    samples = []
    while time.monotonic() < deadline:
        samples.append(measure_ms(action))
        time.sleep(REQUEST_INTERVAL_SECONDS)
    return samples


def measure_phase(cluster: Cluster, change: int, abort_delay: float) -> dict[str, list[float]]:
    """Repeats all reads side by side, and aborts `change` after `abort_delay` seconds."""
    actions: dict[str, Callable[[], object]]
    actions = {
        line: partial(cluster.run_command, line.format(change=change)) for line in STATUS_COMMANDS
    }
    actions |= {
        f"GET {path}": partial(cluster.fetch_path, path.format(change=change))
        for path in WEB_PAGE_PATHS
    }
    deadline = time.monotonic() + PHASE_SECONDS
    with ThreadPoolExecutor(len(actions)) as pool:
        futures = {name: pool.submit(repeat_action, it, deadline) for name, it in actions.items()}
        time.sleep(abort_delay)
        abort_ms = measure_ms(partial(cluster.run_command, f"change abort {change} --wait saved"))
    samples = {name: future.result() for name, future in futures.items()}
    return samples | {"change abort {change} --wait saved": [abort_ms]}


def restart_controllers(cluster: Cluster) -> None:
    """Returns once the first controller has a leader. `lab down` stops the new processes."""
    controllers = json.loads((cluster.directory / "lab/lab.json").read_text())["controllers"]
    for controller in controllers:
        os.kill(controller["pid"], signal.SIGKILL)
    started_at = time.monotonic()
    for controller in controllers:
        subprocess.Popen(controller["command"], stderr=subprocess.DEVNULL)
    for _ in range(3000):
        with suppress(OSError, SystemExit):
            cluster.fetch_path("/readyz")
            break
        time.sleep(0.01)
    print(f"\nrestart until a leader: {time.monotonic() - started_at:.1f} s")


def run_benchmark(cluster: Cluster, node_count: int, rule_count: int) -> float:
    """Returns the time of the slowest answer."""
    agents = plan_agents(node_count)
    processes = start_fleet(cluster, agents, rule_count, cluster.run_command)
    processes["gateway"].send_signal(signal.SIGSTOP)

    rotation = cluster.read_json("key rotate --all --wait saved")["id"]
    rotating = measure_phase(cluster, rotation, abort_delay=3)
    print_table("during a rotation", rotating)
    renumber = cluster.read_json("renumber 100.64.0.0/10 --manual-retire")["id"]
    restart_controllers(cluster)
    reconnecting = measure_phase(cluster, renumber, abort_delay=0.5)
    print_table("during a reconnect storm", reconnecting)
    cluster.wait_for_live_count(node_count - agents["gateway"])
    return max(itertools.chain(*rotating.values(), *reconnecting.values()))


if __name__ == "__main__":
    run_main(run_benchmark, __doc__, node_count=10_000, rule_count=2_000)
