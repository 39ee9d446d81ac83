"""Real controller and agent processes, driven through the `ceview` command line only."""

import asyncio
import json
import os
import select
import shutil
import signal
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

from .fleet import NODES, PORTS, get_fixed_tags
from .history import Call, History, Observation, get_time

SOCKS5_PORT = 1080
# Longer than any fault, so every operator command must get a definite answer.
COMMAND_TIMEOUT_SECONDS = 60


class RunError(Exception):
    """The cluster did not do something that the rest of the run depends on."""


class Process:
    """A restartable process. Signals go through a pidfd, so they never reach a reused PID."""

    def __init__(self, command: list[str], data_directory: Path, pid: int | None = None) -> None:
        self.command = command
        self.data_directory = data_directory
        self.copy_directory = data_directory.with_suffix(".copy")
        self.is_expected_to_run = pid is not None
        self._child: subprocess.Popen[bytes] | None = None
        self._pidfd = None if pid is None else os.pidfd_open(pid)

    def start(self, *arguments: str) -> None:
        with self.data_directory.with_suffix(".log").open("ab") as log:
            log.write(f"-- started at {get_time():.3f} s\n".encode())
            log.flush()
            self._child = subprocess.Popen([*self.command, *arguments], stdout=log, stderr=log)
        self._pidfd = os.pidfd_open(self._child.pid)

    def is_running(self) -> bool:
        poller = select.poll()
        if self._pidfd is not None:
            poller.register(self._pidfd, select.POLLIN)
        return self._pidfd is not None and not poller.poll(0)

    def get_exit_status(self) -> int | None:
        """Negative for a signal. None while it runs, and for a process that `lab up` started."""
        return self._child.poll() if self._child is not None else None

    def send_signal(self, number: signal.Signals) -> None:
        if self._pidfd is not None:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, number)

    async def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.is_expected_to_run = False
        self.send_signal(number)
        while self.is_running():
            await asyncio.sleep(0.01)
        if self._child is not None:
            self._child.wait()
        if self._pidfd is not None:
            os.close(self._pidfd)
        self._pidfd = None

    def save_copy(self) -> None:
        """Copies the data directory. The process must be stopped or paused."""
        _replace_directory(self.data_directory, self.copy_directory)

    async def save_copy_while_running(self) -> None:
        self.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.05)
        self.save_copy()
        self.send_signal(signal.SIGCONT)

    def restore_copy(self) -> None:
        _replace_directory(self.copy_directory, self.data_directory)


def _replace_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("*.sock"))


class Cluster:
    def __init__(self, binary: Path, directory: Path, history: History) -> None:
        self.binary = str(binary)
        self.directory = directory
        self.history = history
        self.controllers: list[Process] = []
        self.agents: dict[str, Process] = {}
        self.hosts: dict[str, str] = {}
        # The newest value of each subject of an Observation.
        self.latest: dict[str, Any] = {}
        self._environment = dict(os.environ)

    async def start_controllers(self) -> None:
        await self.require_call("lab", "up", "--dir", str(self.directory), "--nodes", "0")
        lab = json.loads((self.directory / "lab.json").read_text())
        self._environment["CEVIEW_CONFIG"] = lab["config"]
        self.controllers = [
            Process(entry["command"], Path(entry["data_dir"]), entry["pid"])
            for entry in lab["controllers"]
        ]
        # The lab owns one /24 of 127.0.0.0/8, and its controllers use the first addresses.
        prefix = read_listeners(self.controllers[0])["api"].rsplit(".", 1)[0]
        self.hosts = {node: f"{prefix}.{100 + index}" for index, node in enumerate(NODES)}

    async def enroll_agent(self, node: str) -> None:
        host, data_directory = self.hosts[node], self.directory / node
        command = [self.binary, "agent", "--data-dir", str(data_directory), "--name", node]
        command += ["--listen", f"{host}:0", "--socks5", f"{host}:{SOCKS5_PORT}"]
        for port in PORTS:
            for protocol in ("tcp", "udp"):
                command += ["--expose", f"{protocol}:{port}={host}:{port}"]
        self.agents[node] = Process(command, data_directory)
        tags = [f"--tag={tag}" for tag in get_fixed_tags(node)]
        token = await self.require_call("token", "create", *tags)
        self.agents[node].start("--token", token["token"])
        if not await self.wait_until_forwarding(node):
            raise RunError(f"agent {node} exited during its enrollment")

    async def wait_until_forwarding(self, node: str) -> bool:
        """Returns False if the agent exits first."""
        agent, deadline = self.agents[node], get_time() + COMMAND_TIMEOUT_SECONDS
        while agent.is_running():
            status = await self.observe_status(node)
            if status is not None and status["stop_reason"] is None:
                agent.is_expected_to_run = True
                return True
            if get_time() > deadline:
                raise RunError(f"agent {node} does not forward after its start: {status}")
            await asyncio.sleep(0.2)
        return False

    async def call(self, *arguments: str, timeout: int = COMMAND_TIMEOUT_SECONDS) -> Call:
        start = get_time()
        process = await asyncio.create_subprocess_exec(
            *(self.binary, *arguments, "--json", f"--timeout={timeout}s"),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=self._environment,
        )
        try:
            stdout, stderr = await process.communicate()
        except asyncio.CancelledError:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
            raise
        output = json.loads(stdout) if stdout.startswith((b"{", b"[")) else None
        exit_status = await process.wait()
        return Call(list(arguments), start, get_time(), exit_status, output, stderr.decode())

    async def record_call(self, *arguments: str) -> Call:
        call = await self.call(*arguments)
        self.history.calls.append(call)
        return call

    async def require_call(self, *arguments: str) -> Any:
        call = await self.call(*arguments)
        self.history.calls.append(call._replace(output=None))  # It may hold a token.
        if call.exit_status != 0:
            raise RunError(f"`{' '.join(arguments)}` exited with {call.exit_status}: {call.error}")
        return call.output

    async def observe(self, subject: str, *arguments: str) -> Any:
        """Runs a read and records it. Returns None if it fails."""
        call = await self.call(*arguments, timeout=5)
        if call.exit_status != 0:
            return None
        self.history.observations.append(Observation(subject, call.start, call.end, call.output))
        self.latest[subject] = call.output
        return call.output

    async def observe_status(self, node: str) -> Any:
        return await self.observe(node, "status", "--data-dir", str(self.directory / node))

    def list_processes(self) -> list[Process]:
        return [*self.controllers, *self.agents.values()]


def read_listeners(controller: Process) -> dict[str, str]:
    config = tomllib.loads((controller.data_directory / "controller.toml").read_text())
    return {name: config[name]["listen"] for name in ("node", "peer", "api")}
