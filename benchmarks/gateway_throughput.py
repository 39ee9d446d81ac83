#!/usr/bin/env python3
"""Compares a Ceview gateway with wireguard-go and kernel forwarding, for one TCP stream a device.

A server, a gateway and each device have a network namespace. The devices are LAN hosts, or stock
clients that run wireguard-go in both cases. The two gateways take turns in every round. Needs root,
and the Debian packages iproute2, iperf3, wireguard-go and wireguard-tools.

    cargo build --release && sudo benchmarks/gateway_throughput.py --gateway-cores 2
"""

import argparse
import json
import os
import re
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from throughput import SERVER_UNDERLAY, TUNNEL_PORT, Namespace, connect_namespaces

GATEWAY_ADDRESS, ROUTER_ADDRESS = "192.168.1.1", "192.168.1.2"
MESH_RANGE, SERVER_ADDRESS, CLIENT_ADDRESS = "10.10.0.0/16", "10.10.0.1", "198.18.0.2"


def start_interface(side: Namespace, config: str, address: str, route: str, mtu: int) -> int:
    """Starts wireguard-go, and returns its process ID."""
    # Control sockets share one directory across namespaces, so the names must differ.
    interface = f"wg{os.getpid()}-{side.index}"
    (side.directory / f"{interface}.conf").write_text(config)
    pid = side.start_tunnel_process("wireguard-go", "--foreground", interface)
    side.retry_command("wg", "setconf", interface, f"{interface}.conf")
    side.run_command("ip", "address", "add", address, "dev", interface)
    side.run_command("ip", "link", "set", interface, "mtu", mtu, "up")
    for network in route.split():
        side.run_command("ip", "route", "add", network, "dev", interface)
    return pid


def get_lan_address(device: Namespace) -> str:
    return f"192.168.1.{40 + device.index}"


def start_ceview(sides: list[Namespace], binary: Path, is_client: bool) -> int:
    server, gateway, *devices = sides

    def run_ceview(line: str) -> str:
        return server.retry_command(binary, *line.split(), "--config=operator.toml")

    run_ceview(f"controller init --data-dir=data --range={MESH_RANGE} --host={SERVER_UNDERLAY}")
    server.start_process(binary, "controller", "run", "--data-dir=data")
    token = run_ceview("token create --reusable --allow-other-names --tag=tag:bench")
    (server.directory / "policy.json").write_text(
        '{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"]}]}'
    )
    run_ceview("policy apply policy.json")
    run_ceview(f"node add server --tag=bench --address={SERVER_ADDRESS}")
    option = f"--wireguard-endpoint={GATEWAY_ADDRESS}:{TUNNEL_PORT}"
    for side, name, mode in (
        (server, "server", "--tun"),
        (gateway, "gateway", option if is_client else f"--gateway={ROUTER_ADDRESS}"),
    ):
        identity = [f"--data-dir={name}", f"--name={name}", f"--token={token}"]
        pid = side.start_tunnel_process(binary, "agent", *identity, mode)
    for device in devices:
        path = device.directory / f"{device.role}.conf"
        link = f"--write-config={path}" if is_client else f"--lan-address={get_lan_address(device)}"
        run_ceview(f"node add {device.role} --via=gateway {link}")
        if not is_client:
            device.run_command("ip", "route", "add", MESH_RANGE, "via", ROUTER_ADDRESS)
            continue
        while "Endpoint" not in (config := path.read_text()):
            run_ceview(f"node config {device.role} {link}")
        config = re.sub(r"(?m)^(Address|DNS|MTU) .*\n", "", config)
        start_interface(device, config, CLIENT_ADDRESS, MESH_RANGE, mtu=1280)
    return pid


def start_wireguard_go(sides: list[Namespace], is_client: bool, mtu: int) -> int:
    server, gateway, *devices = sides
    keys = {side: side.run_command("wg", "genkey") for side in sides}

    def build_config(side: Namespace, *peers: tuple[Namespace, str, str]) -> str:
        return f"[Interface]\nPrivateKey={keys[side]}\nListenPort={TUNNEL_PORT}\n" + "".join(
            f"[Peer]\nPublicKey={side.run_command('wg', 'pubkey', stdin=keys[peer])}\n"
            f"AllowedIPs={address}\nEndpoint={host}:{TUNNEL_PORT}\n"
            for peer, address, host in peers
        )

    network = "198.18.0.0/24" if is_client else "192.168.1.0/24"
    config = build_config(server, (gateway, network, gateway.underlay))
    start_interface(server, config, SERVER_ADDRESS, network, mtu)
    peers = [(server, SERVER_ADDRESS, server.underlay)]
    for device in devices:
        if is_client:
            address = f"198.18.0.{device.index}"
            peers.append((device, address, get_lan_address(device)))
            config = build_config(device, (gateway, MESH_RANGE, GATEWAY_ADDRESS))
            start_interface(device, config, address, MESH_RANGE, mtu)
        else:
            device.run_command("ip", "route", "add", MESH_RANGE, "via", GATEWAY_ADDRESS)
    for setting in ("ip_forward=1", "conf.all.send_redirects=0", "conf.default.send_redirects=0"):
        gateway.run_command("sysctl", f"net.ipv4.{setting}")
    routes = " ".join(route for _, route, _ in peers)
    return start_interface(gateway, build_config(gateway, *peers), "10.10.0.2", routes, mtu)


