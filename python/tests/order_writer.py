"""Python's part in the Java test ValueRulesTest. Its arguments are the seeds, and then what runs `driftwood`."""

import base64
import json
import shlex
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import driftwood


@dataclass
class Leg:
    port: str
    hours: int
    berths: int


@dataclass
class Order:
    customer: str
    slots: int
    rate: float
    tags: set[str]
    first: Leg
    legs: list[Leg]
    by_name: dict[str, Leg]


def as_first_version(tree: dict[str, Any]) -> Order:
    return Order(
        tree["customer"],
        tree["slots"],
        tree["rate"],
        set(tree["tags"]),
        Leg(**tree["first"]),
        [Leg(**leg) for leg in tree["legs"]],
        {name: Leg(**leg) for name, leg in tree["byName"].items()},
    )


def with_bytes(members: dict[str, Any]) -> dict[str, Any]:
    return members | {"paidIn": base64.b64decode(members["paidIn"])} if members.get("paidIn") else members


def serve(heap: driftwood.Heap) -> None:
    for line in sys.stdin:
        name, key, tree, has_classes = json.loads(line, object_hook=with_bytes)
        with heap.scope() as scope, heap.map(name, Order if has_classes else dict) as orders:
            try:
                orders.put(scope, key, as_first_version(tree) if has_classes else tree)
                print("stored", flush=True)
            except (driftwood.BadArgumentError, driftwood.WrongTypeError):
                print("refused", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        command = Path(directory, "driftwood")
        command.write_text(f'#!/bin/sh\nexec {shlex.join(sys.argv[2:])} "$@"\n')
        command.chmod(0o700)
        with driftwood.connect(sys.argv[1], deadline=60, widened=True, command=command) as connected:
            serve(connected)
