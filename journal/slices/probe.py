"""Times the collector's methods in a scratch copy of the sources: python3 probe.py COPY

A node then logs each turn in which collection took over 2 ms, with every listed method that took over 0.4 ms of it.
"""
import pathlib
import re
import sys

ROOT = pathlib.Path(sys.argv[1], "core/src/main/java/io/driftwood")
METHODS = {
    "gc/shard/ShardCollector": "apply obey addMarkRoots addWords sortCuts sweep freeLocally end compact",
    "gc/shard/LeaderCollector": "slice",
    "gc/global/Marker": "begin slice mark receive remote finish conclude",
    "gc/global/MarkRecorder": "noteScanned logWords",
    "gc/global/MarkOutbox": "send",
    "gc/global/SatbDrainer": "slice",
    "gc/global/Sweeper": "slice",
    "gc/local/LocalCollector": "begin trace proposeFrees exportDeparted",
    "gc/local/ClientRootSet": "update",
    "gc/Tracer": "begin scan copy followHere takeBack",
    "gc/Wavefront": "pick",
    "gc/Loan": "start",
    "heap/Bitmap": "own",
    "heap/Compactor": "shrinkRuns emptyPages",
    "shard/CollectorInbox": "take",
    "shard/ShardState": "forEachTransitPin",
}
(ROOT / "gc/Probe.java").write_text("""package io.driftwood.gc;
public final class Probe {
    private static final ThreadLocal<StringBuilder> SLOW = ThreadLocal.withInitial(StringBuilder::new);
    static int pieces;
    public static void out(String name, long startNs) {
        long us = (System.nanoTime() - startNs) / 1000;
        if (us > 400 && SLOW.get().length() < 1500) SLOW.get().append(' ').append(name).append('=').append(us);
    }
    static void endTurn(long ns, long cpuNs) {
        StringBuilder slow = SLOW.get();
        if (ns > 2_000_000) System.err.println(new StringBuilder("PROBE at ").append(System.currentTimeMillis())
                .append(" us ").append(ns / 1000).append(" cpu ").append(cpuNs / 1000).append(" pieces ").append(pieces).append(slow));
        slow.setLength(0);
        pieces = 0;
    }
}
""")
for name, methods in METHODS.items():
    path = ROOT / (name + ".java")
    text = re.sub(
        r"^(    (?:\w+ )*[\w\[\]]+ (%s)\([^)]*\) \{\n)(.*?)^    \}\n" % "|".join(methods.split()),
        lambda m: '%slong probeNs = System.nanoTime(); try {\n%s} finally { io.driftwood.gc.Probe.out("%s.%s", probeNs); }\n    }\n'
        % (m[1], m[3], path.stem, m[2]),
        path.read_text(),
        flags=re.M | re.S,
    )
    path.write_text(text)
budget = ROOT / "gc/TurnBudget.java"
budget.write_text(
    budget.read_text()
    .replace("        spentNs = 0;", "        Probe.endTurn(spentNs, spentCpuNs);\n        spentNs = 0;")
    .replace("        spentCpuNs += cpuNs;", "        spentCpuNs += cpuNs;\n        Probe.pieces++;")
)
