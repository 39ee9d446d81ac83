"""How an application reaches the mesh: through `--socks5`, or with kernel sockets and `--dns`."""

import asyncio
import socket
import struct
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing

from .fleet import NODES
from .network import Machine

SOCKS5_PORT, DNS_PORT = 1080, 53
SOCKS5_CONNECT, SOCKS5_UDP_ASSOCIATE = 1, 3
SOCKS5_IPV4, SOCKS5_DOMAIN = 1, 3
DNS_HEADER = struct.Struct("!6H")

Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def encode_target(host: str, port: int) -> bytes:
    if host in NODES:
        return bytes([SOCKS5_DOMAIN, len(host)]) + host.encode() + port.to_bytes(2)
    return bytes([SOCKS5_IPV4]) + socket.inet_aton(host) + port.to_bytes(2)


async def resolve_host(machine: Machine, host: str) -> str:
    """Asks the agent of `machine` for the address of a node. An address resolves to itself."""
    if host not in NODES:
        return host
    labels = b"".join(bytes([len(part)]) + part.encode() for part in (host, "ceview", "internal"))
    with machine.create_socket(socket.SOCK_DGRAM) as client:
        client.connect(("127.0.0.1", DNS_PORT))
        client.send(DNS_HEADER.pack(1, 0, 1, 0, 0, 0) + labels + struct.pack("!BHH", 0, 1, 1))
        response = await asyncio.get_running_loop().sock_recv(client, 512)
    if DNS_HEADER.unpack_from(response)[3:] != (1, 0, 0):
        raise ConnectionRefusedError(f"DNS has no address for {host}")
    return socket.inet_ntoa(response[-4:])


@asynccontextmanager
async def open_stream(
    machine: Machine, address: str, port: int, source_port: int = 0
) -> AsyncIterator[Stream]:
    """Connections may share `source_port`. One that names it ends with a reset, not TIME-WAIT."""
    with machine.create_socket(socket.SOCK_STREAM) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", source_port, 0))
        client.bind(("0.0.0.0", source_port))
        await asyncio.get_running_loop().sock_connect(client, (address, port))
        reader, writer = await asyncio.open_connection(sock=client.dup())
    with closing(writer):
        yield reader, writer


@asynccontextmanager
async def open_proxy_stream(
    machine: Machine, command: int, host: str, port: int
) -> AsyncIterator[tuple[Stream, int]]:
    """Yields the stream, and the port in the proxy's reply."""
    async with open_stream(machine, "127.0.0.1", SOCKS5_PORT) as (reader, writer):
        writer.write(b"\x05\x01\x00")
        await reader.readexactly(2)
        writer.write(bytes([5, command, 0]) + encode_target(host, port))
        reply = await reader.readexactly(10)
        if reply[1] != 0:
            raise ConnectionRefusedError(f"SOCKS5 reply {reply[1]}")
        yield (reader, writer), int.from_bytes(reply[8:])
