"""Seeded faults on real processes, all within what the documentation says that Ceview tolerates."""

import asyncio
import shutil
import signal
from random import Random

from .cluster import Cluster, Process, RunError, read_listeners
from .fleet import FAULT_TARGETS
from .history import Fault, get_time
from .workload import submit_change

# The longer ones outlast the short lease, a deadline with its grace, and the heartbeat timeout.
DURATIONS_SECONDS = (0.1, 1, 3, 8, 12)
# The longest also outlasts the 15 s after which peers drop their sessions with a silent node.
AGENT_DURATIONS_SECONDS = (*DURATIONS_SECONDS, 24)
HEARTBEAT_TIMEOUT_SECONDS = 10
AGENT_FAULTS = (
    *("pause", "kill", "old_disk") * 2,
    *("terminate", "empty_disk", "confirm_down", "revoke"),
)
# The kind, and how many of the three controllers it affects. At most one disk is old or empty.
CONTROLLER_FAULTS = (
    *((kind, count) for kind in ("pause", "kill", "old_disk") for count in (1, 1, 2, 3)),
    ("empty_disk", 1),
    ("terminate", 1),
)


async def save_copies(cluster: Cluster) -> None:
    """Takes the first copy of each data directory, before any traffic."""
    for process in cluster.list_processes():
        await process.save_copy_while_running()


async def interrupt_process(process: Process, kind: str) -> None:
    if kind == "pause":
        process.send_signal(signal.SIGSTOP)
    else:
        await process.stop(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)


class Faults:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._faulty_nodes: set[str] = set()

    async def inject_controller_fault(self, random: Random) -> None:
        await asyncio.sleep(random.uniform(2, 12))
        kind, count = random.choice(CONTROLLER_FAULTS)
        duration, prefers_leader = random.choice(DURATIONS_SECONDS), random.random() < 0.6
        targets = random.sample(self._cluster.controllers, 3)
        # A second old disk before the first has caught up would exceed what R20 tolerates.
        status = await self._cluster.require_call("controller", "status", "--wait")
        ids = {row["api_address"]: row["id"] for row in status["controllers"]}
        if prefers_leader:
            targets.sort(key=lambda target: ids[read_listeners(target)["api"]] != status["leader"])
        targets = targets[:count]

        start = get_time()
        await asyncio.gather(*(interrupt_process(target, kind) for target in targets))
        await asyncio.sleep(duration)
        if kind == "old_disk":
            targets[0].restore_copy()
        elif kind == "empty_disk":
            await self._replace_controller(targets[0], ids[read_listeners(targets[0])["api"]])
        elif kind != "pause" and prefers_leader:
            targets[0].save_copy()
        scope = "controllers" if count == 3 else "controller"
        self._cluster.history.faults.append(Fault(scope, f"{kind} {count}", start, get_time()))
        for target in targets:
            if kind == "pause":
                target.send_signal(signal.SIGCONT)
            else:
                target.start()
                target.is_expected_to_run = True

    async def _replace_controller(self, controller: Process, controller_id: int) -> None:
        arguments = ["--data-dir", str(controller.data_directory), f"--replace={controller_id}"]
        for name, address in read_listeners(controller).items():
            arguments += [f"--{name}-listen={address}", f"--{name}-address={address}"]
        shutil.rmtree(controller.data_directory)
        await self._cluster.require_call("controller", "join", *arguments)
        controller.save_copy()

    async def inject_agent_fault(self, random: Random) -> None:
        await asyncio.sleep(random.uniform(1, 6))
        node, kind = random.choice(FAULT_TARGETS), random.choice(AGENT_FAULTS)
        duration, saves_copy = random.choice(AGENT_DURATIONS_SECONDS), random.random() < 0.5
        if node in self._faulty_nodes:
            return
        self._faulty_nodes.add(node)
        agent, start = self._cluster.agents[node], get_time()
        if kind == "revoke":
            # The agent keeps running, and sends for as long as it can.
            agent.is_expected_to_run = False
            await submit_change(self._cluster, "revocation", ["node", "revoke", node])
        else:
            await interrupt_process(agent, kind)
        if kind == "confirm_down":
            # The command is refused until the node's heartbeat timeout has passed.
            await asyncio.sleep(HEARTBEAT_TIMEOUT_SECONDS + 1)
            await self._cluster.record_call("node", "confirm-down", node)
        await asyncio.sleep(duration)
        if kind == "old_disk":
            agent.restore_copy()
        elif kind in ("kill", "terminate") and saves_copy:
            agent.save_copy()
        self._cluster.history.faults.append(Fault(node, kind, start, get_time()))
        await self._resume_agent(node, kind)
        self._faulty_nodes.remove(node)

    async def _resume_agent(self, node: str, kind: str) -> None:
        agent = self._cluster.agents[node]
        if kind == "pause":
            agent.send_signal(signal.SIGCONT)
            return
        if kind not in ("empty_disk", "revoke"):
            agent.start()
            if await self._cluster.wait_until_forwarding(node):
                return
            # A disk from before a completed rotation needs a replacement token.
            if kind != "old_disk":
                raise RunError(f"agent {node} exited after a restart on its current disk ({kind})")
        start = get_time()
        await agent.stop()
        shutil.rmtree(agent.data_directory)
        token = await self._cluster.require_call("token", "create", "--replace", node)
        self._cluster.history.faults.append(Fault(node, "replace", start, get_time()))
        agent.start("--token", token["token"])
        if not await self._cluster.wait_until_forwarding(node):
            raise RunError(f"agent {node} exited during its enrollment with a replacement token")
        # The earlier copy holds the identity that the replacement has revoked.
        await agent.save_copy_while_running()
