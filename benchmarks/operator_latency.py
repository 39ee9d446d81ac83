#!/usr/bin/env python3
"""Times each operator command and API call on a large cluster of real processes on loopback.

The fleet has 200 sites, and 5% of its nodes are gateways that go offline. Reads and dry runs are
timed on the idle mesh, and again while a rotation of every key is open. Exits with status 1 if one
of them takes over a second.

    cargo build --release && benchmarks/operator_latency.py [--nodes 40000] [--rules 20000]
"""

import argparse
import http.client
import itertools
import json
import os
import socket
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

SITE_COUNT = 200
SITE_SERVER_SHARE = 0.05
GATEWAY_SHARE = 0.05
NODES_PER_AGENT = 5000
LIMIT_MS = 1000
RUN_COUNT = 3
WAIT_TIMEOUT_SECONDS = 300
CONTROLLER_NAME = "controller.ceview.internal"

READ_COMMANDS = [
    "overview",
    "node list",
    "node list --json",
    "node list --tag gateway --state offline --lag",
    "node list --search 10.10.1.",
    "node show n0-1",
    "inventory export",
    "policy get",
    "policy history",
    "policy diff",
    "policy diff edited.hujson",
    "policy check edited.hujson",
    "policy check edited.hujson --inventory inventory.csv",
    "policy explain n0-1 n0-2 443",
    "change list",
    "change show {change}",
    "change show {change} --json",
    "token list",
    "settings get",
    "audit",
    "events",
    "policy apply edited.hujson --dry-run",
    "policy apply edited.hujson --inventory inventory.csv --dry-run",
    "policy apply empty.hujson --dry-run",
    "policy rollback 1 --dry-run",
    "node tag n0-1 --add audited --dry-run",
    "node revoke n0-1 --dry-run",
    "inventory import inventory.csv --dry-run",
    "renumber 100.64.0.0/10 --dry-run",
]
READ_PATHS = [
    "/healthz",
    "/readyz",
    "/metrics",
    "/v1/openapi.json",
    "/v1/overview",
    "/v1/controllers",
    "/v1/nodes",
    "/v1/nodes?limit=200000",
    "/v1/nodes?search=site-19",
    "/v1/nodes/n0-1",
    "/v1/changes",
    "/v1/changes/{change}",
    "/v1/changes/{change}/wait?until=queued",
    "/v1/policy",
    "/v1/policy/versions",
    "/v1/policy/versions/1",
    "/v1/policy/diff",
    "/v1/policy/explain?source=n0-1&destination=n0-2&service=443",
    "/v1/tokens",
    "/v1/settings",
    "/v1/audit",
    "/v1/events",
]
WRITE_COMMANDS = [
    "token create --tag gateway",
    "settings set drain=2s",
    "node tag n0-1 --add audited",
    "node tag n0-1 --remove audited",
    "policy apply edited.hujson",
    "policy rollback 1",
]


