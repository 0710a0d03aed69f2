"""One real cluster for all the tests, with a Java program beside it. DRIFTWOOD_COMMAND names the command."""

import os
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

import driftwood

COMMAND = os.environ.setdefault("DRIFTWOOD_COMMAND", str(Path(__file__).parents[2] / "driftwood"))
PATIENCE = 30
VARIABLES = ("DRIFTWOOD_SEEDS", "DRIFTWOOD_VIEWS", "DRIFTWOOD_CLUSTER", "DRIFTWOOD_CREDENTIALS")

Java = Callable[[str], str]


def _claim_ports() -> socket.socket:
    """By the rule of the Java tests' PortRange: to listen on the first of fifty ports claims them all."""
    for port in range(11_000, 17_000, 50):
        try:
            return socket.create_server(("127.0.0.1", port))
        except OSError:
            continue
    raise RuntimeError("every range of ports is taken")


@contextmanager
def _java_side(directory: Path) -> Iterator[tuple[str, str, Java]]:
    """Gives its seeds, its view server, and what gives its answer to a line."""
    source = Path(__file__).with_name("JavaSide.java")
    with (
        _claim_ports() as claim,
        subprocess.Popen(
            [COMMAND, "run", source, directory, str(claim.getsockname()[1] + 1)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={name: value for name, value in os.environ.items() if name not in VARIABLES},
        ) as process,
    ):

        def ask(line: str) -> str:
            print(line, file=process.stdin, flush=True)
            answer = process.stdout.readline()
            assert answer, f"the Java program ended at '{line}'"
            return answer.strip()

        seeds, views = process.stdout.readline().split()
        yield seeds, views, ask


@pytest.fixture(scope="session")
def java(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Java]:
    with _java_side(tmp_path_factory.mktemp("cluster")) as (seeds, views, ask), pytest.MonkeyPatch.context() as patch:
        for name in VARIABLES:
            patch.delenv(name, raising=False)
        patch.setenv("DRIFTWOOD_SEEDS", seeds)
        patch.setenv("DRIFTWOOD_VIEWS", views)
        yield ask


@pytest.fixture(scope="module")
def other_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[str, str]]:
    """Its seeds and its view server."""
    with _java_side(tmp_path_factory.mktemp("other")) as (seeds, views, _):
        yield seeds, views


@pytest.fixture(scope="session")
def heap(java: Java) -> Iterator[driftwood.Heap]:
    with driftwood.connect(deadline=PATIENCE, lease=PATIENCE) as connected:
        yield connected


@pytest.fixture
def scope(heap: driftwood.Heap) -> Iterator[driftwood.Scope]:
    with heap.scope() as opened:
        yield opened


@pytest.fixture
def name(request: pytest.FixtureRequest) -> str:
    """For a root of the test's own."""
    return request.node.name.replace(" ", "")


@pytest.fixture
def new_map(java: Java, heap: driftwood.Heap, name: str) -> Callable[..., driftwood.HeapMap[Any]]:
    def make(kind: str, record: Any = dict) -> driftwood.HeapMap[Any]:
        java(f"{kind} {name}")
        return heap.map(name, record)

    return make
