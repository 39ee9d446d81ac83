"""Real controller and agent processes, driven through the `ceview` command line only."""

import asyncio
import json
import os
import resource
import select
import shutil
import signal
import subprocess
from collections.abc import Callable
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any

from .clients import DNS_PORT, SOCKS5_PORT
from .fleet import (
    FLOWS,
    METERED_NODES,
    NODES,
    PORTS,
    PREVIOUS_RELEASE_NODE,
    TUN_NODES,
    get_fixed_tags,
)
from .history import Call, History, Observation, get_time
from .middlebox import Middlebox
from .network import CONTROLLER_HOSTS, GATEWAY_INDEX, Machine

FINAL_STATES = ("complete", "aborted")
# Longer than any fault, so every operator command must get a definite answer.
COMMAND_TIMEOUT_SECONDS = 60


class RunError(Exception):
    """The cluster did not do something that the rest of the run depends on."""


class Process:
    """A restartable process. Signals go through a pidfd, so they never reach a reused PID."""

    def __init__(
        self, command: list[str], data_directory: Path, machine: Machine | None = None
    ) -> None:
        self.command = command
        self.data_directory = data_directory
        self.copy_directory = data_directory.with_suffix(".copy")
        self.is_expected_to_run = False
        self._machine = machine
        self._child: subprocess.Popen[bytes] | None = None
        self._pidfd: int | None = None

    def start(self, *arguments: str) -> None:
        with self.data_directory.with_suffix(".log").open("ab") as log:
            log.write(f"-- started at {get_time():.3f} s\n".encode())
            log.flush()
            command = [*self.command, "--data-dir", str(self.data_directory), *arguments]
            with self._machine.enter() if self._machine else nullcontext():
                # The child keeps ignoring SIGXFSZ, which set_disk_full needs.
                self._child = subprocess.Popen(
                    command, stdout=log, stderr=log, restore_signals=False
                )
        self._pidfd = os.pidfd_open(self._child.pid)

    def is_running(self) -> bool:
        poller = select.poll()
        if self._pidfd is not None:
            poller.register(self._pidfd, select.POLLIN)
        return self._pidfd is not None and not poller.poll(0)

    def get_exit_status(self) -> int | None:
        """Negative for a signal, and None while it runs."""
        return self._child.poll() if self._child is not None else None

    def send_signal(self, number: signal.Signals) -> None:
        if self._pidfd is not None:
            with suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._pidfd, number)

    def set_disk_full(self, is_full: bool) -> None:
        """Makes every write to a file fail, also to the log, until the process is restarted."""
        if self._child is not None and self.is_running():
            limit = 0 if is_full else resource.RLIM_INFINITY
            resource.prlimit(
                self._child.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY)
            )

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
        while self.is_running() and not self._is_paused():
            await asyncio.sleep(0.001)
        self.save_copy()
        self.send_signal(signal.SIGCONT)

    def _is_paused(self) -> bool:
        """Returns whether every thread has stopped."""
        assert self._pidfd is not None
        return os.waitid(os.P_PIDFD, self._pidfd, os.WSTOPPED | os.WNOHANG | os.WNOWAIT) is not None

    def restore_copy(self) -> None:
        _replace_directory(self.copy_directory, self.data_directory)


def _replace_directory(source: Path, destination: Path) -> None:
    """Keeps `destination` itself, as a rollback of the disk would."""
    for path in filter(Path.is_file, list(destination.rglob("*"))):
        path.unlink()
    shutil.copytree(
        source, destination, ignore=shutil.ignore_patterns("*.sock"), dirs_exist_ok=True
    )


