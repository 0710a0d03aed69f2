"""What docs/operating/kubernetes.md promises."""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

import pytest

from cluster import CHART, NODES, Cluster
from control_plane import ROOT, run, wait_until
from sandbox import CORE

UPGRADE = ROOT / "deploy/upgrade"
REQUIRED = "cluster: freight-1\nimage: {repository: driftwood}\nzones: [a, b, c]\n"
GRACE_S = 30


@pytest.fixture(scope="session")
def cluster() -> Cluster:
    """Its processes end with the namespaces."""
    return Cluster()


@contextmanager
def under_load(cluster: Cluster, *, calls_may_fail: bool = False, pods_may_die: bool = False) -> Iterator[None]:
    before = cluster.write_more()
    cluster.kubelet.accidents.clear()
    yield
    cluster.await_health()
    cluster.write_more()
    after = cluster.counts("audit")
    print(before, after)
    assert after.wrong == 0
    assert calls_may_fail or after.failed == before.failed
    assert pods_may_die or cluster.kubelet.accidents == []


def change(values: str) -> None:
    run("helm upgrade freight", CHART, "--reset-then-reuse-values", "--set", values)


def uids(cluster: Cluster) -> set[str]:
    return {pod["metadata"]["uid"] for pod in cluster.nodes().values()}


def evict(cluster: Cluster, pod: str) -> None:
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}}
    cluster.api.call("POST", f"{CORE}/pods/{pod}/eviction", eviction)


def forgets(cluster: Cluster, address: str) -> bool:
    """It is refused for as long as `status` shows the node as up."""
    with suppress(RuntimeError):
        cluster.driftwood(f"forget {address}")
        return True
    return False


def test_an_upgrade_fails_no_call(cluster: Cluster) -> None:
    with under_load(cluster):
        old = uids(cluster)
        change("image.tag=next")
        cluster.write_more()
        assert uids(cluster) == old
        print(run("env", UPGRADE, "freight", "-n", "default"))
        assert [pod["spec"]["containers"][0]["image"] for pod in cluster.nodes().values()] == ["driftwood:next"] * 6
        new = uids(cluster)
        run("env", UPGRADE, "freight")
        assert uids(cluster) == new


def test_a_backup_outlasts_its_pod(cluster: Cluster) -> None:
    def in_backups_pod(line: str) -> str:
        run("kubectl rollout status deploy/freight-admin-backups --timeout=60s")
        return run(f"kubectl exec deploy/freight-admin-backups -- driftwood {line}")

    with under_load(cluster):
        in_backups_pod("backup --to /backups/monday")
        run("kubectl rollout restart deploy/freight-admin-backups")
        assert "finished at" in in_backups_pod("restore --from /backups/monday")


def rendered(values: str) -> str:
    return run("helm template freight", CHART, "--values", "-", stdin=values)


def test_the_default_budget_counts_a_zone_that_has_no_pod() -> None:
    assert "minAvailable: 2\n" in rendered(REQUIRED)


def test_a_large_number_reaches_the_node_as_it_was_written() -> None:
    assert '"--programs-per-token=1000000"' in rendered(REQUIRED + "settings: {programs-per-token: 1000000}")


def test_nodes_that_are_removed_unchecked_come_back_with_their_data(cluster: Cluster) -> None:
    """As after `helm rollback` or `helm template` with a lower `nodesPerZone`, until repairs have begun."""
    with under_load(cluster, calls_may_fail=True):
        zones = "freight-a freight-b freight-c"
        run(f"kubectl scale statefulset {zones} --replicas=1")
        wait_until(lambda: len(cluster.nodes()) == 3)
        time.sleep(GRACE_S + 10)
        run(f"kubectl scale statefulset {zones} --replicas=2")


def test_an_eviction_fails_no_call_and_a_second_must_wait(cluster: Cluster) -> None:
    with under_load(cluster):
        machine = cluster.nodes()["freight-a-0"]["spec"]["nodeName"]
        run(f"kubectl cordon {machine}")
        evict(cluster, "freight-a-0")
        with pytest.raises(OSError, match="Too Many Requests"):
            evict(cluster, "freight-b-0")
        # Each of these goes as soon as the budget lets it.
        for each in (machine, cluster.nodes()["freight-b-0"]["spec"]["nodeName"]):
            run(f"kubectl drain {each} --delete-emptydir-data --timeout=120s")
    assert cluster.nodes()["freight-a-0"]["spec"]["nodeName"] != machine
    run("kubectl uncordon -l topology.kubernetes.io/zone")


def test_killing_every_pod_loses_nothing(cluster: Cluster) -> None:
    with under_load(cluster, calls_may_fail=True, pods_may_die=True):
        old = uids(cluster)
        for name in cluster.nodes():
            cluster.kubelet.pods[name].signal(signal.SIGKILL)
        wait_until(lambda: len(cluster.kubelet.accidents) == 6)
        run(f"kubectl delete pods -l {NODES} --wait=false")
        wait_until(lambda: len(uids(cluster) - old) == 6)


def test_a_bad_upgrade_stops_at_one_zone_and_can_be_rolled_back(cluster: Cluster) -> None:
    with under_load(cluster, pods_may_die=True):
        old = uids(cluster)
        change("settings.election=soon")
        with pytest.raises(RuntimeError, match="no other zone was restarted"):
            run("env WAIT_SECONDS=15", UPGRADE, "freight")
        assert any("ended by itself" in each for each in cluster.kubelet.accidents)
        assert len(uids(cluster) & old) == 4
        run("helm rollback freight")
        run("env", UPGRADE, "freight")
        assert len(uids(cluster) & old) == 4


@pytest.mark.parametrize(
    ("values", "error"),
    [
        ("nodesPerZone=1", "Drain them"),
        ("zones={a,b,d}", "remove nodes of freight-c"),
        ("zones={a,b}", "minItems"),
        ("nodesPerzone=3", "nodesPerzone"),
        ("cluster=", "/cluster"),
        ("settings.host=one", "sets `host` itself"),
    ],
)
@pytest.mark.usefixtures("cluster")
def test_bad_values_are_refused(values: str, error: str) -> None:
    with pytest.raises(RuntimeError, match=error):
        change(values)


def test_shrinking_by_the_manual_fails_no_call(cluster: Cluster) -> None:
    with under_load(cluster):
        for zone in "abc":
            address = f"freight-{zone}-1.freight.default.svc.cluster.local:7400"
            cluster.driftwood(f"drain {address}")
            run(f"kubectl scale statefulset freight-{zone} --replicas=1")
            run(f"kubectl wait --for=delete pod/freight-{zone}-1")
            wait_until(partial(forgets, cluster, address), 30)
            run(f"kubectl delete pvc data-freight-{zone}-1")
        change("nodesPerZone=1")
        cluster.size = 3


@pytest.mark.usefixtures("cluster")
def test_a_cluster_that_has_shrunk_can_grow_by_the_manual() -> None:
    run("helm upgrade freight", CHART, "--reset-then-reuse-values", "--force-conflicts", "--set", "nodesPerZone=2")
    assert run("kubectl get statefulset freight-a -o jsonpath={.spec.replicas}") == "2"
