#!/usr/bin/env python3
"""Compares Ceview with nebula and wireguard-go: TCP throughput, latency and idle memory.

A server and its clients each have a network namespace, joined by veth pairs with a 1,500-byte MTU.
Each client runs one stream. The tunnels take turns in every round. Needs root, and the Debian
packages iproute2, iperf3, nebula, wireguard-go and wireguard-tools.

    cargo build --release && sudo benchmarks/throughput.py
    sudo benchmarks/throughput.py --clients 8 --server-cores 8
"""

import argparse
import json
import os
import resource
import selectors
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

SERVER_UNDERLAY = "192.0.2.1"
ECHO_PORT, IPERF_BASE_PORT, TUNNEL_PORT = 5199, 5200, 51820
ECHO_COUNT = 2000
STARTUP_TIMEOUT_SECONDS = 30
# Lets start-up allocations be returned before memory is read.
IDLE_SECONDS = 3


class Namespace:
    """A network namespace. `index` is 1 for the server. `cleanup` ends it and its processes."""

    def __init__(self, index: int, directory: Path, cleanup: ExitStack) -> None:
        role, underlay = "server" if index == 1 else f"client-{index}", f"192.0.2.{index}"
        self.index, self.iperf_port = index, IPERF_BASE_PORT + index
        self.tunnel_cores = sorted(os.sched_getaffinity(0))
        self.name = f"ceview-bench-{os.getpid()}-{role}"
        self.role, self.underlay, self.directory, self.cleanup = role, underlay, directory, cleanup
        subprocess.run(["ip", "netns", "add", self.name], check=True)
        cleanup.callback(subprocess.run, ["ip", "netns", "delete", self.name])
        self.run_command("ip", "link", "set", "lo", "up")

    def build_command(self, arguments: tuple[object, ...]) -> list[str]:
        return ["ip", "netns", "exec", self.name, *map(str, arguments)]

    def run_command(self, *arguments: object, stdin: str | None = None) -> str:
        command = self.build_command(arguments)
        result = subprocess.run(
            command, cwd=self.directory, input=stdin, text=True, capture_output=True
        )
        if result.returncode != 0:
            raise RuntimeError(f"{command} failed: {result.stderr or result.stdout}")
        return result.stdout.strip()

    def retry_command(self, *arguments: object) -> str:
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while True:
            try:
                return self.run_command(*arguments)
            except RuntimeError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def start_process(self, *arguments: object) -> int:
        with open(self.directory / f"{self.role}.log", "a") as log:
            process = subprocess.Popen(
                self.build_command(arguments), cwd=self.directory, stdout=log, stderr=log
            )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.terminate)
        return process.pid

    def start_tunnel_process(self, *arguments: object) -> int:
        return self.start_process(
            "taskset", "-c", ",".join(map(str, self.tunnel_cores)), *arguments
        )


@dataclass
class Tunnel:
    """`address` is where a client namespace reaches the server's services."""

    address: str
    client_pid: int


@dataclass
class Sample:
    gigabits_per_second: float
    median_latency_us: float
    idle_resident_mb: float
    idle_anonymous_mb: float


def start_ceview(server: Namespace, clients: list[Namespace], binary: Path, is_tun: bool) -> Tunnel:
    config = ["--config", "operator.toml"]
    listeners = {"--node-listen": 7001, "--peer-listen": 7002, "--api-listen": 7003}
    addresses = [f"{flag}={SERVER_UNDERLAY}:{port}" for flag, port in listeners.items()]
    server.run_command(
        binary,
        "controller",
        "init",
        "--data-dir=controller",
        "--range=10.10.0.0/16",
        *config,
        *addresses,
    )
    server.start_process(binary, "controller", "run", "--data-dir=controller")
    token = server.run_command(binary, "token", "create", "--reusable", "--tag=tag:bench", *config)
    (server.directory / "policy.json").write_text(
        '{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"]}]}'
    )
    server.run_command(binary, "policy", "apply", "policy.json", *config)
    ports = [ECHO_PORT, *(client.iperf_port for client in clients)]
    exposes = [f"--expose=tcp:{port}=127.0.0.1:{port}" for port in ports]
    forwards = [f"--forward=tcp:{port}=server:{port}" for port in ports]
    for side in (server, *clients):
        proxies = exposes if side is server else forwards
        identity = [f"--data-dir={side.role}", f"--name={side.role}", f"--token={token}"]
        services = ["--tun", "--tun-route=10.10.0.0/16"] if is_tun else proxies
        pid = side.start_tunnel_process(
            binary, "agent", *identity, f"--listen={side.underlay}:{TUNNEL_PORT}", *services
        )
    node = json.loads(server.retry_command(binary, "node", "show", "server", "--json", *config))
    return Tunnel(node["addresses"][0] if is_tun else "127.0.0.1", pid)


