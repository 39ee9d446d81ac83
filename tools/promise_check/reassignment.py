"""R24: a fixed sequence that gives every address to another node, while flows still use it."""

import asyncio
from random import Random

from .cluster import Cluster, RunError
from .faults import Faults
from .fleet import FAULT_TARGETS, FLOWS, NODES, STABLE_PAIRS, STABLE_PORT, VARIABLE_PORTS
from .history import Violation, get_time
from .workload import FIRST_RANGE, Workload

SECOND_RANGE = "100.64.0.0/24"
# A node that misses both renumbers is cut off, and returns with flows to the earlier owners.
ABSENCES = (None, "pause", "partition", "control_partition")
DEADLINE_OPTION = "--deadline=1s"
RELEASE_TIMEOUT_SECONDS = 30
OBSERVATION_SECONDS = 3


async def reassign_addresses(cluster: Cluster, workload: Workload, random: Random) -> None:
    """Runs before any kernel has a UDP flow, which would hold its addresses for 3 minutes."""
    history = cluster.history
    rules = [
        (source, other, VARIABLE_PORTS[0]) for source, other in random.sample(STABLE_PAIRS, 12)
    ]
    await cluster.wait_until_applied(await workload.submit_policy(rules, {}, []))
    streams = {index for index, flow in enumerate(FLOWS) if flow[2:] == (STABLE_PORT, "tcp")}
    await cluster.wait_until(
        "the TCP flows", lambda: streams <= {row.flow_index for row in history.deliveries}
    )
    first_addresses = {row["name"]: row["addresses"][0] for row in cluster.latest["nodes"]}
    order = random.sample(NODES, len(NODES))
    addresses = {node: first_addresses[order[index - 1]] for index, node in enumerate(order)}

    async with Faults(cluster).keep_absent(random.choice(FAULT_TARGETS), random.choice(ABSENCES)):
        change_id = await workload.submit_renumber(SECOND_RANGE, {}, [DEADLINE_OPTION])
        await cluster.wait_until_ended(change_id)
        change_id = await workload.submit_renumber(FIRST_RANGE, addresses, [DEADLINE_OPTION])
        if change_id is not None:
            message = f"change {change_id}: assigns addresses that kernel connections use"
            history.violations.append(Violation("R24", message))
        cluster.restart_applications(keeps_userspace_flows=True)
        deadline = get_time() + RELEASE_TIMEOUT_SECONDS
        while change_id is None:
            if get_time() > deadline:
                raise RunError(
                    f"closed connections hold their addresses: {history.calls[-1].error}"
                )
            await asyncio.sleep(0.5)
            change_id = await workload.submit_renumber(FIRST_RANGE, addresses, [DEADLINE_OPTION])
        await cluster.wait_until_ended(change_id)
    await cluster.wait_until_applied(change_id)
    await asyncio.sleep(OBSERVATION_SECONDS)
    history.kernel_datagrams_start = get_time()
