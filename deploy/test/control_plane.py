"""Kubernetes' real control plane, as plain processes on a bridge. It must run in namespaces of its own."""

import json
import os
import secrets
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
LOGS = ROOT / "target/kubernetes"
WORK = Path("/run/test")
SUBNET = "10.77.0"
ADDRESS = f"{SUBNET}.1"
SERVER = f"https://{ADDRESS}:6443"
CERTIFICATE, KEY = WORK / "tls.crt", WORK / "tls.key"

Json = dict[str, Any]


def run(line: str, *more: object, stdin: str = "") -> str:
    """Runs the words of the line, and any further ones as they are."""
    done = subprocess.run([*line.split(), *map(str, more)], input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{line} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def wait_until(condition: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"still waiting after {seconds} s"
        time.sleep(0.2)


class ControlPlane:
    def __init__(self) -> None:
        assert os.getpid() == 1, "start this with deploy/test/run"
        run("mount -t tmpfs run /run")
        WORK.mkdir()
        (WORK / "resolv.conf").touch()
        run(f"mount --bind {WORK}/resolv.conf /etc/resolv.conf")
        run("ip link set lo up")
        run("ip link add pods address 02:00:00:00:00:01 up type bridge")
        run(f"ip address add {ADDRESS}/24 dev pods")
        run(
            f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:{ADDRESS}"
            f" -keyout {KEY} -out {CERTIFICATE}"
        )
        self._token = secrets.token_hex()
        self._tls = ssl.create_default_context(cafile=CERTIFICATE)
        (WORK / "tokens").write_text(f"{self._token},admin,1,system:masters\n")
        config = os.environ["KUBECONFIG"] = str(WORK / "kubeconfig")
        os.environ |= {"KUBECACHEDIR": str(WORK / "cache"), "no_proxy": "*", "NO_PROXY": "*"}
        run(f"kubectl config set-cluster test --server={SERVER} --certificate-authority={CERTIFICATE}")
        run(f"kubectl config set-credentials admin --token={self._token}")
        run("kubectl config set-context test --cluster=test --user=admin")
        run("kubectl config use-context test")

        self._start(f"etcd --data-dir={WORK}/etcd")
        # Without the first gate, `kubectl exec` reaches the kubelet as a WebSocket. These machines send no heartbeats.
        self._start(
            "kube-apiserver --feature-gates=TranslateStreamCloseWebsocketRequests=false"
            " --disable-admission-plugins=TaintNodesByCondition --kubelet-preferred-address-types=InternalIP"
            f" --etcd-servers=http://127.0.0.1:2379 --advertise-address={ADDRESS} --token-auth-file={WORK}/tokens"
            f" --tls-cert-file={CERTIFICATE} --tls-private-key-file={KEY} --service-cluster-ip-range=10.78.0.0/24"
            f" --service-account-issuer={SERVER} --service-account-key-file={KEY}"
            f" --service-account-signing-key-file={KEY}"
        )
        wait_until(lambda: self._has("/api/v1/namespaces/default"))
        common = f"--kubeconfig={config} --leader-elect=false --secure-port=0"
        self._start(f"kube-scheduler {common}")
        self._start(
            f"kube-controller-manager {common} --controllers=*,-node-lifecycle-controller"
            f" --flex-volume-plugin-dir={WORK}/plugins"
        )
        wait_until(lambda: self._has("/api/v1/namespaces/default/serviceaccounts/default"))

    def _start(self, line: str) -> None:
        with (LOGS / f"{line.split()[0]}.log").open("w") as log:
            subprocess.Popen(line.split(), stdout=log, stderr=log)

    def _has(self, path: str) -> bool:
        try:
            return bool(self.call("GET", path))
        except OSError:
            return False

    def call(self, method: str, path: str, body: Json | None = None) -> Json:
        kind = "application/strategic-merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": kind}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(SERVER + path, data, headers, method=method)
        with urllib.request.urlopen(request, context=self._tls, timeout=30) as answer:
            return json.load(answer)

    def add_machine(self, name: str, zone: str) -> None:
        status = {
            "capacity": {"cpu": "8", "memory": "32Gi", "pods": "10"},
            "conditions": [{"type": "Ready", "status": "True"}],
            "addresses": [{"type": "InternalIP", "address": ADDRESS}],
            "daemonEndpoints": {"kubeletEndpoint": {"Port": 10250}},
        }
        labels = {"topology.kubernetes.io/zone": zone, "kubernetes.io/hostname": name}
        self.call("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": status})

    def add_storage_class(self, name: str) -> None:
        body = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        self.call("POST", "/apis/storage.k8s.io/v1/storageclasses", {"metadata": {"name": name}, **body})

    def add_volume(self, name: str, zone: str, storage_class: str) -> None:
        """Like a cloud's disk, it can follow its pod to any machine of its zone."""
        (WORK / name / "lost+found").mkdir(parents=True, mode=0o700)
        in_zone = {"key": "topology.kubernetes.io/zone", "operator": "In", "values": [zone]}
        spec = {
            "capacity": {"storage": "24Gi"},
            "accessModes": ["ReadWriteOnce"],
            "storageClassName": storage_class,
            "local": {"path": str(WORK / name)},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [{"matchExpressions": [in_zone]}]}},
        }
        self.call("POST", "/api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": spec})
