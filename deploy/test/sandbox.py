"""What a container runtime would give a pod: a network, a root, volumes and a user. Every image is this build."""

import base64
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from control_plane import ADDRESS, LOGS, SUBNET, WORK, ControlPlane, Json, run

IMAGE = WORK / "image"
HOSTS = WORK / "hosts"
CORE = "/api/v1/namespaces/default"


class Sandbox:
    def __init__(self, api: ControlPlane, pod: Json, number: int) -> None:
        self.number, self.address = number, f"{SUBNET}.{number}"
        self._api, self._pod = api, pod
        self._name = "p" + pod["metadata"]["uid"][:8]
        (self._container,) = pod["spec"]["containers"]
        self._environment = {each["name"]: self._value(each) for each in self._container.get("env", [])}
        self._mounts = [word for mount in self._container["volumeMounts"] for word in self._mount(mount)]
        name = self._name
        run(f"ip netns add {name}")
        # An address keeps its MAC address, so that nobody's ARP cache is wrong.
        run(f"ip link add {name} type veth peer name eth0 address 02:00:00:00:00:{number:02x} netns {name}")
        run(f"ip link set {name} master pods up")
        setup = f"link set lo up\nlink set eth0 up\naddress add {self.address}/24 dev eth0\n"
        run(f"ip -n {name} -batch -", stdin=setup + f"route add default via {ADDRESS}\n")

    def close(self) -> None:
        run(f"ip link delete {self._name}")
        run(f"ip netns delete {self._name}")

    def _value(self, variable: Json) -> str:
        if "value" in variable:
            return variable["value"]
        section, field = variable["valueFrom"]["fieldRef"]["fieldPath"].split(".")
        return self._pod[section][field]

    def _mount(self, mount: Json) -> list[str]:
        (volume,) = (each for each in self._pod["spec"]["volumes"] if each["name"] == mount["name"])
        group = self._pod["spec"]["securityContext"]["fsGroup"]
        path = WORK / self._name / volume["name"]
        if "persistentVolumeClaim" in volume:
            claim = self._api.call(
                "GET", f"{CORE}/persistentvolumeclaims/{volume['persistentVolumeClaim']['claimName']}"
            )
            path = WORK / claim["spec"]["volumeName"]
            os.chown(path, 0, group)
            path.chmod(0o2775)
        elif "secret" in volume:
            (path / "..data").mkdir(parents=True)
            for name, text in self._api.call("GET", f"{CORE}/secrets/{volume['secret']['secretName']}")["data"].items():
                file = path / "..data" / name
                file.write_bytes(base64.b64decode(text))
                os.chown(file, 0, group)
                file.chmod(volume["secret"]["defaultMode"])
                (path / name).symlink_to(f"..data/{name}")
        else:
            if "hostPath" in volume:
                path = WORK / self._pod["spec"]["nodeName"] / volume["hostPath"]["path"].lstrip("/")
            path.mkdir(parents=True, exist_ok=True)
            path.chmod(0o1777)
        return ["--ro-bind" if mount.get("readOnly") else "--bind", str(path), mount["mountPath"]]

    def command(self, words: list[str], *options: str) -> list[str]:
        """Runs those words as the first process of a container."""
        user = self._pod["spec"]["securityContext"]
        java = Path(os.environ["JAVA_HOME"]).resolve()
        environment = {"PATH": "/opt/driftwood:/usr/bin:/bin", "JAVA_HOME": str(java), **self._environment}
        shared = ["/usr", "/bin", "/lib", "/lib64", "/sys", "/etc/alternatives", java, *Path("/etc").glob("java*")]
        # Bubblewrap would make these for root alone.
        parents = ["/etc", "/etc/driftwood", "/opt", "/run", "/var", "/var/lib", *reversed(java.parents[:-1])]
        line = ["ip", "netns", "exec", self._name, shutil.which("bwrap"), *options]
        line += ["--unshare-pid", "--as-pid-1", "--cap-add", "ALL", "--proc", "/proc", "--dev", "/dev", "--clearenv"]
        line += [word for path in parents for word in ("--dir", path)]
        line += [word for path in shared for word in ("--ro-bind-try", path, path)]
        line += [word for pair in environment.items() for word in ("--setenv", *pair)]
        line += ["--ro-bind", IMAGE, "/opt/driftwood", "--ro-bind", HOSTS, "/etc/hosts", *self._mounts]
        line += ["--remount-ro", "/", "--chdir", "/", "setpriv", "--clear-groups", "--no-new-privs", "--inh-caps=-all"]
        line += [f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}", *words]
        return [str(word) for word in line]

    def start(self) -> tuple[subprocess.Popen[bytes], int]:
        """Starts the container, and gives what to wait for and the process to signal."""
        words = self._container["command"] + self._container.get("args", [])
        words = [re.sub(r"\$\((\w+)\)", lambda found: self._environment[found[1]], word) for word in words]
        reading, writing = os.pipe()
        with (LOGS / f"{self._pod['metadata']['name']}.log").open("a") as log, open(reading) as info:
            print(f"=== at {self.address}: {' '.join(words)}", file=log, flush=True)
            command = self.command(words, "--info-fd", str(writing))
            process = subprocess.Popen(command, stdout=log, stderr=log, pass_fds=[writing])
            os.close(writing)
            return process, json.load(info)["child-pid"]
