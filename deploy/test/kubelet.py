"""A stand-in for every machine's kubelet, and for cluster DNS. It runs pods, reports their probes and serves `exec`."""

import json
import os
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from collections import deque
from contextlib import suppress
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from websockets.sync.server import ServerConnection, serve

from control_plane import ADDRESS, CERTIFICATE, KEY, WORK, ControlPlane, Json, run
from sandbox import CORE, HOSTS, Sandbox

# Real DNS caches, so for a while a name leads to an address that is dead, or is another pod's.
# Caches differ, and the worst is that nodes have found each other while a program can't find them.
NODES_DNS_LAG_S = 1
PROGRAMS_DNS_LAG_S = 20
RESTART_DELAY_S = 10


class HostsFile:
    def __init__(self, path: Path, lag_s: float) -> None:
        self._path, self._lag_s = path, lag_s
        self._pending: deque[tuple[float, str]] = deque()
        path.write_text("127.0.0.1 localhost\n")

    def publish(self, text: str) -> None:
        self._pending.append((time.monotonic() + self._lag_s, text))
        while self._pending and self._pending[0][0] <= time.monotonic():
            # In place and in one write, since the file is mounted, and may be read at any time.
            with self._path.open("r+") as file:
                file.write(self._pending.popleft()[1].ljust(2047, "\n"))


class Probe:
    def __init__(self, spec: Json | None, address: str) -> None:
        self._spec, self._address = spec, address
        self._due, self._failures = time.monotonic() + (spec or {}).get("initialDelaySeconds", 0), 0
        self.passes, self.has_failed = spec is None, False

    def try_if_due(self) -> None:
        if self._spec is None or time.monotonic() < self._due:
            return
        self._due = time.monotonic() + self._spec["periodSeconds"]
        url = "http://{}:{port}{path}".format(self._address, **self._spec["httpGet"])
        try:
            urllib.request.urlopen(url, timeout=self._spec["timeoutSeconds"]).close()
            self._failures, self.passes = 0, True
        except OSError:
            self._failures += 1
        self.has_failed = self._failures >= self._spec["failureThreshold"]
        self.passes &= not self.has_failed


class Pod(threading.Thread):
    def __init__(self, api: ControlPlane, pod: Json, sandbox: Sandbox, accidents: list[str]) -> None:
        super().__init__(name=pod["metadata"]["name"], daemon=True)
        self.sandbox, self.is_deleted = sandbox, threading.Event()
        self._api, self._pod, self._accidents = api, pod, accidents
        self._pid = 0

    def signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            os.kill(self._pid, number)

    def run(self) -> None:
        while not self.is_deleted.is_set():
            self._run_container()
            self._report(False)
            self.is_deleted.wait(RESTART_DELAY_S)
        self.sandbox.close()
        self._report(False, "Succeeded")
        options = {"gracePeriodSeconds": 0, "preconditions": {"uid": self._pod["metadata"]["uid"]}}
        self._api.call("DELETE", f"{CORE}/pods/{self.name}", options)

    def _run_container(self) -> None:
        process, self._pid = self.sandbox.start()
        container, address = self._pod["spec"]["containers"][0], self.sandbox.address
        started, live, ready = (
            Probe(container.get(f"{k}Probe"), address) for k in ("startup", "liveness", "readiness")
        )
        reported = None
        while process.poll() is None and not (started.has_failed or live.has_failed):
            if reported != ready.passes:
                self._report(reported := ready.passes)
            if self.is_deleted.wait(0.1):
                break
            for probe in (live, ready) if started.passes else (started,):
                probe.try_if_due()
        if not self.is_deleted.is_set():
            self._accidents.append(f"{self.name} ended by itself, or failed a probe")
        if process.poll() is None:
            self.signal(signal.SIGTERM)
        try:
            process.wait(self._pod["spec"]["terminationGracePeriodSeconds"])
        except subprocess.TimeoutExpired:
            if container["name"] == "node":
                self._accidents.append(f"{self.name} did not stop in time")
            self.signal(signal.SIGKILL)
            process.wait()

    def _report(self, is_ready: bool, phase: str = "Running") -> None:
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": since}
        status = {"phase": phase, "podIP": self.sandbox.address, "conditions": [condition]}
        self._api.call("PATCH", f"{CORE}/pods/{self.name}/status", {"status": status})


class Kubelet:
    def __init__(self, api: ControlPlane) -> None:
        self.pods: dict[str, Pod] = {}
        self.accidents: list[str] = []
        self._api = api
        self._seen: set[str] = set()
        self._hosts = [HostsFile(HOSTS, NODES_DNS_LAG_S), HostsFile(WORK / "programs-hosts", PROGRAMS_DNS_LAG_S)]
        run(f"mount --bind {WORK}/programs-hosts /etc/hosts")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(CERTIFICATE, KEY)
        server = serve(self._exec, ADDRESS, 10250, ssl=tls, subprotocols=["v5.channel.k8s.io"], compression=None)
        for work in (server.serve_forever, self._follow):
            threading.Thread(target=work, daemon=True).start()

    def _follow(self) -> None:
        while True:
            for pod in self._api.call("GET", f"{CORE}/pods")["items"]:
                name, uid = pod["metadata"]["name"], pod["metadata"]["uid"]
                if "nodeName" in pod["spec"] and uid not in self._seen:
                    self._seen.add(uid)
                    sandbox = Sandbox(self._api, pod, self._new_address(name))
                    self.pods[name] = Pod(self._api, pod, sandbox, self.accidents)
                    self.pods[name].start()
                if "deletionTimestamp" in pod["metadata"] and uid in self._seen:
                    self.pods[name].is_deleted.set()
            self._publish_names()
            time.sleep(0.2)

    def _new_address(self, name: str) -> int:
        """Never the pod's last, and if possible one that another has just had."""
        taken = {pod.sandbox.number for pod in self.pods.values() if pod.is_alive() or pod.name == name}
        return min(set(range(2, 255)) - taken)

    def _publish_names(self) -> None:
        lines = ["127.0.0.1 localhost"]
        for group in self._api.call("GET", "/apis/discovery.k8s.io/v1/namespaces/default/endpointslices")["items"]:
            domain = group["metadata"]["labels"]["kubernetes.io/service-name"] + ".default.svc.cluster.local"
            for endpoint in group["endpoints"] or []:
                if "hostname" in endpoint and endpoint["conditions"]["ready"]:
                    lines.append(f"{endpoint['addresses'][0]} {endpoint['hostname']}.{domain}")
        for hosts in self._hosts:
            hosts.publish("\n".join(lines))

    def _exec(self, connection: ServerConnection) -> None:
        url = urlsplit(connection.request.path)
        _, _, _, pod, _ = url.path.split("/")
        done = subprocess.run(self.pods[pod].sandbox.command(parse_qs(url.query)["command"]), capture_output=True)
        code = {"causes": [{"reason": "ExitCode", "message": str(done.returncode)}]}
        failure = {"status": "Failure", "reason": "NonZeroExitCode", "details": code}
        status = json.dumps(failure if done.returncode else {"status": "Success"}).encode()
        for channel, data in enumerate((done.stdout, done.stderr, status), start=1):
            connection.send(bytes([channel]) + data)
