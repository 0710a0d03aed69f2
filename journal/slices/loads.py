"""Runs three loads side by side on 32 cores, from the root of a checkout: python3 loads.py SECONDS [LOAD...]

It prints the figures of each. If probe.py has been run on that checkout, it adds the two longest turns, the two with the most
processor time, and the three longest after the first 90 s.
"""
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

SECONDS = int(sys.argv[1])
WARM_MS = 90_000
LOADS = {
    "cold": ("/dev/shm", "--node-cores 0-5 --planner-cores 6-12 --rate 330000 --warm-up 0"),
    "steady": (".", "--node-cores 13-18 --planner-cores 19-22 --rate 130000"),
    "restart": ("/dev/shm", "--node-cores 23-28 --planner-cores 29-31 --rate 100000 --orders-per-node 714000 --kill-at 20 --restart-at 25"),
}
KEYS = """replans_per_s missed refused wrong p50_ms p99_ms p999_ms max_ms collector_slice_ms_max collector_slice_cpu_ms_max
node_jvm_pause_ms_max node_turn_ms_max cycle_s_max stored_over_live_max java_garbage_mb_per_s node_resident_mb_max""".split()

began = int(1000 * time.time())
runs = {}
for number, name in enumerate(sys.argv[2:] or LOADS):
    place, options = LOADS[name]
    top = pathlib.Path(tempfile.mkdtemp(dir=place))
    ports = f"{28000 + 300 * number}-{28299 + 300 * number}"
    command = f"./driftwood bench --plain --nodes 3 --seconds {SECONDS} --ports {ports} --dir {top}/d --json {top}/r.json {options}"
    runs[name] = top, subprocess.Popen(command.split(), stdout=open(top / "out", "w"), stderr=subprocess.STDOUT)
while any(bench.poll() is None for _, bench in runs.values()):
    time.sleep(1)
    for top, _ in runs.values():
        # The bench deletes the nodes' logs as it ends.
        for log in top.glob("d/*/*/log"):
            if not (top / (log.parent.name + ".log")).exists():
                os.link(log, top / (log.parent.name + ".log"))
for name, (top, bench) in runs.items():
    if not (top / "r.json").exists():
        print(name, "failed:", (top / "out").read_text()[-300:])
    else:
        report = json.loads((top / "r.json").read_text())
        print(name, *(f"{report[key]:.5g}" if isinstance(report.get(key), float) else report.get(key) for key in KEYS), "stolen", report["machine"].get("stolen_ms"))
        if name == "cold":
            seconds = report["timeline"]
            for kind in report.get("failures", {}).get("kinds", [])[:5]:
                print("", kind["failed"], kind["kind"].replace("more is being asked of shard N than can be done in time. ", "")[:70])
            print(" done/missed, k:", *(f"{s['replans'] // 1000}/{s['missed'] // 1000}" for s in seconds[:12] + seconds[12::max(3, SECONDS // 12)]))
    turns = [line.split() for log in top.glob("*.log") for line in log.read_text().splitlines() if line.startswith("PROBE")]
    turns.sort(key=lambda turn: -int(turn[4]))
    warm = [turn for turn in turns if int(turn[2]) - began > WARM_MS]
    for turn in turns[:2] + sorted(turns, key=lambda turn: -int(turn[6]))[:2] + warm[:3]:
        # Inner methods come first, so one that took hardly longer than the last is only its caller.
        parts = [(part.split("=")[0].split(".")[1], int(part.split("=")[1])) for part in turn[9:]]
        inner = [part for i, part in enumerate(parts) if i == 0 or not 0 <= part[1] - parts[i - 1][1] < 400]
        worst = (f"{method}={us / 1000:.1f}" for method, us in sorted(inner, key=lambda part: -part[1])[:2])
        print(f" {(int(turn[2]) - began) // 1000}s {int(turn[4]) / 1000:.1f}/{int(turn[6]) / 1000:.1f} x{turn[8]}", *worst)
    if turns:
        print(" over 3, 5; warm:", *(sum(int(turn[4]) > us for turn in some) for some in (turns, warm) for us in (3000, 5000)))
    shutil.rmtree(top)
