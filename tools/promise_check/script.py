"""A fixed sequence for R12, R19 and R30, whose preconditions random faults rarely produce."""

import asyncio
import shutil
import signal
import stat
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random

from .cluster import Cluster, RunError
from .faults import fill_disk, make_proxies_hostile
from .fleet import FLOWS, PROXIED_NODES, VARIABLE_PORTS, Flow, Rule
from .history import Fault, Observation, get_time
from .middlebox import BEHAVIORS
from .propagation_checks import PROPAGATION_TIMEOUT_SECONDS
from .wireguard import find_private_keys, is_handshake_answered
from .workload import Workload, submit_change

# STRAGGLER is paused in the middle of its own rotation, and then its peer OWNER rotates.
OWNER, STRAGGLER, PEER = "n2", "n5", "n0"
# These restart on disks that still allow a flow between them, so that only R19 stops it.
ROLLED_BACK_NODES = ("n3", "n4")
# This one misses the removal of that flow, and restarts on its current disk.
ABSENT_NODE = "n6"
# The owner drops its session with a silent peer after 15 s, and only then confirms its own switch.
MIN_PAUSE_SECONDS = 20
# A retirement that does not wait for the straggler follows the other confirmations within this.
RETIREMENT_SECONDS = 5
OUTAGE_STAGE_SECONDS = 3


async def scan_disks(cluster: Cluster, nodes: tuple[str, ...]) -> dict[str, dict[str, bytes]]:
    """Records and returns which of the keys that were ever listed are on the disk of each node."""
    listings = (read.value for read in cluster.history.observations if read.subject == "nodes")
    public_keys = {key for rows in listings for row in rows for key in row["public_keys"]}
    start, loop = get_time(), asyncio.get_running_loop()
    with ProcessPoolExecutor(len(nodes)) as executor:
        directories = [cluster.agents[node].data_directory for node in nodes]
        scans = [
            loop.run_in_executor(executor, find_private_keys, d, public_keys) for d in directories
        ]
        keys_by_node = dict(zip(nodes, await asyncio.gather(*scans), strict=True))
    for node, keys in keys_by_node.items():
        value = {"node": node, "public_keys": sorted(keys)}
        cluster.history.observations.append(Observation("disk", start, get_time(), value))
    return keys_by_node


