"""R21: a fixed sequence that restores a backup, which lacks a grant and a rotation."""

import asyncio
import shutil

from .cluster import Cluster
from .fleet import FLOWS, LOST_FLOW, LOST_KEY_NODES, NODES
from .history import Restore, get_time
from .workload import Workload, submit_change

# How long the two nodes that run the lost history stay away after the first new rule change.
ABSENCE_SECONDS = 5


async def restore_backup(cluster: Cluster, workload: Workload) -> None:
    history, absent_nodes, start = cluster.history, LOST_FLOW[:2], get_time()
    await cluster.wait_until_applied(await workload.submit_policy([], {}, []))
    backup_path = str(cluster.directory / "backup")
    await cluster.require_call("controller", "backup", backup_path)
    await cluster.wait_until_applied(await workload.submit_policy([LOST_FLOW[:3]], {}, []))
    for node in LOST_KEY_NODES:
        rotation = ["key", "rotate", f"--node={node}"]
        await cluster.wait_until_applied(await submit_change(cluster, "key_rotation", rotation))
    for node in absent_nodes:
        cluster.machines[node].set_controllers_blocked(True)
    for controller in cluster.controllers:
        await controller.stop()
        shutil.rmtree(controller.data_directory)
    await cluster.start_controllers("restore", backup_path, "--accept-loss")
    restored = get_time()

    def have_others_rejoined() -> bool:
        listing = cluster.get_last_read("nodes")
        live = {row["name"] for row in listing.value if row["state"] == "live" and not row["lag"]}
        return listing.start > restored and live >= set(NODES) - set(absent_nodes)

    await cluster.wait_until("the nodes to rejoin the restored cluster", have_others_rejoined)
    rejoined = get_time()
    await cluster.require_call("node", "confirm-down", "nodes~lost")
    await cluster.require_call("policy", "get")
    change_id = await workload.submit_policy([], {}, [])
    await asyncio.sleep(ABSENCE_SECONDS)
    returned = get_time()
    for node in absent_nodes:
        cluster.machines[node].set_controllers_blocked(False)
    await cluster.wait_until_applied(change_id)
    history.restores.append(
        Restore(start, restored, rejoined, returned, change_id, FLOWS.index(LOST_FLOW))
    )
