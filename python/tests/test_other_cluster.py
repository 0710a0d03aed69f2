"""A program never takes another cluster for the one that it has joined."""

import os
import signal
from pathlib import Path

import pytest
from records import Java, Note

import driftwood
from driftwood import BadArgumentError, Heap, Scope


def unnamed(address: str) -> str:
    return address.rpartition("@")[2]


def kill_gateway(heap: Heap) -> None:
    os.kill(heap.gateway_pid, signal.SIGKILL)
    heap._values.link.gateway.process.wait()


def test_the_views_of_another_cluster_are_refused(java: Java, other_cluster: tuple[str, str]) -> None:
    seeds, views = other_cluster
    with driftwood.connect(seeds, views=views, deadline=30) as theirs:
        theirs.take_view().close()
    # With no names, only the clusters' ids can tell.
    with driftwood.connect(unnamed(os.environ["DRIFTWOOD_SEEDS"]), views=unnamed(views), deadline=30) as ours:
        for call in (ours.take_view, ours.latest_view):
            with pytest.raises(BadArgumentError, match="cluster"):
                call()


def test_a_later_gateway_has_the_surroundings_of_the_first(
    scope: Scope, other_cluster: tuple[str, str], name: str, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    scope.set_root(name, scope.create(Note("ours")))
    command = Path(os.environ["DRIFTWOOD_COMMAND"])
    monkeypatch.chdir(command.parent)
    with driftwood.connect(command=f"./{command.name}", deadline=30, lease=10) as own:
        monkeypatch.setenv("DRIFTWOOD_SEEDS", other_cluster[0])
        monkeypatch.chdir(tmp_path)
        kill_gateway(own)
        with own.scope() as later:
            assert later.get_root(name) is not None


def test_a_later_gateway_joins_no_other_cluster(java: Java, other_cluster: tuple[str, str], tmp_path: Path) -> None:
    command = tmp_path / "driftwood"

    def lead_to(seeds: str) -> None:
        command.write_text(f'#!/bin/sh\nDRIFTWOOD_SEEDS={seeds} exec "$DRIFTWOOD_COMMAND" "$@"\n')
        command.chmod(0o755)

    lead_to(os.environ["DRIFTWOOD_SEEDS"])
    with driftwood.connect(command=command, deadline=30, lease=10) as own:
        lead_to(other_cluster[0])
        kill_gateway(own)
        with pytest.raises(BadArgumentError, match="another cluster"):
            own.scope()