class Script:
    def __init__(self, cluster: Cluster, workload: Workload) -> None:
        self._cluster = cluster
        self._workload = workload
        # The keys at the start, by node.
        self._public_keys: dict[str, str] = {}
        self._private_keys: dict[str, bytes] = {}

    async def read_keys(self) -> None:
        """Takes a few seconds of CPU, so it is called before the traffic starts."""
        for node, keys in (await scan_disks(self._cluster, (OWNER, STRAGGLER, PEER))).items():
            if len(keys) != 1:
                raise RunError(f"the disk of {node} holds {len(keys)} listed keys, expected 1")
            self._public_keys[node], self._private_keys[node] = keys.popitem()

    async def play(self, random: Random) -> None:
        await self._remove_rule_behind_hostile_proxies(random)
        killed_at = await self._remove_rule_after_copying_disks()
        await self._probe_old_key(PEER, OWNER)
        await self._probe_old_key(OWNER, PEER)
        # ABSENT_NODE is a peer that is down, so STRAGGLER is not switched for `step_timeout`.
        straggler_change_id = await self._rotate_key(STRAGGLER)
        latest = self._cluster.latest
        await self._cluster.wait_until(
            "the straggler's new key",
            lambda: any(len(row["public_keys"]) > 1 for row in latest["nodes"]),
        )
        straggler, paused_at = self._cluster.agents[STRAGGLER], get_time()
        straggler.send_signal(signal.SIGSTOP)
        await self._cluster.wait_until(
            "a listing", lambda: self._cluster.get_last_read("nodes").start > paused_at + 0.1
        )
        change_id = await self._rotate_key(OWNER)
        await self._restart_without_majority(killed_at)
        await self._cluster.wait_until("the owner's switch", self._has_owner_switched)
        await asyncio.sleep(max(0, paused_at + MIN_PAUSE_SECONDS - get_time()))
        await asyncio.sleep(RETIREMENT_SECONDS)
        await self._probe_old_key(STRAGGLER, OWNER)
        self._cluster.history.faults.append(Fault(STRAGGLER, "pause", paused_at, get_time()))
        straggler.send_signal(signal.SIGCONT)
        await self._cluster.wait_until_applied(change_id)
        self._search_old_key()
        await self._cluster.wait_until_applied(straggler_change_id)
        await self._probe_old_key(PEER, OWNER)
        await self._probe_old_key(OWNER, PEER)
        await self._probe_key(PEER, OWNER, latest[OWNER]["public_keys"][0])
        await self._restart_owner_with_old_keys()

    async def _rotate_key(self, node: str) -> int | None:
        return await submit_change(
            self._cluster, "key_rotation", ["key", "rotate", f"--node={node}"]
        )

    async def _remove_rule_behind_hostile_proxies(self, random: Random) -> None:
        """Each proxied node meets another behavior, and one of them also has a full disk."""
        cluster, latest, nodes = self._cluster, self._cluster.latest, PROXIED_NODES
        change_id = await self._workload.submit_policy([("*", "*", VARIABLE_PORTS[1])], {}, [])
        await cluster.wait_until_applied(change_id)
        await cluster.wait_until(
            f"{nodes} to use proxies", lambda: all(latest.get(it, {}).get("proxy") for it in nodes)
        )
        behaviors = dict(zip(nodes, random.sample(BEHAVIORS, len(nodes)), strict=True))
        with make_proxies_hostile(cluster, behaviors), fill_disk(cluster, random.choice(nodes)):
            await self._workload.submit_policy([], {}, [])
            await asyncio.sleep(PROPAGATION_TIMEOUT_SECONDS + 1.5)

    async def _remove_rule_after_copying_disks(self) -> float:
        """Returns when ABSENT_NODE was killed."""
        nodes, port = (*ROLLED_BACK_NODES, ABSENT_NODE), VARIABLE_PORTS[0]
        rules: list[Rule] = [(source, other, port) for source in nodes for other in nodes]
        kept_rules: list[Rule] = [(STRAGGLER, ABSENT_NODE, port)]
        change_id = await self._workload.submit_policy(rules + kept_rules, {}, [])
        await self._cluster.wait_until_applied(change_id)
        flows = {FLOWS.index(Flow(nodes[0], node, port, "udp")) for node in nodes[1:]}
        deliveries = self._cluster.history.deliveries
        await self._cluster.wait_until(
            "the flows", lambda: flows <= {row.flow_index for row in deliveries}
        )
        for node in ROLLED_BACK_NODES:
            await self._cluster.agents[node].save_copy_while_running()
        killed_at = get_time()
        await self._cluster.agents[ABSENT_NODE].stop()
        change_id = await self._workload.submit_policy(kept_rules, {}, [])
        await self._cluster.wait_until_ended(change_id)
        return killed_at

    async def _restart_without_majority(self, killed_at: float) -> None:
        """The nodes first reach no controller, then one that has no majority, then all."""
        agents, faults = self._cluster.agents, self._cluster.history.faults
        controllers, start = self._cluster.controllers, get_time()
        for controller in controllers:
            controller.send_signal(signal.SIGSTOP)
        for node in ROLLED_BACK_NODES:
            await agents[node].stop()
            agents[node].restore_copy()
        await asyncio.sleep(1)
        faults += [Fault(node, "old_disk", start, get_time()) for node in ROLLED_BACK_NODES]
        faults.append(Fault(ABSENT_NODE, "kill", killed_at, get_time()))
        nodes = (*ROLLED_BACK_NODES, ABSENT_NODE)
        for node in nodes:
            agents[node].start()
        for kind, resumed in ("pause 3", controllers[:1]), ("pause 2", controllers[1:]):
            await asyncio.sleep(OUTAGE_STAGE_SECONDS)
            faults.append(Fault("controllers", kind, start, get_time()))
            for controller in resumed:
                controller.send_signal(signal.SIGCONT)
        if not all(await asyncio.gather(*map(self._cluster.wait_until_forwarding, nodes))):
            raise RunError(f"one of {nodes} exited after its restart")

    async def _restart_owner_with_old_keys(self) -> None:
        """The controllers must refuse the retired identity key, which ends the agent."""
        agent, start = self._cluster.agents[OWNER], get_time()
        await agent.stop()
        current_directory = agent.data_directory.rename(agent.data_directory.with_suffix(".new"))
        agent.restore_copy()
        agent.start()
        value = {"node": OWNER, "is_forwarding": await self._cluster.wait_until_forwarding(OWNER)}
        self._record("retired_identity", start, value)
        await agent.stop()
        shutil.rmtree(agent.data_directory)
        current_directory.rename(agent.data_directory)
        agent.save_copy()
        self._cluster.history.faults.append(Fault(OWNER, "old_disk", start, get_time()))
        agent.start()
        if not await self._cluster.wait_until_forwarding(OWNER):
            raise RunError(f"agent {OWNER} exited after a restart on its current disk")

    async def _probe_old_key(self, initiator: str, responder: str) -> None:
        await self._probe_key(initiator, responder, self._public_keys[responder])

    async def _probe_key(self, initiator: str, responder: str, responder_key: str) -> None:
        start, port = get_time(), self._cluster.latest[responder]["listen"].rpartition(":")[2]
        listen = f"{self._cluster.machines[responder].host}:{port}"
        is_answered = await is_handshake_answered(
            self._private_keys[initiator], responder_key, listen
        )
        keys = {initiator: self._public_keys[initiator], responder: responder_key}
        value = {"responder": responder, "keys": keys, "is_answered": is_answered}
        self._record("handshake", start, value)

    def _search_old_key(self) -> None:
        """Looks before a restart or later writes can overwrite the key by chance."""
        start, files = get_time(), _read_files(self._cluster.agents[OWNER].data_directory)
        is_found = any(self._private_keys[OWNER] in contents for contents in files)
        self._record("retired_key", start, {"node": OWNER, "is_on_disk": is_found})

    def _record(self, subject: str, start: float, value: object) -> None:
        self._cluster.history.observations.append(Observation(subject, start, get_time(), value))

    def _has_owner_switched(self) -> bool:
        return bool(self._cluster.latest[OWNER]["public_keys"][0] != self._public_keys[OWNER])


def _read_files(directory: Path) -> list[bytes]:
    """Starts again if the running agent renames a file meanwhile, so that none is missed."""
    while True:
        with suppress(FileNotFoundError):
            paths = list(directory.rglob("*"))
            return [path.read_bytes() for path in paths if stat.S_ISREG(path.stat().st_mode)]
