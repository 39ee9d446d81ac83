"""Three concurrent operators, who submit rule changes, rotations and renumbers at random."""

import asyncio
import json
from collections.abc import Sequence
from ipaddress import ip_network
from itertools import islice
from random import Random

from .cluster import Cluster
from .fleet import (
    FORBIDDEN_PORT,
    NODES,
    STABLE_RULES,
    VARIABLE_PORTS,
    VARIABLE_TAGS,
    Rule,
    get_fixed_tags,
)
from .history import Observation, Submission, Violation, get_time

FIRST_RANGE = "10.10.0.0/16"


async def submit_change(
    cluster: Cluster,
    kind: str,
    arguments: list[str],
    rules: Sequence[Rule] = (),
    retags: dict[str, list[str]] | None = None,
    marker: str = "",
) -> int | None:
    """Returns the change's ID, or None if it was not reported as saved."""
    call = await cluster.record_call(*arguments, "--wait=saved")
    change_id: int | None = call.output["id"] if call.exit_status == 0 else None
    cluster.history.submissions.append(
        Submission(
            kind, call.start, call.end, change_id, arguments, list(rules), retags or {}, marker
        )
    )
    return change_id


class Workload:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster = cluster
        self._rule_random = Random(f"{seed} rules")
        self._rotation_random = Random(f"{seed} rotations")
        self._renumber_random = Random(f"{seed} renumbers")
        self._stage_random = Random(f"{seed} stages")
        self._rules: list[Rule] = []
        self._policy_count = 0
        self._has_staged = False
        # The ranges that saved renumbers have named, the newest last.
        self._ranges = [FIRST_RANGE]

    async def change_rules(self) -> None:
        """Submits one rule change: an edit of the rules, of the tags, or of both."""
        random = self._rule_random
        rules = [rule for rule in self._rules if random.random() < 0.75]
        selectors = ["*", *VARIABLE_TAGS * 3, "tag:edge", *NODES]
        while len(rules) < 6:
            source, destination = random.choices(selectors, k=2)
            rules.append((source, destination, random.choice(VARIABLE_PORTS)))
        retags = {
            node: [*get_fixed_tags(node), *random.sample(VARIABLE_TAGS, random.randrange(3))]
            for node in random.sample(NODES, random.randrange(4))
        }
        options = draw_deadline(random, 0.2) + random.choice(
            [[]] * 7 + [["--no-overlap"]] * 2 + [["--overlap"]]
        )
        if self._rules and random.random() < 0.1:
            await self._submit_stale_policy()
        change_id = await self.submit_policy(rules, retags, options)
        if change_id is not None:
            self._rules = rules
            await self._cluster.observe("policy", "policy", "get")
            if random.random() < 0.1:
                await self._abort_change(change_id)
        await asyncio.sleep(random.choice([0, 0, 0.3, 1, 3]))

    async def allow_port_once(self) -> int | None:
        """Opens a port between all nodes, until the next change_rules."""
        return await self.submit_policy(
            [*self._rules, ("*", "*", VARIABLE_PORTS[1])], {}, ["--overlap"]
        )

    async def _submit_stale_policy(self) -> None:
        if await self.submit_policy([("*", "*", FORBIDDEN_PORT)], {}, ["--if-match=0"]):
            self._cluster.history.violations.append(Violation("P1", "--if-match=0 was accepted"))

    async def submit_policy(
        self, rules: list[Rule], retags: dict[str, list[str]], options: list[str]
    ) -> int | None:
        self._policy_count += 1
        marker, rules = f"// submission {self._policy_count}\n", [*STABLE_RULES, *rules]
        grants = [
            {
                "src": [self._render_selector(source)],
                "dst": [self._render_selector(destination)],
                "ip": [f"tcp:{port}", f"udp:{port}"],
            }
            for source, destination, port in rules
        ]
        path = self._cluster.directory / "policy.hujson"
        path.write_text(marker + json.dumps({"grants": grants}, indent=1))
        arguments = ["policy", "apply", str(path), *options]
        if retags:
            inventory = path.with_name("inventory.csv")
            rows = [f"{node},{' '.join(tags)}\n" for node, tags in retags.items()]
            inventory.write_text("".join(["name,tags\n", *rows]))
            arguments += ["--inventory", str(inventory)]
        return await submit_change(self._cluster, "policy", arguments, rules, retags, marker)

    def _render_selector(self, selector: str) -> str:
        """Writes every second node as an address literal, which a renumber must follow (R10)."""
        for row in self._cluster.latest["nodes"]:
            if row["name"] == selector and selector in NODES[::2] and row["addresses"]:
                return str(row["addresses"][0])
        return selector

    async def rotate_keys(self) -> None:
        random = self._rotation_random
        selection = random.choice(
            ["--all", "--tag=core", "--tag=edge", *(f"--node={node}" for node in NODES[::3])]
        )
        arguments = ["key", "rotate", selection, *draw_deadline(random, 0.5)]
        change_id = await submit_change(self._cluster, "key_rotation", arguments)
        if change_id is not None and random.random() < 0.2:
            await self._abort_change(change_id)
        await asyncio.sleep(random.choice([0.2, 2, 5, 8]))

    async def renumber_nodes(self) -> None:
        """Moves to an unused range or back to a recent one, and may permute the host offsets."""
        cluster, random = self._cluster, self._renumber_random
        network = f"100.64.{len(self._ranges)}.0/{random.choice([24, 27])}"
        if len(self._ranges) > 1 and random.random() < 0.6:
            network = random.choice(self._ranges[-3:-1])
        is_manual = random.random() < 0.25
        options = draw_deadline(random, 0.5)
        # The first one is always staged, so that every run has a revert.
        is_staged = self._stage_random.random() < 0.3 or not self._has_staged
        options += ["--staged"] if is_staged else ["--manual-retire"] * is_manual
        addresses = {}
        if random.random() < 0.5:
            hosts = map(str, islice(ip_network(network).hosts(), len(NODES)))
            addresses = dict(zip(random.sample(NODES, len(NODES)), hosts, strict=True))
        # An open flow keeps a retired address from its next owner (R24).
        if random.random() < 0.2:
            cluster.restart_applications()
        change_id = await self.submit_renumber(network, addresses, options)
        if change_id is not None and is_staged:
            self._has_staged = True
            await self._move_stages(change_id)
        await asyncio.sleep(random.choice([0, 0.5, 2]))
        if change_id is not None and random.random() < 0.3:
            await self._abort_change(change_id)
        elif change_id is not None and (is_manual or is_staged):
            await self._cluster.require_call(
                "change", "approve-retire", str(change_id), "--wait=saved"
            )
        await asyncio.sleep(random.choice([1, 3, 5]))

    async def submit_renumber(
        self, network: str, addresses: dict[str, str], options: list[str]
    ) -> int | None:
        """Without `addresses`, the cluster chooses them."""
        cluster, arguments = self._cluster, ["renumber", network, *options]
        if addresses:
            path = cluster.directory / "addresses.csv"
            rows = [f"{node},{address}\n" for node, address in addresses.items()]
            path.write_text("".join(["name,new_address\n", *rows]))
            arguments.append(f"--map={path}")
        change_id = await submit_change(cluster, "renumber", arguments)
        if change_id is not None:
            self._ranges.append(network)
            start = get_time()
            moves = (await cluster.require_call("change", "address-map", str(change_id)))["moves"]
            value = {"id": change_id, "addresses": {move["name"]: move["new"] for move in moves}}
            cluster.history.observations.append(
                Observation("address_map", start, get_time(), value)
            )
        return change_id

    async def _move_stages(self, change_id: int) -> None:
        """Advances some nodes, reverts some, and then advances all."""
        random = self._stage_random
        selections = ["--all", "--tag=core", "--tag=edge"]
        first = random.choice(selections)
        reverted = random.choice([first, first, "--all", f"--node={random.choice(NODES)}"])
        for verb, selection in ("advance", first), ("revert", reverted), ("advance", "--all"):
            await self._cluster.record_call(
                "change", verb, str(change_id), selection, "--wait=saved"
            )
            await asyncio.sleep(random.choice([0, 1, 7] if verb == "revert" else [0, 0.5, 2]))

    async def _abort_change(self, change_id: int) -> None:
        await self._cluster.record_call("change", "abort", str(change_id), "--wait=saved")


def draw_deadline(random: Random, probability: float) -> list[str]:
    return [f"--deadline={random.randint(1, 3)}s"] * (random.random() < probability)
