"""Applications on the mesh: echo servers behind `--expose`, and clients behind `--socks5`."""

import asyncio
import hashlib
import socket
import struct
from contextlib import closing, suppress
from functools import partial
from random import Random

from .cluster import SOCKS5_PORT, Cluster
from .fleet import FLOWS, FORBIDDEN_PORT, NODES, PORTS, STABLE_PAIRS, STABLE_PORT
from .history import Delivery, Dial, Reset, Violation, get_time

PROBE_INTERVAL_SECONDS = 0.1
STREAM_TIMEOUT_SECONDS = 4
# A payload is a flow index, the time of sending and its own size, then bytes derived from those.
HEADER = struct.Struct("!HdH")
SOCKS5_CONNECT, SOCKS5_UDP_ASSOCIATE = 1, 3
SOCKS5_IPV4, SOCKS5_DOMAIN = 1, 3
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def build_payload(flow_index: int, sent: float, size: int) -> bytes:
    header = HEADER.pack(flow_index, sent, size)
    return header + hashlib.shake_128(header).digest(size - HEADER.size)


def encode_target(host: str, port: int) -> bytes:
    if host in NODES:
        return bytes([SOCKS5_DOMAIN, len(host)]) + host.encode() + port.to_bytes(2)
    return bytes([SOCKS5_IPV4]) + socket.inet_aton(host) + port.to_bytes(2)


async def send_socks5_request(stream: Stream, command: int, host: str, port: int) -> int:
    """Returns the port in the proxy's reply."""
    reader, writer = stream
    writer.write(b"\x05\x01\x00")
    await reader.readexactly(2)
    writer.write(bytes([5, command, 0]) + encode_target(host, port))
    reply = await reader.readexactly(10)
    if reply[1] != 0:
        raise ConnectionRefusedError(f"SOCKS5 reply {reply[1]}")
    return int.from_bytes(reply[8:])


async def read_payload(reader: asyncio.StreamReader) -> bytes:
    header = await reader.readexactly(HEADER.size)
    return header + await reader.readexactly(max(0, HEADER.unpack(header)[2] - HEADER.size))