def start_nebula(server: Namespace, clients: list[Namespace]) -> Tunnel:
    server.run_command("nebula-cert", "ca", "-name", "bench")
    allow_all = [{"port": "any", "proto": "any", "host": "any"}]
    for index, side in enumerate((server, *clients), start=1):
        side.run_command("nebula-cert", "sign", "-name", side.role, "-ip", f"10.20.0.{index}/24")
        config = {
            "pki": {"ca": "ca.crt", "cert": f"{side.role}.crt", "key": f"{side.role}.key"},
            "static_host_map": {"10.20.0.1": [f"{SERVER_UNDERLAY}:{TUNNEL_PORT}"]},
            "listen": {"host": side.underlay, "port": TUNNEL_PORT},
            "firewall": {"inbound": allow_all, "outbound": allow_all},
        }
        (side.directory / f"{side.role}.yml").write_text(json.dumps(config))
        pid = side.start_tunnel_process("nebula", "-config", f"{side.role}.yml")
    return Tunnel("10.20.0.1", pid)


def start_wireguard_go(server: Namespace, clients: list[Namespace]) -> Tunnel:
    keys = {side: side.run_command("wg", "genkey") for side in (server, *clients)}
    for index, side in enumerate((server, *clients), start=1):
        # Control sockets share one directory across namespaces, so the names must differ.
        interface = f"wg{os.getpid()}-{index}"
        (side.directory / f"{side.role}.key").write_text(keys[side])
        pid = side.start_tunnel_process("wireguard-go", "--foreground", interface)
        key_option = ("private-key", f"{side.role}.key")
        side.retry_command("wg", "set", interface, *key_option, "listen-port", TUNNEL_PORT)
        for peer in clients if side is server else [server]:
            public_key = side.run_command("wg", "pubkey", stdin=keys[peer])
            address = ("allowed-ips", f"10.30.0.{peer.index}/32")
            endpoint = ("endpoint", f"{peer.underlay}:{TUNNEL_PORT}")
            side.run_command("wg", "set", interface, "peer", public_key, *address, *endpoint)
        side.run_command("ip", "address", "add", f"10.30.0.{index}/24", "dev", interface)
        side.run_command("ip", "link", "set", interface, "up")
    return Tunnel("10.30.0.1", pid)


def serve_echo() -> None:
    listener = socket.create_server(("", ECHO_PORT), backlog=socket.SOMAXCONN)
    selector = selectors.DefaultSelector()
    selector.register(listener, selectors.EVENT_READ, listener)
    while True:
        for key, _ in selector.select():
            ready: socket.socket = key.data
            if ready is listener:
                connection = listener.accept()[0]
                selector.register(connection, selectors.EVENT_READ, connection)
                continue
            with suppress(ConnectionError):
                if byte := ready.recv(1):
                    ready.send(byte)
                    continue
            selector.unregister(ready)
            ready.close()


def exchange_byte(connection: socket.socket) -> None:
    connection.send(b"x")
    if connection.recv(1) != b"x":
        raise ConnectionError("the echo server closed the connection")


def hold_connections(address: str, connection_count: int) -> None:
    """Opens and uses each connection, prints the elapsed seconds, and waits for EOF on stdin."""
    started_at = time.monotonic()
    connections = []
    for _ in range(connection_count):
        connections.append(socket.create_connection((address, ECHO_PORT), timeout=30))
        exchange_byte(connections[-1])
    print(f"{time.monotonic() - started_at:.1f}", flush=True)
    sys.stdin.read()


def measure_latency_us(address: str) -> float:
    """Returns the median round trip of one byte on a TCP connection."""
    samples_us = []
    with socket.create_connection((address, ECHO_PORT), timeout=5) as connection:
        for _ in range(ECHO_COUNT):
            started_ns = time.perf_counter_ns()
            exchange_byte(connection)
            samples_us.append((time.perf_counter_ns() - started_ns) / 1000)
    return statistics.median(samples_us)


def read_memory_mb(pid: int) -> tuple[float, float]:
    """Returns the resident memory, and the part of it that is not mapped from files."""
    _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
    page_mb = os.sysconf("SC_PAGE_SIZE") / 1e6
    return resident * page_mb, (resident - shared) * page_mb


def connect_namespaces(server: Namespace, client: Namespace) -> None:
    link = f"veth{client.index}"
    server.run_command(
        "ip", "link", "add", link, "type", "veth", "peer", link, "netns", client.name
    )
    for side, peer in ((server, client), (client, server)):
        side.run_command("ip", "address", "add", side.underlay, "peer", peer.underlay, "dev", link)
        side.run_command("ip", "link", "set", link, "mtu", 1500, "up")


