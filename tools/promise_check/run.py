"""One run: set-up, a fixed script, random changes and faults, then convergence."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from random import Random

from .cluster import FINAL_STATES, Cluster, RunError
from .faults import Faults, count_proxied_nodes, save_copies
from .fleet import (
    GRACE_SECONDS,
    NODES,
    PROXY_NODES,
    RELAYED_NODE,
    SHORT_LEASE_NODE,
    SHORT_LEASE_SECONDS,
)
from .gateway import record_leaks, release_range
from .history import History, Stall, Violation, get_time
from .propagation_checks import PROPAGATION_TIMEOUT_SECONDS
from .reassignment import reassign_addresses
from .restore import restore_backup
from .script import Script, scan_disks
from .timeline import FAILOVER_SECONDS
from .traffic import Traffic
from .workload import FIRST_RANGE, Workload, submit_change

CONVERGENCE_TIMEOUT_SECONDS = 40
COOLDOWN_SECONDS = 8


async def record_run(
    binary: Path, previous_binary: Path, directory: Path, seed: int, duration: float
) -> History:
    history = History()
    cluster = Cluster(binary, previous_binary, directory, history)
    try:
        async with asyncio.TaskGroup() as tasks:
            middlebox = tasks.create_task(cluster.middlebox.run())
            cluster.machines[RELAYED_NODE].block_direct_paths(has_udp=seed % 2 == 1)
            await _start_cluster(cluster)
            workload = Workload(cluster, seed)
            script = Script(cluster, workload)
            await script.read_keys()
            background = tasks.create_task(_run_background_jobs(cluster, seed))
            await reassign_addresses(cluster, workload, Random(f"{seed} reassignment"))
            await script.play(Random(f"{seed} script"))
            await _apply_changes_and_faults(cluster, workload, seed, duration)
            await _wait_until_converged(cluster)
            await asyncio.sleep(COOLDOWN_SECONDS)
            await cluster.record_call("events", "--limit=10000")
            history.end = get_time()
            await release_range(cluster)
            await restore_backup(cluster, workload)
            # Few writes follow this retirement, so none overwrites an old key by chance.
            rotation = ["key", "rotate", "--all"]
            await cluster.wait_until_applied(await submit_change(cluster, "key_rotation", rotation))
            await asyncio.sleep(1)
            background.cancel()
            middlebox.cancel()
        await asyncio.gather(*(agent.stop() for agent in cluster.agents.values()))
        await scan_disks(cluster, NODES)
    except* RunError as errors:
        history.violations += [Violation("run", repr(error)) for error in errors.exceptions]
    finally:
        await asyncio.gather(*(process.stop() for process in cluster.list_processes()))
    return history


async def _start_cluster(cluster: Cluster) -> None:
    await cluster.start_controllers("init", f"--range={FIRST_RANGE}")
    await cluster.require_call(
        *("settings", "set", f"grace={GRACE_SECONDS}s", "proxy_tags=tag:proxy"),
        f"offline_deadline_by_tag.tag:short-lease={SHORT_LEASE_SECONDS}s",
    )
    # A metered node would hear of a later proxy only with its next heartbeat.
    for node in sorted(NODES, key=lambda node: node not in PROXY_NODES):
        await cluster.enroll_agent(node)
    await save_copies(cluster)
    for noun in "node", "change":
        while await cluster.observe(f"{noun}s", noun, "list") is None:
            await cluster.require_call("controller", "status", "--wait")


async def _observe_open_flows(cluster: Cluster) -> None:
    for row in cluster.latest["changes"]:
        if (row["kind"], row["state"]) == ("policy", "enforced"):
            await cluster.observe("open_flows", "change", "show", str(row["id"]))


async def _repeat_action(
    action: Callable[[], Awaitable[object]], interval: float = 0, end: float = float("inf")
) -> None:
    while get_time() < end:
        await action()
        await asyncio.sleep(interval)


async def _run_background_jobs(cluster: Cluster, seed: int) -> None:
    """Sends traffic and reads the cluster's state until it is cancelled."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(record_leaks(cluster))
        tasks.create_task(Traffic(cluster, Random(f"{seed} traffic")).run())
        for action, interval in [
            (partial(cluster.observe, "changes", "change", "list", "--limit=10000"), 0.1),
            (partial(cluster.observe, "nodes", "node", "list"), 0.2),
            *((partial(cluster.observe_status, node), 0.5) for node in NODES),
            (partial(_observe_open_flows, cluster), 1),
            (partial(_monitor_processes, cluster), 0),
        ]:
            tasks.create_task(_repeat_action(action, interval))