class Cluster:
    def __init__(
        self, binary: Path, previous_binary: Path, directory: Path, history: History
    ) -> None:
        self.binary = str(binary)
        self._previous_binary = str(previous_binary)
        self.directory = directory
        self.history = history
        self.controllers = [
            Process([self.binary, "controller", "run"], directory / f"controller-{index}")
            for index in range(len(CONTROLLER_HOSTS))
        ]
        self.agents: dict[str, Process] = {}
        self.machines = {name: Machine(index) for index, name in enumerate([*NODES, "clone"])}
        self.gateway = Machine(GATEWAY_INDEX)
        self.middlebox = Middlebox(self.machines)
        # Clients close the sockets that are older, and look their destinations up again.
        self.applications_restarted_at = dict.fromkeys(FLOWS, 0.0)
        # The newest value of each subject of an Observation.
        self.latest: dict[str, Any] = {}
        self._config_path = directory / "operator.toml"
        self._environment = os.environ | {"CEVIEW_CONFIG": str(self._config_path)}

    async def start_controllers(self, *setup_arguments: str) -> None:
        """Creates the first controller with `init` or `restore`, and joins the others."""
        self._config_path.unlink(missing_ok=True)
        for controller in self.controllers:
            await self.set_up_controller(controller, *setup_arguments)
            controller.start()
            controller.is_expected_to_run = True
            setup_arguments = ("join",)
        await self.require_call("controller", "status", "--wait")

    async def set_up_controller(self, controller: Process, *arguments: str) -> None:
        host = self.get_host(controller)
        options = [f"--data-dir={controller.data_directory}", f"--host={host}"]
        for port, name in enumerate(("node", "peer", "api"), start=7100):
            options.append(f"--{name}-listen={host}:{port}")
        await self.require_call("controller", *arguments, *options)

    def get_host(self, controller: Process) -> str:
        return CONTROLLER_HOSTS[self.controllers.index(controller)]

    async def enroll_agent(self, node: str) -> None:
        binary = self._previous_binary if node == PREVIOUS_RELEASE_NODE else self.binary
        command = [binary, "agent", "--name", node] + ["--metered"] * (node in METERED_NODES)
        if node in TUN_NODES:
            command += ["--tun", f"--dns=127.0.0.1:{DNS_PORT}"]
        else:
            command.append(f"--socks5=127.0.0.1:{SOCKS5_PORT}")
            for port in PORTS:
                command += [f"--expose={name}:{port}=127.0.0.1:{port}" for name in ("tcp", "udp")]
        self.agents[node] = Process(command, self.directory / node, self.machines[node])
        tags = [f"--tag={tag}" for tag in get_fixed_tags(node)]
        token = await self.require_call("token", "create", *tags)
        self.agents[node].start("--token", token["token"])
        if not await self.wait_until_forwarding(node):
            raise RunError(f"agent {node} exited during its enrollment")

    def restart_applications(self, keeps_userspace_flows: bool = False) -> None:
        for flow in FLOWS:
            if flow.has_kernel_end() or not keeps_userspace_flows:
                self.applications_restarted_at[flow] = get_time()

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
            stdin=subprocess.DEVNULL,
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

    def get_last_read(self, subject: str) -> Observation:
        return [read for read in self.history.observations if read.subject == subject][-1]

    async def wait_until_ended(self, change_id: int | None) -> None:
        start = get_time()

        def has_ended() -> bool:
            listing = self.get_last_read("changes")
            states = [row["state"] for row in listing.value if row["id"] == change_id]
            return listing.start > start and any(state in FINAL_STATES for state in states)

        await self.wait_until(f"change {change_id}", has_ended)

    async def wait_until_applied(self, change_id: int | None) -> None:
        """Waits until the change has ended, and every node has acknowledged it."""
        await self.wait_until_ended(change_id)
        ended_at = get_time()

        def is_acknowledged() -> bool:
            listing = self.get_last_read("nodes")
            return listing.start > ended_at and all(row["lag"] == 0 for row in listing.value)

        await self.wait_until(f"the acknowledgements of change {change_id}", is_acknowledged)

    async def wait_until(self, description: str, is_done: Callable[[], bool]) -> None:
        deadline = get_time() + COMMAND_TIMEOUT_SECONDS
        while not is_done():
            if get_time() > deadline:
                raise RunError(f"waited {COMMAND_TIMEOUT_SECONDS} s for {description}")
            await asyncio.sleep(0.1)

    def list_processes(self) -> list[Process]:
        return [*self.controllers, *self.agents.values()]