def measure_gigabits_per_second(
    clients: list[Namespace], address: str, arguments: argparse.Namespace
) -> float:
    """Returns the total rate of one simultaneous stream for each client."""

    def run_stream(client: Namespace) -> float:
        options = [f"--port={client.iperf_port}", f"--time={arguments.seconds}", "--json"]
        options += ["--reverse"] if arguments.download else []
        report = json.loads(client.run_command("iperf3", "--client", address, *options))
        return float(report["end"]["sum_received"]["bits_per_second"]) / 1e9

    with ThreadPoolExecutor(len(clients)) as executor:
        return sum(executor.map(run_stream, clients))


def measure_tunnel(
    start_tunnel: Callable[[Namespace, list[Namespace]], Tunnel], arguments: argparse.Namespace
) -> Sample:
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cores = sorted(os.sched_getaffinity(0))
        cleanup.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores[arguments.server_cores or 0 :])
        indexes = range(1, arguments.clients + 2)
        server, *clients = (Namespace(index, directory, cleanup) for index in indexes)
        server.tunnel_cores = cores[: arguments.server_cores]
        for client in clients:
            connect_namespaces(server, client)
            server.start_process("iperf3", "--server", "--port", client.iperf_port)
        script = (sys.executable, Path(__file__).resolve())
        server.start_process(*script, "--serve-echo")
        tunnel, client = start_tunnel(server, clients), clients[-1]
        latency_us = float(client.retry_command(*script, "--measure-latency", tunnel.address))
        if arguments.connections:
            command = client.build_command(
                (*script, "--connections", arguments.connections, "--hold", tunnel.address)
            )
            holder = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            cleanup.enter_context(holder)
            opening_seconds = float(holder.stdout.readline() if holder.stdout else "")
            print(
                f"opened {arguments.connections} connections in {opening_seconds} s",
                file=sys.stderr,
            )
        time.sleep(IDLE_SECONDS)
        memory_mb = read_memory_mb(tunnel.client_pid)
        rate = measure_gigabits_per_second(clients, tunnel.address, arguments)
        return Sample(rate, latency_us, *memory_mb)


def print_table(samples: dict[str, list[Sample]]) -> None:
    print("| tunnel | TCP, Gbit/s | median round trip, us | idle RSS (anonymous), MB |")
    print("|---|---|---|---|")
    for name, rounds in samples.items():
        rates = ", ".join(f"{sample.gigabits_per_second:.2f}" for sample in rounds)
        latencies = ", ".join(f"{sample.median_latency_us:.0f}" for sample in rounds)
        memory = ", ".join(
            f"{sample.idle_resident_mb:.1f} ({sample.idle_anonymous_mb:.1f})" for sample in rounds
        )
        print(f"| {name} | {rates} | {latencies} | {memory} |")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--binary", type=Path, default=Path(__file__).parent / "../target/release/ceview"
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5, help="the duration of each transfer")
    parser.add_argument(
        "--connections", type=int, default=0, help="idle connections to hold open meanwhile"
    )
    parser.add_argument("--clients", type=int, default=1, choices=range(1, 250), metavar="N")
    parser.add_argument("--download", action="store_true", help="the server sends the streams")
    parser.add_argument(
        "--server-cores",
        type=int,
        choices=range(1, len(os.sched_getaffinity(0))),
        metavar="N",
        help="cores that the server's tunnel process has to itself",
    )
    parser.add_argument("--hold", help=argparse.SUPPRESS)
    parser.add_argument("--serve-echo", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--measure-latency", help=argparse.SUPPRESS)
    starters: dict[str, Callable[[Namespace, list[Namespace]], Tunnel]] = {
        "ceview": lambda server, clients: start_ceview(
            server, clients, arguments.binary.resolve(), is_tun=False
        ),
        "ceview-tun": lambda server, clients: start_ceview(
            server, clients, arguments.binary.resolve(), is_tun=True
        ),
        "nebula": start_nebula,
        "wireguard-go": start_wireguard_go,
    }
    parser.add_argument("--tunnels", nargs="+", choices=starters, default=list(starters))
    arguments = parser.parse_args()
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    if arguments.hold:
        return hold_connections(arguments.hold, arguments.connections)
    if arguments.serve_echo:
        return serve_echo()
    if arguments.measure_latency:
        return print(measure_latency_us(arguments.measure_latency))
    samples: dict[str, list[Sample]] = {name: [] for name in arguments.tunnels}
    for _ in range(arguments.rounds):
        for name, rounds in samples.items():
            rounds.append(measure_tunnel(starters[name], arguments))
            print(name, rounds[-1], file=sys.stderr)
    print_table(samples)


if __name__ == "__main__":
    main()
