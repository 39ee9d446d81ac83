"""Seeded faults on real processes, all within what the documentation says that Ceview tolerates."""

import asyncio
import shutil
import signal
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from random import Random

from .cluster import Cluster, Process, RunError
from .fleet import (
    FAULT_TARGETS,
    NODES,
    PROXIED_NODES,
    PROXY_NODES,
    RELAYED_NODE,
    SHORT_LEASE_NODE,
)
from .history import Fault, get_time
from .middlebox import BEHAVIORS
from .network import set_controller_silent
from .propagation_checks import PROPAGATION_TIMEOUT_SECONDS
from .workload import submit_change

# The longer ones outlast the short lease, a deadline with its grace, and the heartbeat timeout.
DURATIONS_SECONDS = (0.1, 1, 3, 8, 12)
# The longest also outlasts the 15 s after which peers drop their sessions with a silent node.
AGENT_DURATIONS_SECONDS = (*DURATIONS_SECONDS, 24)
HEARTBEAT_TIMEOUT_SECONDS = 10
CLONE_SECONDS = 6
PAIR_ISOLATION_SECONDS = 16
RELAY_OUTAGE_SECONDS = 8
AGENT_FAULTS = (
    *("pause", "kill", "old_disk", "control_partition") * 2,
    *("terminate", "empty_disk", "confirm_down", "revoke", "partition"),
)
PROXY_FAULTS = ("pause", "kill", "revoke", "control_partition", *["middlebox"] * 3)
# The kind, and how many of the three controllers it affects. At most one disk is old or empty.
CONTROLLER_FAULTS = (
    *((kind, count) for kind in ("pause", "kill", "old_disk") for count in (1, 1, 2, 3)),
    *[("power_loss", 1)] * 3,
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


def count_proxied_nodes(cluster: Cluster, proxy: str) -> int:
    addresses = (cluster.latest[node]["proxy"] or "" for node in PROXIED_NODES)
    return sum(address.startswith(f"{cluster.machines[proxy].host}:") for address in addresses)


@contextmanager
def make_proxies_hostile(cluster: Cluster, behaviors: dict[str, str]) -> Iterator[None]:
    """`behaviors` has what every proxy does to each node during the block."""
    start, cluster.middlebox.behaviors = get_time(), behaviors
    yield
    cluster.middlebox.behaviors = {}
    for node, behavior in behaviors.items():
        cluster.history.faults.append(Fault("middlebox", f"{behavior} {node}", start, get_time()))


@contextmanager
def fill_disk(cluster: Cluster, node: str) -> Iterator[None]:
    start = get_time()
    cluster.agents[node].set_disk_full(True)
    yield
    cluster.agents[node].set_disk_full(False)
    cluster.history.faults.append(Fault("disk", node, start, get_time()))


class Faults:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._faulty_nodes: set[str] = set()
        # As of the start of the latest random fault of a controller.
        self._controller_ids: dict[Process, int] = {}

    async def run_clone(self, random: Random) -> None:
        """Runs a copy of a connected node on another machine. The first copy has to stay (R28), so
        no controller or proxy may fail meanwhile."""
        cluster, start = self._cluster, get_time()
        node = random.choice(FAULT_TARGETS)
        self._faulty_nodes.add(node)
        agent = cluster.agents[node]
        clone = Process(agent.command, cluster.directory / "clone", cluster.machines["clone"])
        await agent.save_copy_while_running()
        shutil.copytree(agent.copy_directory, clone.data_directory)
        clone.start()
        try:
            await asyncio.sleep(CLONE_SECONDS)
        finally:
            await clone.stop()
        cluster.history.faults.append(Fault("clone", node, start, get_time()))
        self._faulty_nodes.remove(node)

    @asynccontextmanager
    async def keep_absent(self, node: str, kind: str | None) -> AsyncIterator[None]:
        """Pauses or partitions `node` during the block, unless `kind` is None."""
        start = get_time()
        if kind is not None:
            await self._begin_agent_fault(node, kind)
        yield
        if kind is not None:
            self._cluster.history.faults.append(Fault(node, kind, start, get_time()))
            await self._resume_agent(node, kind)

    async def isolate_pair(self, random: Random) -> None:
        """Two peers keep their old rules, for long enough that changes become `enforced` (R9)."""
        candidates = set(FAULT_TARGETS) - self._faulty_nodes - {SHORT_LEASE_NODE}
        nodes, start = random.sample(sorted(candidates), 2), get_time()
        self._faulty_nodes.update(nodes)
        for node in nodes:
            self._set_partition(node, "control_partition", is_active=True)
        await asyncio.sleep(PAIR_ISOLATION_SECONDS)
        for node in nodes:
            self._cluster.history.faults.append(Fault(node, "control_partition", start, get_time()))
            self._set_partition(node, "control_partition", is_active=False)
        self._faulty_nodes.difference_update(nodes)

    async def inject_controller_fault(self, random: Random) -> None:
        await asyncio.sleep(random.uniform(2, 12))
        kind, count = random.choice(CONTROLLER_FAULTS)
        duration, prefers_leader = random.choice(DURATIONS_SECONDS), random.random() < 0.6
        targets = random.sample(self._cluster.controllers, 3)
        # A second old disk before the first has caught up would exceed what R20 tolerates.
        status = await self._cluster.require_call("controller", "status", "--wait")
        ids_by_host = {row["api_address"].split(":")[0]: row["id"] for row in status["controllers"]}
        ids = {target: ids_by_host[self._cluster.get_host(target)] for target in targets}
        self._controller_ids = ids
        if prefers_leader:
            targets.sort(key=lambda target: ids[target] != status["leader"])
        saves_copy = kind not in ("pause", "old_disk", "empty_disk") and prefers_leader
        await self._interrupt_controllers(targets[:count], kind, duration, saves_copy)

    async def fail_relay_in_rotation(self, random: Random) -> None:
        """The controller that relays for RELAYED_NODE loses power just before or in a rotation."""
        cluster = self._cluster
        await cluster.require_call("controller", "status", "--wait")
        await cluster.wait_until("a relay", lambda: cluster.latest[RELAYED_NODE]["relay"])
        host = cluster.latest[RELAYED_NODE]["relay"]["address"].split(":")[0]
        target = next(it for it in cluster.controllers if cluster.get_host(it) == host)
        delay = random.uniform(-0.3, 0.3)
        async with asyncio.TaskGroup() as tasks:
            rotation = tasks.create_task(self._rotate_keys_after(-delay))
            await asyncio.sleep(delay)
            await self._interrupt_controllers([target], "power_loss", RELAY_OUTAGE_SECONDS)
        await cluster.wait_until_applied(rotation.result())

    async def _rotate_keys_after(self, delay: float) -> int | None:
        await asyncio.sleep(delay)
        return await submit_change(self._cluster, "key_rotation", ["key", "rotate", "--all"])

    async def _interrupt_controllers(
        self, targets: list[Process], kind: str, duration: float, saves_copy: bool = False
    ) -> None:
        """Only the first of `targets` gets an old or empty disk, or loses power."""
        start, host = get_time(), self._cluster.get_host(targets[0])
        if kind == "power_loss":
            set_controller_silent(host, is_silent=True)
        await asyncio.gather(*(interrupt_process(target, kind) for target in targets))
        await asyncio.sleep(duration)
        if kind == "old_disk":
            targets[0].restore_copy()
        elif kind == "empty_disk":
            await self._replace_controller(targets[0])
        elif kind == "power_loss":
            set_controller_silent(host, is_silent=False)
        if saves_copy:
            targets[0].save_copy()
        count = len(targets)
        scope = "controllers" if count == 3 else "controller"
        self._cluster.history.faults.append(Fault(scope, f"{kind} {count}", start, get_time()))
        for target in targets:
            if kind == "pause":
                target.send_signal(signal.SIGCONT)
            else:
                target.start()
                target.is_expected_to_run = True

    async def _replace_controller(self, controller: Process) -> None:
        controller_id = self._controller_ids[controller]
        shutil.rmtree(controller.data_directory)
        await self._cluster.set_up_controller(controller, "join", f"--replace={controller_id}")
        controller.save_copy()

    async def inject_agent_fault(self, random: Random) -> None:
        await asyncio.sleep(random.uniform(1, 6))
        node, kind = random.choice(FAULT_TARGETS), random.choice(AGENT_FAULTS)
        await self._interrupt_agent(node, kind, random)

    async def fail_used_proxy(self, random: Random) -> None:
        """Fails the proxy with the most nodes, for longer than those may take to leave it."""
        proxy = max(PROXY_NODES, key=lambda it: count_proxied_nodes(self._cluster, it))
        kind = random.choice(("pause", "kill", "revoke"))
        await self._interrupt_agent(proxy, kind, random, PROPAGATION_TIMEOUT_SECONDS + 2)

    async def inject_proxy_fault(self, random: Random) -> None:
        await asyncio.sleep(random.uniform(4, 12))
        node, kind = random.choice(PROXY_NODES), random.choice(PROXY_FAULTS)
        if kind != "middlebox":
            return await self._interrupt_agent(node, kind, random)
        behaviors = {node: random.choice(BEHAVIORS) for node in NODES}
        with make_proxies_hostile(self._cluster, behaviors):
            await asyncio.sleep(random.choice(DURATIONS_SECONDS[2:]))

    async def inject_disk_fault(self, random: Random) -> None:
        """Half end with a crash, so that the disk lacks what the node has acknowledged."""
        await asyncio.sleep(random.uniform(2, 12))
        node = random.choice(FAULT_TARGETS)
        duration, is_killed = random.choice(DURATIONS_SECONDS[1:]), random.random() < 0.5
        if node in self._faulty_nodes:
            return
        self._faulty_nodes.add(node)
        with fill_disk(self._cluster, node):
            await asyncio.sleep(duration)
            start = get_time()
            if is_killed:
                await self._cluster.agents[node].stop()
        if is_killed:
            self._cluster.history.faults.append(Fault(node, "kill", start, get_time()))
            await self._resume_agent(node, "kill")
        self._faulty_nodes.remove(node)

    async def _interrupt_agent(
        self, node: str, kind: str, random: Random, min_duration: float = 0
    ) -> None:
        duration = max(min_duration, random.choice(AGENT_DURATIONS_SECONDS))
        saves_copy = random.random() < 0.5
        if node in self._faulty_nodes:
            return
        self._faulty_nodes.add(node)
        agent, start = self._cluster.agents[node], get_time()
        await self._begin_agent_fault(node, kind)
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

    async def _begin_agent_fault(self, node: str, kind: str) -> None:
        agent = self._cluster.agents[node]
        if kind == "revoke":
            # The agent keeps running, and sends for as long as it can.
            agent.is_expected_to_run = False
            await submit_change(self._cluster, "revocation", ["node", "revoke", node])
        elif kind.endswith("partition"):
            self._set_partition(node, kind, is_active=True)
        else:
            await interrupt_process(agent, kind)

    def _set_partition(self, node: str, kind: str, is_active: bool) -> None:
        if kind == "partition":
            self._cluster.machines[node].set_partitioned(is_active)
        else:
            self._cluster.machines[node].set_controllers_blocked(is_active)

    async def _resume_agent(self, node: str, kind: str) -> None:
        agent = self._cluster.agents[node]
        if kind.endswith("partition"):
            self._set_partition(node, kind, is_active=False)
            return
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