class Cluster:
    """Controllers from `lab up`, and agents. `cleanup` stops them."""

    def __init__(self, binary: Path, directory: Path, cleanup: ExitStack) -> None:
        self.binary, self.directory, self.cleanup = binary, directory, cleanup
        self.environment = dict(os.environ)
        cleanup.callback(self.run_command, "lab down --dir lab")
        lab = self.read_json("lab up --dir lab --controllers 5 --nodes 0")
        self.environment["CEVIEW_CONFIG"] = lab["config"]
        self.config = tomllib.loads(Path(directory, lab["config"]).read_text())
        self.context = ssl.create_default_context(cadata=self.config["trust_anchors"])

    def run_command(self, line: str) -> bytes:
        command = [str(self.binary), *line.split()]
        result = subprocess.run(
            command,
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            timeout=WAIT_TIMEOUT_SECONDS,
        )
        if result.returncode != 0:
            sys.exit(f"ceview {line}: {result.stderr.decode()}")
        return result.stdout

    def read_json(self, line: str) -> Any:
        return json.loads(self.run_command(f"{line} --json"))

    def fetch_path(self, path: str) -> None:
        """Reads `path` on a new TLS connection."""
        host, port = self.config["controllers"][0].rsplit(":", 1)
        connection = http.client.HTTPConnection(CONTROLLER_NAME)
        tcp_socket = socket.create_connection((host, int(port)))
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sock = self.context.wrap_socket(tcp_socket, server_hostname=CONTROLLER_NAME)
        connection.request("GET", path, headers={"Authorization": f"Bearer {self.config['token']}"})
        response = connection.getresponse()
        body = response.read()
        connection.close()
        if response.status != 200:
            sys.exit(f"GET {path}: {response.status} {body.decode()}")

    def start_agent(self, name: str, node_count: int, index: int) -> subprocess.Popen[bytes]:
        """Each agent has its own loopback address, because one address has too few ports."""
        token = self.run_command("token create --reusable --tag fleet").decode().strip()
        address = f"127.78.0.{index + 1}"
        line = f"agent --data-dir {name} --name {name} --nodes {node_count} --token {token}"
        command = [
            str(self.binary),
            *line.split(),
            "--listen",
            f"{address}:0",
            "--control-source",
            address,
        ]
        agent = subprocess.Popen(command, cwd=self.directory, stderr=subprocess.DEVNULL)
        self.cleanup.callback(agent.wait)
        self.cleanup.callback(agent.kill)
        return agent

    def wait_for_live_count(self, expected_count: int) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while (live_count := self.read_json("overview")["node_counts"]["live"]) != expected_count:
            if time.monotonic() > deadline:
                sys.exit(f"live_count={live_count} did not reach {expected_count}")
            time.sleep(0.25)


def plan_agents(node_count: int) -> dict[str, int]:
    gateway_count = int(node_count * GATEWAY_SHARE)
    starts = range(0, node_count - gateway_count, NODES_PER_AGENT)
    sizes = [min(NODES_PER_AGENT, node_count - gateway_count - start) for start in starts]
    return {f"n{index}": size for index, size in enumerate(sizes)} | {"gateway": gateway_count}


def render_inventory(agents: dict[str, int], has_roles: bool) -> str:
    names = [f"{agent}-{number}" for agent, size in agents.items() for number in range(1, size + 1)]
    rows = ["name,address,tags"]
    for index, name in enumerate(names):
        site = index % SITE_COUNT
        role = "server" if index < len(names) * SITE_SERVER_SHARE else "scanner"
        role = "gateway" if name.startswith("gateway") else role
        tags = f"tag:fleet tag:{role} tag:site-{site}-{role}" if has_roles else "tag:fleet"
        rows.append(f"{name},10.10.{site}.{index // SITE_COUNT + 1},{tags}")
    return "\n".join(rows) + "\n"


def render_policy(rule_count: int, shared_port: int) -> str:
    """One grant covers every node, and a tenth of the others name an address literal."""
    grants = [{"src": ["*"], "dst": ["*"], "ip": [f"udp:{shared_port}"]}]
    for index in range(rule_count - 1):
        site, service = index % SITE_COUNT, index // SITE_COUNT
        sources = [
            f"10.10.{site}.0/24",
            f"tag:site-{site}-gateway",
            *[f"tag:site-{site}-scanner"] * 8,
        ]
        source, destination = sources[service % len(sources)], f"tag:site-{site}-server"
        grants.append({"src": [source], "dst": [destination], "ip": [f"tcp:{1000 + 2 * service}"]})
    return '{"grants": [\n' + "".join(f"  {json.dumps(grant)},\n" for grant in grants) + "]}\n"