async def _monitor_processes(cluster: Cluster) -> None:
    start = get_time()
    await asyncio.sleep(0.05)
    if get_time() - start > 0.3:
        cluster.history.stalls.append(Stall(start, get_time()))
    for process in cluster.list_processes():
        if process.is_expected_to_run and not process.is_running():
            name, status = process.data_directory.name, process.get_exit_status()
            raise RunError(f"{name} exited by itself at {start:.2f} s: exit_status={status}")


async def _apply_changes_and_faults(
    cluster: Cluster, workload: Workload, seed: int, duration: float
) -> None:
    faults = Faults(cluster)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(faults.run_clone(Random(f"{seed} clone")))
        await workload.change_rules()
        await cluster.wait_until_applied(await workload.allow_port_once())
    await faults.fail_relay_in_rotation(Random(f"{seed} relay"))
    # A fault of the controllers would excuse a late removal.
    await asyncio.sleep(FAILOVER_SECONDS)
    await cluster.wait_until(
        "a node to use a proxy", lambda: any(count_proxied_nodes(cluster, it) for it in PROXY_NODES)
    )
    end = get_time() + duration
    async with asyncio.TaskGroup() as tasks:
        # The first rule change then removes that port while the proxy is down.
        tasks.create_task(faults.fail_used_proxy(Random(f"{seed} used proxy")))
        tasks.create_task(faults.isolate_pair(Random(f"{seed} pair")))
        for action in (
            workload.change_rules,
            workload.rotate_keys,
            workload.renumber_nodes,
            partial(faults.inject_agent_fault, Random(f"{seed} agents 1")),
            partial(faults.inject_agent_fault, Random(f"{seed} agents 2")),
            partial(faults.inject_proxy_fault, Random(f"{seed} proxies")),
            partial(faults.inject_disk_fault, Random(f"{seed} disks")),
        ):
            tasks.create_task(_repeat_action(action, end=end))
        # A fault of the controllers would excuse a late removal.
        await asyncio.sleep(PROPAGATION_TIMEOUT_SECONDS)
        action = partial(faults.inject_controller_fault, Random(f"{seed} controllers"))
        await _repeat_action(action, end=end)


async def _confirm_replaced_machines_down(cluster: Cluster) -> None:
    """Follows the runbook for a revocation that waits for a machine which was replaced after it.

    Any other wait, and that for a short lease, has to end by itself.
    """
    changes = cluster.latest["changes"]
    for row in changes:
        if row["kind"] == "revocation" and row["state"] not in FINAL_STATES:
            later = {change["description"] for change in changes if change["id"] > row["id"]}
            call = await cluster.call("change", "show", str(row["id"]))
            for straggler in call.output["stragglers"]["nodes"] if call.exit_status == 0 else []:
                name, separator, _ = straggler["name"].partition("~")
                if separator and name != SHORT_LEASE_NODE and f"replace {name}" in later:
                    await cluster.record_call("node", "confirm-down", straggler["name"])


async def _wait_until_converged(cluster: Cluster) -> None:
    """Returns at the timeout too: the checker then names what is unfinished."""
    await cluster.require_call("controller", "status", "--wait")
    deadline = get_time() + CONVERGENCE_TIMEOUT_SECONDS
    while get_time() < deadline:
        await asyncio.sleep(1)
        await _confirm_replaced_machines_down(cluster)
        if all(row["state"] in FINAL_STATES for row in cluster.latest["changes"]) and all(
            row["state"] == "live" for row in cluster.latest["nodes"]
        ):
            return
    for row in cluster.latest["changes"]:
        if row["state"] not in FINAL_STATES:
            await cluster.record_call("change", "show", str(row["id"]))
