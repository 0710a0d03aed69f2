#!/usr/bin/env python3
"""Runs `driftwood bench` with a kill and a restart of node 1, and says where that node's time went.

Usage: trace-restart.py DIR BENCH_OPTION...   (the options must include --kill-at and --restart-at)
"""

import glob
import re
import subprocess
import sys
import threading
import time
from datetime import datetime

THREADS = {"loop": "driftwood-node", "aside": "driftwood-aside", "c1": "C1 Comp", "c2": "C2 Comp"}


def read(path: str) -> str:
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def children(parent: int) -> set[str]:
    return {child for path in glob.glob(f"/proc/{parent}/task/*/children") for child in read(path).split()}


def ticks(pid: str) -> dict[str, int]:
    used = dict.fromkeys(THREADS, 0)
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        name, _, rest = read(path).partition("(")[2].rpartition(")")
        for key, prefix in THREADS.items():
            if name.startswith(prefix):
                used[key] += sum(map(int, rest.split()[11:13]))
    return used


def main() -> None:
    directory = sys.argv[1]
    command = ["./driftwood", "bench", "--dir", directory, *sys.argv[2:]]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines: list[str] = []
    threading.Thread(target=lambda: [lines.append(line) for line in bench.stdout or []], daemon=True).start()
    before: set[str] = set()
    while bench.poll() is None and not any("Starting node 1 again" in line for line in lines):
        if any("Killing node" in line for line in lines) and not before:
            before = children(bench.pid)
        time.sleep(0.02)
    began = time.time()
    samples: list[dict[str, int]] = []
    logs: dict[str, str] = {}
    while bench.poll() is None and not any("Auditing" in line for line in lines):
        time.sleep(max(0.0, began + len(samples) + 1 - time.time()))
        samples.append(ticks(min(children(bench.pid) - before, default="0")))
        logs.update({path: read(path) for path in glob.glob(f"{directory}/bench-*/*/log")})
    bench.wait()

    def times(pattern: str) -> list[float]:
        found = [line for text in logs.values() for line in text.splitlines() if re.search(pattern, line)]
        since = [datetime.fromisoformat(line.split()[0]).timestamp() - began for line in found]
        return sorted(round(at, 1) for at in since if at > 0)

    for key in THREADS:
        print(key, *(max(0, now[key] - then[key]) for then, now in zip([dict.fromkeys(THREADS, 0), *samples], samples)))
    rows = [line.split() for line in lines if re.match(r" +\d+ +\d\d:", line) and "warm-up" not in line]
    print("p99", *(round(float(row[4])) for row in rows))
    print("missed", *(row[5] for row in rows))
    print("".join(line[10:190] for line in lines[-90:] if " at shard " in line)[:400])
    print("node", times("is node 1")[:1], "copies", times("installs a copy"), "configurations", times("changes the configuration"))
    print("leads", times(r"member 1/.*: leads"), "slow", times("much slower"))
    print(*(line.strip()[:160] for line in lines if "/s offered" in line or "wrong=" in line), sep="\n")
    if bench.returncode:
        print(*lines[-5:])


main()
