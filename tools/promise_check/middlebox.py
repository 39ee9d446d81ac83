"""A TCP middlebox in front of each proxy, which makes it hostile toward chosen nodes (R30)."""

import asyncio
import socket
from contextlib import closing, suppress
from functools import partial

from .clients import open_stream
from .fleet import PROXY_NODES
from .network import Machine

# They apply only to what the node receives, so its controller keeps hearing it.
BEHAVIORS = ("delay", "trickle", "stall", "corrupt", "close")
# Just below the 2 s for which a node waits for the answer to a heartbeat.
DELAY_SECONDS = 1.8
TRICKLE_INTERVAL_SECONDS = 0.2
MIDDLEBOX_PORT = 7999
SO_ORIGINAL_DST = 80


class Middlebox:
    def __init__(self, machines: dict[str, Machine]) -> None:
        self._machines = machines
        # By node. The bytes of any other node pass unchanged.
        self.behaviors: dict[str, str] = {}

    async def run(self) -> None:
        """Runs until it is cancelled."""
        await asyncio.gather(*(self._serve_sessions(self._machines[it]) for it in PROXY_NODES))

    async def _serve_sessions(self, machine: Machine) -> None:
        acceptor = machine.create_socket(socket.SOCK_STREAM)
        acceptor.bind((machine.host, MIDDLEBOX_PORT))
        server = await asyncio.start_server(partial(self._relay_session, machine), sock=acceptor)
        machine.redirect_inbound_tcp(MIDDLEBOX_PORT)
        with closing(server):
            await asyncio.Future()

    async def _relay_session(
        self, machine: Machine, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            client = writer.get_extra_info("socket")
            port = int.from_bytes(client.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16)[2:4])
            host = client.getpeername()[0]
            node = next(name for name, other in self._machines.items() if other.host == host)
            async with open_stream(machine, machine.host, port) as (proxy_reader, proxy_writer):
                copies = [
                    asyncio.create_task(self._copy_bytes(reader, proxy_writer, None)),
                    asyncio.create_task(self._copy_bytes(proxy_reader, writer, node)),
                ]
                await asyncio.wait(copies, return_when=asyncio.FIRST_COMPLETED)
                for copy in copies:
                    copy.cancel()

    async def _copy_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, receiver: str | None
    ) -> None:
        """`receiver` is the node that `writer` leads to, or None for the proxy."""
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                while data and not writer.is_closing():
                    count = len(data)
                    match self.behaviors.get(receiver or ""):
                        case "close":
                            return
                        case "corrupt":
                            data = data[:-1] + bytes([data[-1] ^ 1])
                        case "delay":
                            await asyncio.sleep(DELAY_SECONDS)
                        case "trickle" | "stall" as behavior:
                            await asyncio.sleep(TRICKLE_INTERVAL_SECONDS)
                            count = int(behavior == "trickle")
                    writer.write(data[:count])
                    data = data[count:]
