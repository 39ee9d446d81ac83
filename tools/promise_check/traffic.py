"""Applications on the mesh: echo servers, and clients that keep their sockets while they work."""

import asyncio
import hashlib
import socket
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from functools import partial
from random import Random

from .clients import (
    SOCKS5_CONNECT,
    SOCKS5_IPV4,
    SOCKS5_UDP_ASSOCIATE,
    Stream,
    encode_target,
    open_proxy_stream,
    open_stream,
    resolve_host,
)
from .cluster import Cluster
from .fleet import (
    FLOWS,
    FORBIDDEN_PORT,
    NODES,
    ONE_WAY_PORT,
    PORTS,
    STABLE_PAIRS,
    STABLE_PORT,
    TUN_NODES,
    Flow,
)
from .history import Delivery, Dial, Misdelivery, Reset, Violation, get_time

PROBE_INTERVAL_SECONDS = 0.1
# A client gives a socket up after this time, which is twice the longest gap that P3 allows.
SOCKET_TIMEOUT_SECONDS = 4
# It exceeds the longest delay that a faulty proxy may add to a refusal.
DIAL_TIMEOUT_SECONDS = 6
# A payload is a flow index, which names the intended receiver, the time at which the sender looked
# that receiver up, the time of sending and the payload's size, then bytes derived from those.
HEADER = struct.Struct("!HddH")
IP_PKTINFO = 8
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)


def build_payload(flow_index: int, resolved: float, sent: float, size: int) -> bytes:
    header = HEADER.pack(flow_index, resolved, sent, size)
    return header + hashlib.shake_128(header).digest(size - HEADER.size)


async def read_payload(reader: asyncio.StreamReader) -> bytes:
    header = await reader.readexactly(HEADER.size)
    return header + await reader.readexactly(max(0, HEADER.unpack(header)[3] - HEADER.size))


@contextmanager
def read_in_background(client: socket.socket, read: Callable[[], object]) -> Iterator[None]:
    """Calls `read` until `client` is drained, and ignores the ICMP errors that it reports."""

    def handle_readable() -> None:
        with suppress(OSError):
            while True:
                read()

    loop = asyncio.get_running_loop()
    loop.add_reader(client, handle_readable)
    try:
        yield
    finally:
        loop.remove_reader(client)


