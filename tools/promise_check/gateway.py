"""R27: the machines' default gateway, which records what they send outside their tunnels."""

import asyncio
import socket
from contextlib import suppress
from ipaddress import ip_network

from .cluster import Cluster
from .fleet import STABLE_PORT, TUN_NODES
from .history import Leak, get_time

ETH_P_IP = 0x0800


async def record_leaks(cluster: Cluster) -> None:
    """Runs until it is cancelled. The gateway forwards nothing."""
    nodes = {machine.mac_address: node for node, machine in cluster.machines.items()}
    with cluster.gateway.enter():
        sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
    with sniffer:
        sniffer.setblocking(False)
        while True:
            packet, link = await asyncio.get_running_loop().sock_recvfrom(sniffer, 64)
            if link[2] == socket.PACKET_HOST and (node := nodes.get(link[4].hex(":"))):
                cluster.history.leaks.append(
                    Leak(node, socket.inet_ntoa(packet[16:20]), get_time())
                )


async def release_range(cluster: Cluster) -> None:
    """Releases a retired range. A datagram to it must then arrive, which tests record_leaks too."""
    network = (await cluster.require_call("range", "list"))[0]["range"]
    await cluster.require_call("range", "release", network)
    node, address, start = TUN_NODES[0], str(ip_network(network)[-2]), get_time()

    def has_reached_gateway() -> bool:
        with cluster.machines[node].create_socket(socket.SOCK_DGRAM) as client, suppress(OSError):
            client.sendto(b"released", (address, STABLE_PORT))
        return any(it[:2] == (node, address) and it.time > start for it in cluster.history.leaks)

    await cluster.wait_until(f"{node} to route the released range {network}", has_reached_gateway)