class Traffic:
    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster = cluster
        self._history = cluster.history
        self._random = random

    async def run(self) -> None:
        """Runs until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for node in NODES:
                for port in PORTS:
                    tasks.create_task(self._serve_echoes(node, port))
                tasks.create_task(self._send_datagrams(node))
            for flow_index, flow in enumerate(FLOWS):
                if flow.protocol == "tcp":
                    tasks.create_task(self._maintain_stream(flow_index))
            for _ in range(4):
                tasks.create_task(self._dial_addresses())

    def _accept_payload(self, payload: bytes, node: str, is_reply: bool) -> bytes:
        """Verifies and records a payload that reached `node`, and returns the reply to it."""
        now = get_time()
        with suppress(struct.error, IndexError, ValueError):
            flow_index, sent, size = HEADER.unpack_from(payload)
            flow = FLOWS[flow_index]
            expected_node = flow.source if is_reply else flow.destination
            if node == expected_node and payload == build_payload(flow_index, sent, size):
                self._history.deliveries.append(Delivery(flow_index, sent, now, is_reply))
                return build_payload(flow_index, now, size)
        message = f"{node} received a corrupt or misrouted payload at {now:.2f} s: {payload[:16]!r}"
        self._history.violations.append(Violation("P3", message))
        return b""

    async def _serve_echoes(self, node: str, port: int) -> None:
        loop, address = asyncio.get_running_loop(), (self._cluster.hosts[node], port)
        server = await asyncio.start_server(partial(self._echo_stream, node), *address)
        with closing(server), socket.socket(type=socket.SOCK_DGRAM) as listener:
            listener.setblocking(False)
            listener.bind(address)
            while True:
                payload, client = await loop.sock_recvfrom(listener, 2048)
                listener.sendto(self._accept_payload(payload, node, is_reply=False), client)

    async def _echo_stream(
        self, node: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer), suppress(*CONNECTION_ERRORS, asyncio.CancelledError):
            writer.write(f"{node}\n".encode())
            while True:
                writer.write(self._accept_payload(await read_payload(reader), node, is_reply=False))

    async def _connect_proxy(self, node: str) -> Stream:
        return await asyncio.open_connection(self._cluster.hosts[node], SOCKS5_PORT)

    async def _send_datagrams(self, node: str) -> None:
        """Sends every UDP flow of `node` through one association, reopened after a restart."""
        host = self._cluster.hosts[node]
        while True:
            with suppress(*CONNECTION_ERRORS):
                reader, writer = stream = await self._connect_proxy(node)
                with closing(writer), socket.socket(type=socket.SOCK_DGRAM) as client:
                    port = await send_socks5_request(stream, SOCKS5_UDP_ASSOCIATE, "0.0.0.0", 0)
                    client.setblocking(False)
                    client.connect((host, port))
                    receiver = asyncio.create_task(self._receive_replies(node, client))
                    try:
                        while not reader.at_eof() and not writer.is_closing():
                            self._send_probes(node, client)
                            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                    finally:
                        receiver.cancel()
                        await asyncio.wait([receiver])
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _send_probes(self, node: str, client: socket.socket) -> None:
        for flow_index, flow in enumerate(FLOWS):
            if flow.source == node and flow.protocol == "udp":
                prefix = bytes(3) + encode_target(flow.destination, flow.port)
                client.send(prefix + build_payload(flow_index, get_time(), 64))
                self._history.forbidden_sent_count += flow.port == FORBIDDEN_PORT

    async def _receive_replies(self, node: str, client: socket.socket) -> None:
        while True:
            with suppress(ConnectionRefusedError):
                datagram = await asyncio.get_running_loop().sock_recv(client, 2048)
                header_size = 10 if datagram[3] == SOCKS5_IPV4 else 7 + datagram[4]
                self._accept_payload(datagram[header_size:], node, is_reply=True)

    async def _maintain_stream(self, flow_index: int) -> None:
        """Keeps one connection open for as long as the mesh lets it, and then opens the next."""
        flow = FLOWS[flow_index]
        while True:
            last_sent = None
            try:
                reader, writer = stream = await self._connect_proxy(flow.source)
                with closing(writer):
                    async with asyncio.timeout(STREAM_TIMEOUT_SECONDS):
                        await send_socks5_request(
                            stream, SOCKS5_CONNECT, flow.destination, flow.port
                        )
                        await reader.readline()
                    while True:
                        sent, size = get_time(), self._random.randrange(HEADER.size, 6000)
                        writer.write(build_payload(flow_index, sent, size))
                        async with asyncio.timeout(STREAM_TIMEOUT_SECONDS):
                            reply = await read_payload(reader)
                        self._accept_payload(reply, flow.source, is_reply=True)
                        last_sent = sent
                        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            except TimeoutError:
                pass  # The deliveries show it as a gap.
            except CONNECTION_ERRORS:
                if last_sent is not None:
                    self._history.resets.append(Reset(flow_index, last_sent, get_time()))
            await asyncio.sleep(0.5)

    async def _dial_addresses(self) -> None:
        """Opens connections to the newest three addresses that each node has ever had."""
        addresses: dict[str, list[str]] = {node: [] for node in NODES}
        while True:
            for row in self._cluster.latest["nodes"]:
                known = addresses.setdefault(row["name"], [])
                known += [address for address in row["addresses"] if address not in known]
            source, destination = self._random.choice(STABLE_PAIRS)
            address = self._random.choice(addresses[destination][-3:])
            start, responder, error = get_time(), None, ""
            try:
                reader, writer = stream = await self._connect_proxy(source)
                with closing(writer):
                    async with asyncio.timeout(STREAM_TIMEOUT_SECONDS):
                        await send_socks5_request(stream, SOCKS5_CONNECT, address, STABLE_PORT)
                        responder = (await reader.readuntil()).decode().strip()
            except CONNECTION_ERRORS as exception:
                error = repr(exception)
            dial = Dial(source, destination, address, start, get_time(), responder, error)
            self._history.dials.append(dial)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
