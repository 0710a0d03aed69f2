"""One cluster for all the tests, installed as the manual says, with a program that writes throughout."""

import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from control_plane import LOGS, ROOT, WORK, ControlPlane, Json, run, wait_until
from kubelet import PROGRAMS_DNS_LAG_S, Kubelet
from sandbox import CORE, IMAGE

CHART = ROOT / "deploy/helm"
NODES = "app.kubernetes.io/component=node"
VALUES = (
    "cluster=freight-1,image.repository=driftwood,zones={a,b,c},nodesPerZone=2,storage.className=zonal,"
    "backups.className=backups,"
    f"dnsCacheSeconds={PROGRAMS_DNS_LAG_S},settings.process-memory=1g,settings.disk=1g,settings.loops=1"
)


@dataclass
class Counts:
    confirmed: int
    failed: int
    wrong: int
    slowest_ms: int


class Cluster:
    def __init__(self) -> None:
        self.size = 6
        self.api = ControlPlane()
        self.api.add_storage_class("zonal")
        self.api.add_storage_class("backups")
        for zone in "abc":
            for number in range(2):
                self.api.add_machine(f"machine-{zone}{number}", zone)
                self.api.add_volume(f"volume-{zone}{number}", zone, "zonal")
        self.api.add_volume("volume-spare", "a", "backups")
        shutil.copytree(max((ROOT / ".driftwood/builds").glob("[0-9]*"), key=os.path.getmtime), IMAGE / "lib")
        command = shutil.copy(ROOT / "driftwood", IMAGE)
        self.kubelet = Kubelet(self.api)

        run(f"{command} certs {WORK}/credentials")
        for role in ("node", "operator"):
            run(f"kubectl create secret generic freight-{role} --from-file={WORK}/credentials/{role}")
        seeds = run("helm install freight", CHART, "--set", VALUES).split()[-1]
        run("kubectl rollout status deploy/freight-admin --timeout=60s")
        self.driftwood("init --cluster freight-1")
        self.await_health()
        with (LOGS / "writers.log").open("w") as log:
            program = [command, "run", Path(__file__).with_name("Writers.java"), seeds, WORK / "credentials/program"]
            self._writers = subprocess.Popen(
                program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )

    def driftwood(self, line: str) -> str:
        return run(f"kubectl exec deploy/freight-admin -- driftwood {line}")

    def nodes(self) -> dict[str, Json]:
        return {
            pod["metadata"]["name"]: pod for pod in self.api.call("GET", f"{CORE}/pods?labelSelector={NODES}")["items"]
        }

    def await_health(self) -> None:
        budget = "/apis/policy/v1/namespaces/default/poddisruptionbudgets/freight"
        wait_until(lambda: self.api.call("GET", budget)["status"]["currentHealthy"] == self.size)

    def counts(self, request: str = "count") -> Counts:
        print(request, file=self._writers.stdin, flush=True)
        answer = self._writers.stdout.readline()
        assert answer, "the program has ended: see writers.log"
        return Counts(*map(int, answer.split()))

    def write_more(self) -> Counts:
        enough = self.counts().confirmed + 1000
        wait_until(lambda: self.counts().confirmed >= enough)
        return self.counts()