class Traffic:
    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster = cluster
        self._history = cluster.history
        self._random = random
        # By flow index: when the flow last got a reply, or a delivery if it has no replies.
        self._worked_at: dict[int, float] = defaultdict(float)
        # The source port and the destination address of each open kernel connection.
        self._connections: dict[Flow, tuple[int, str]] = {}

    async def run(self) -> None:
        """Runs until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for node in NODES:
                for port in PORTS:
                    tasks.create_task(self._serve_echoes(node, port))
                tasks.create_task(self._dial_addresses(node))
                if node not in TUN_NODES:
                    tasks.create_task(self._send_through_proxy(node))
            for flow_index, flow in enumerate(FLOWS):
                if flow.protocol == "tcp":
                    tasks.create_task(self._maintain_stream(flow_index))
                elif flow.source in TUN_NODES:
                    tasks.create_task(self._maintain_datagram_socket(flow_index))

    def _accept_payload(self, payload: bytes, node: str, is_reply: bool) -> bytes:
        """Verifies and records a payload that reached `node`, and returns the reply, if any."""
        now = get_time()
        with suppress(struct.error, IndexError, ValueError):
            flow_index, resolved, sent, size = HEADER.unpack_from(payload)
            flow = FLOWS[flow_index]
            if payload == build_payload(flow_index, resolved, sent, size):
                if node != (flow.source if is_reply else flow.destination):
                    self._history.misdeliveries.append(
                        Misdelivery(flow_index, resolved, sent, now, is_reply, node)
                    )
                    return b""
                self._history.deliveries.append(Delivery(flow_index, sent, now, is_reply))
                if is_reply or flow.port == ONE_WAY_PORT:
                    self._worked_at[flow_index] = now
                    return b""
                return build_payload(flow_index, resolved, now, size)
        message = f"{node} received a corrupt payload at {now:.2f} s: {payload[:24]!r}"
        self._history.violations.append(Violation("P3", message))
        return b""

    def _must_reconnect(self, flow: Flow, resolved: float) -> bool:
        return resolved < self._cluster.applications_restarted_at[flow]

    def _has_started(self, datagram_flow: Flow) -> bool:
        start = self._history.kernel_datagrams_start
        return not datagram_flow.has_kernel_end() or get_time() > start

    async def _serve_echoes(self, node: str, port: int) -> None:
        acceptor, listener = map(
            self._cluster.machines[node].create_socket, (socket.SOCK_STREAM, socket.SOCK_DGRAM)
        )
        acceptor.bind(("0.0.0.0", port))
        listener.bind(("0.0.0.0", port))
        listener.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        server = await asyncio.start_server(partial(self._echo_stream, node), sock=acceptor)
        echo_datagram = partial(self._echo_datagram, node, listener)
        with closing(server), listener, read_in_background(listener, echo_datagram):
            await asyncio.Future()

    def _echo_datagram(self, node: str, listener: socket.socket) -> None:
        payload, [(level, kind, packet_info)], _, client = listener.recvmsg(2048, 64)
        if reply := self._accept_payload(payload, node, is_reply=False):
            # The reply comes from the address that the client used.
            listener.sendmsg([reply], [(level, kind, bytes(4) + packet_info[8:] * 2)], 0, client)

    async def _echo_stream(
        self, node: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer), suppress(*CONNECTION_ERRORS, asyncio.CancelledError):
            writer.write(f"{node}\n".encode())
            while True:
                writer.write(self._accept_payload(await read_payload(reader), node, is_reply=False))

    def _build_probe(self, flow_index: int, resolved: float) -> bytes:
        self._history.forbidden_sent_count += FLOWS[flow_index].port == FORBIDDEN_PORT
        return build_payload(flow_index, resolved, get_time(), 64)

    async def _maintain_datagram_socket(self, flow_index: int) -> None:
        while True:
            with suppress(*CONNECTION_ERRORS):
                if self._has_started(FLOWS[flow_index]):
                    await self._send_on_kernel_socket(flow_index)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _send_on_kernel_socket(self, flow_index: int) -> None:
        """Resolves the destination once. A socket that has never worked lasts for 2 s."""
        flow, resolved = FLOWS[flow_index], get_time()
        machine = self._cluster.machines[flow.source]
        async with asyncio.timeout(SOCKET_TIMEOUT_SECONDS):
            address = await resolve_host(machine, flow.destination)
        client = machine.create_socket(socket.SOCK_DGRAM)

        def receive_reply() -> None:
            self._accept_payload(client.recv(2048), flow.source, is_reply=True)

        with client, read_in_background(client, receive_reply):
            client.connect((address, flow.port))
            deadline = get_time() + SOCKET_TIMEOUT_SECONDS / 2
            while get_time() < deadline and not self._must_reconnect(flow, resolved):
                with suppress(OSError):
                    client.send(self._build_probe(flow_index, resolved))
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                deadline = max(deadline, self._worked_at[flow_index] + SOCKET_TIMEOUT_SECONDS)

    async def _send_through_proxy(self, node: str) -> None:
        while True:
            with suppress(*CONNECTION_ERRORS):
                await self._send_on_association(node)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _send_on_association(self, node: str) -> None:
        """Sends every UDP flow of `node` to the name of its destination, until the agent ends."""
        machine = self._cluster.machines[node]
        flow_indexes = [i for i, f in enumerate(FLOWS) if (f.source, f.protocol) == (node, "udp")]

        def receive_reply() -> None:
            datagram = client.recv(2048)
            header_size = 10 if datagram[3] == SOCKS5_IPV4 else 7 + datagram[4]
            self._accept_payload(datagram[header_size:], node, is_reply=True)

        association = open_proxy_stream(machine, SOCKS5_UDP_ASSOCIATE, "0.0.0.0", 0)
        async with association as ((reader, writer), port):
            client = machine.create_socket(socket.SOCK_DGRAM)
            with client, read_in_background(client, receive_reply):
                client.connect(("127.0.0.1", port))
                while not reader.at_eof() and not writer.is_closing():
                    for flow_index in flow_indexes:
                        flow = FLOWS[flow_index]
                        prefix = bytes(3) + encode_target(flow.destination, flow.port)
                        if self._has_started(flow):
                            client.send(prefix + self._build_probe(flow_index, get_time()))
                    await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _connect(
        self,
        stack: AsyncExitStack,
        node: str,
        host: str,
        port: int,
        timeout: float,
        source_port: int = 0,
    ) -> tuple[Stream, str]:
        """Returns a connection from `node` to `host`, and the name of the node that answered."""
        machine = self._cluster.machines[node]
        async with asyncio.timeout(timeout):
            if node in TUN_NODES:
                address = await resolve_host(machine, host)
                connection = open_stream(machine, address, port, source_port)
                stream = await stack.enter_async_context(connection)
            else:
                proxied = open_proxy_stream(machine, SOCKS5_CONNECT, host, port)
                stream, _ = await stack.enter_async_context(proxied)
            return stream, (await stream[0].readuntil()).decode().strip()

    async def _maintain_stream(self, flow_index: int) -> None:
        """Keeps one connection open for as long as the mesh lets it, and then opens the next."""
        flow = FLOWS[flow_index]
        while True:
            resolved, last_sent = get_time(), None
            try:
                async with AsyncExitStack() as stack:
                    (reader, writer), _ = await self._connect(
                        stack, *flow[:3], SOCKET_TIMEOUT_SECONDS
                    )
                    if flow.source in TUN_NODES:
                        local, remote = map(writer.get_extra_info, ("sockname", "peername"))
                        self._connections[flow] = local[1], remote[0]
                        stack.callback(self._connections.pop, flow)
                    while not self._must_reconnect(flow, resolved):
                        sent, size = get_time(), self._random.randrange(HEADER.size, 6000)
                        writer.write(build_payload(flow_index, resolved, sent, size))
                        async with asyncio.timeout(SOCKET_TIMEOUT_SECONDS):
                            reply = await read_payload(reader)
                        self._accept_payload(reply, flow.source, is_reply=True)
                        last_sent = sent
                        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
                    continue
            except TimeoutError:
                pass  # The deliveries show it as a gap.
            except CONNECTION_ERRORS:
                if last_sent is not None:
                    self._history.resets.append(Reset(flow_index, last_sent, get_time()))
            await asyncio.sleep(0.5)

    async def _dial_addresses(self, source: str) -> None:
        """Opens connections to the last three addresses of each peer. A kernel socket takes the
        source port of an open connection to another address of that peer, as Linux may."""
        addresses: dict[str, list[str]] = defaultdict(list)
        peers = [peer for node, peer in STABLE_PAIRS if node == source]
        while True:
            for row in self._cluster.latest["nodes"]:
                earlier = [it for it in addresses[row["name"]] if it not in row["addresses"]]
                addresses[row["name"]] = [*earlier, *row["addresses"]][-3:]
            destination = self._random.choice(peers)
            address = self._random.choice(addresses[destination])
            flow = Flow(source, destination, STABLE_PORT, "tcp")
            open_port, open_address = self._connections.get(flow, (0, address))
            source_port = open_port if open_address != address else 0
            start, responder, error = get_time(), None, ""
            try:
                async with AsyncExitStack() as stack:
                    _, responder = await self._connect(
                        stack, source, address, STABLE_PORT, DIAL_TIMEOUT_SECONDS, source_port
                    )
            except CONNECTION_ERRORS as exception:
                error = repr(exception)
            self._history.dials.append(
                Dial(source, destination, address, start, get_time(), responder, error, source_port)
            )
            await asyncio.sleep(2 * PROBE_INTERVAL_SECONDS)