def connect_lan(gateway: Namespace, devices: list[Namespace]) -> None:
    gateway.run_command("ip", "link", "add", "lan", "up", "type", "bridge")
    gateway.run_command("ip", "address", "add", f"{GATEWAY_ADDRESS}/24", "dev", "lan")
    for device in devices:
        link = f"port{device.index} up master lan type veth peer lan netns {device.name}"
        gateway.run_command("ip", "link", "add", *link.split())
        device.run_command("ip", "address", "add", f"{get_lan_address(device)}/24", "dev", "lan")
        device.run_command("ip", "link", "set", "lan", "up")


def run_streams(devices: list[Namespace], *options: str) -> list[str]:
    """Runs one stream for each device at once, and returns the reports."""

    def run_stream(device: Namespace) -> str:
        target = ["--client", SERVER_ADDRESS, f"--port={device.iperf_port}"]
        return device.retry_command("iperf3", *target, "--connect-timeout=500", *options)

    with ThreadPoolExecutor(len(devices)) as pool:
        return list(pool.map(run_stream, devices))


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_gateway(
    name: str, is_client: bool, arguments: argparse.Namespace
) -> dict[str, tuple[float, float]]:
    """Returns the Gbit/s of each direction, and the gigabits for each CPU second of the gateway."""
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cores = sorted(os.sched_getaffinity(0))
        cleanup.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores[arguments.gateway_cores :])
        sides = [Namespace(it, directory, cleanup) for it in range(1, arguments.devices + 3)]
        server, gateway, *devices = sides
        gateway.tunnel_cores = cores[: arguments.gateway_cores]
        connect_namespaces(server, gateway)
        connect_lan(gateway, devices)
        for device in devices:
            server.start_process("iperf3", "--server", f"--port={device.iperf_port}")
        if name == "ceview":
            pid = start_ceview(sides, arguments.binary.resolve(), is_client)
        else:
            pid = start_wireguard_go(sides, is_client, arguments.wireguard_mtu)
        run_streams(devices, "--bytes=1M")
        results = {}
        for direction, options in (("from the device", []), ("to the device", ["--reverse"])):
            cpu_seconds = read_cpu_seconds(pid)
            reports = run_streams(devices, f"--time={arguments.seconds}", "--json", *options)
            totals = [json.loads(report)["end"]["sum_received"] for report in reports]
            gigabits = sum(it["bytes"] for it in totals) * 8e-9
            rate = sum(it["bits_per_second"] for it in totals) / 1e9
            results[direction] = (rate, gigabits / (read_cpu_seconds(pid) - cpu_seconds))
        return results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--binary", type=Path, default=Path(__file__).parent / "../target/release/ceview"
    )
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--devices", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=3, help="the duration of each transfer")
    parser.add_argument("--gateway-cores", type=int, default=2, help="cores of the gateway alone")
    parser.add_argument("--wireguard-mtu", type=int, default=1420, help="Ceview's is always 1280")
    arguments = parser.parse_args()
    samples: dict[tuple[str, str, str], list[tuple[float, float]]] = defaultdict(list)
    for _ in range(arguments.rounds):
        for kind in ("LAN host", "stock client"):
            for name in ("ceview", "wireguard-go"):
                results = measure_gateway(name, kind == "stock client", arguments)
                for direction, sample in results.items():
                    samples[kind, direction, name].append(sample)
    print("| device | direction | gateway | Gbit/s | Gbit for each CPU second of the gateway |")
    print("|---|---|---|---|---|")
    for key, rounds in sorted(samples.items()):
        columns = [", ".join(f"{value:.2f}" for value in it) for it in zip(*rounds, strict=True)]
        print(f"| {' | '.join([*key, *columns])} |")


if __name__ == "__main__":
    main()