def measure_ms(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return (time.perf_counter() - start) * 1000


def measure_reads(cluster: Cluster, change: int, commands: list[str]) -> dict[str, list[float]]:
    """Dry runs come first, so that in a rotation they meet its handshakes and acknowledgements."""
    actions: dict[str, Callable[[], object]]
    actions = {
        line: partial(cluster.run_command, line.format(change=change))
        for line in reversed(commands)
    }
    actions |= {
        f"GET {path}": partial(cluster.fetch_path, path.format(change=change))
        for path in READ_PATHS
    }
    samples: dict[str, list[float]] = {name: [] for name in actions}
    for _, (name, action) in itertools.product(range(RUN_COUNT), actions.items()):
        samples[name].append(measure_ms(action))
    return samples


def print_table(title: str, samples: dict[str, list[float]]) -> None:
    print(f"\n| {title} | median ms | worst ms |\n|---|---|---|")
    for name, values in sorted(samples.items(), key=lambda item: -max(item[1])):
        print(f"| `{name}` | {statistics.median(values):.0f} | {max(values):.0f} |", flush=True)


def start_fleet(
    cluster: Cluster, agents: dict[str, int], rule_count: int, run_write: Callable[[str], object]
) -> dict[str, subprocess.Popen[bytes]]:
    """Enrolls `agents`, and applies their tags and the policy through `run_write`."""
    (cluster.directory / "reservations.csv").write_text(render_inventory(agents, has_roles=False))
    (cluster.directory / "inventory.csv").write_text(render_inventory(agents, has_roles=True))
    (cluster.directory / "policy.hujson").write_text(render_policy(rule_count, 7000))
    run_write("inventory import reservations.csv")
    processes = {
        name: cluster.start_agent(name, size, index)
        for index, (name, size) in enumerate(agents.items())
    }
    cluster.wait_for_live_count(sum(agents.values()))
    run_write("policy apply policy.hujson --inventory inventory.csv --wait complete")
    return processes


def run_benchmark(cluster: Cluster, node_count: int, rule_count: int) -> float:
    """Returns the time of the slowest read or dry run."""
    agents = plan_agents(node_count)
    (cluster.directory / "edited.hujson").write_text(render_policy(rule_count, 7001))
    (cluster.directory / "empty.hujson").write_text("{}")
    writes: dict[str, list[float]] = {}

    def time_write(line: str) -> None:
        writes.setdefault(line, []).append(measure_ms(partial(cluster.run_command, line)))

    processes = start_fleet(cluster, agents, rule_count, time_write)
    for _, line in itertools.product(range(RUN_COUNT), WRITE_COMMANDS):
        time_write(line)
    processes["gateway"].kill()
    cluster.wait_for_live_count(node_count - agents["gateway"])
    overview = cluster.read_json("overview")
    print(
        f"nodes={overview['node_counts']} rules={overview['rule_count']} "
        f"peerings={overview['peering_count']}"
    )

    idle = measure_reads(cluster, 1, [*READ_COMMANDS, "key rotate --all --dry-run"])
    print_table("idle", idle)
    time_write("key rotate --all --wait saved")
    rotation = cluster.read_json("change list --open --kind key_rotation")[0]["id"]
    rotating = measure_reads(cluster, rotation, READ_COMMANDS)
    print_table("during a rotation", rotating)
    time_write("renumber 100.64.0.0/10 --manual-retire")
    renumber = cluster.read_json("change list --open --kind renumber")[0]["id"]
    for verb in ["address-map", "old-addresses", "abort"]:
        time_write(f"change {verb} {renumber}")
    for verb in ["confirm-down gateway-1", "revoke n0-2", "remove n0-2"]:
        time_write(f"node {verb}")
    print_table("writes, until enforced", writes)
    return max(itertools.chain(*idle.values(), *rotating.values()))


def run_main(
    benchmark: Callable[[Cluster, int, int], float],
    description: str | None,
    node_count: int,
    rule_count: int,
) -> None:
    """`node_count` and `rule_count` are the defaults of their options."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--binary", type=Path, default=Path(__file__).parent.parent / "target/release/ceview"
    )
    parser.add_argument("--nodes", type=int, default=node_count, help="from 400 to 50,000")
    parser.add_argument("--rules", type=int, default=rule_count)
    arguments = parser.parse_args()
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(arguments.binary.resolve(), directory, cleanup)
        slowest_ms = benchmark(cluster, arguments.nodes, arguments.rules)
    print(f"\nslowest: {slowest_ms:.0f} ms")
    sys.exit(int(slowest_ms > LIMIT_MS))


if __name__ == "__main__":
    run_main(run_benchmark, __doc__, node_count=40_000, rule_count=20_000)
