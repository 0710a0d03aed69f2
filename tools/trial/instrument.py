"""Adds probes to a checkout, in place. Run it at the checkout's root, and never commit what it changes."""
import glob

def patch(name, old, new):
    (path,) = glob.glob(f"*/src/main/java/io/driftwood/**/{name}.java", recursive=True)
    text = open(path).read()
    if old not in text:
        print("no place for a probe in", name, old)
    if "platform.Probe;" not in text:
        text = text.replace(";\n", ";\nimport io.driftwood.platform.Probe;\n", 1)
    open(path, "w").write(text.replace(old, new.replace("P.at", "Probe.at").replace("@@", old), 1))

open("wire/src/main/java/io/driftwood/platform/Probe.java", "w").write("""package io.driftwood.platform;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*;
public final class Probe {
    static final int N = 12 << 20;
    static final java.util.concurrent.atomic.AtomicInteger AT = new java.util.concurrent.atomic.AtomicInteger();
    static final ByteBuffer B = open();
    static ByteBuffer open() {
        String dir = System.getenv("PROBE");
        if (dir == null) return null;
        try (var f = FileChannel.open(Path.of(dir, "p" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer b = f.map(FileChannel.MapMode.READ_WRITE, 0, 24L * N).order(ByteOrder.LITTLE_ENDIAN);
            Thread t = new Thread(() -> { for (int done = 0; ; java.util.concurrent.locks.LockSupport.parkNanos(20_000_000)) for (; done < Math.min(24L * N, 24L * AT.get() + (2 << 20)); done += 4096) b.get(done); }, "probe");
            t.setDaemon(true); t.start();
            return b;
        } catch (java.io.IOException e) { throw new RuntimeException(e); }
    }
    static final String[] VARIANTS = System.getProperty("variants", "0").split(",");
    public static volatile int variant;
    public static long turnBeganNs;
    public static final boolean RESTART = Boolean.getBoolean("restart");
    public static void cycle(long number) { variant = Integer.parseInt(VARIANTS[(int) (number % VARIANTS.length)]); at(21, variant, number); }
    public static void at(int kind, int small, long a) {
        if (B == null) return;
        int i = AT.getAndIncrement();
        if (i < N) B.putLong(24 * i, System.nanoTime()).putInt(24 * i + 8, kind).putInt(24 * i + 12, small).putLong(24 * i + 16, a);
    }
}
""")
patch("EventLoop", "context.counters.turnTook(turnBeganNs, endNs);", "@@ if (endNs - turnBeganNs > 20000 || callbackQueue == null) P.at(1, 0, turnBeganNs);")
patch("Leader", "// It is packed only here.", "P.at(2, member.group(), log.lastIndex() + 1); P.at(18, length, 0); @@")
patch("ProposalBatcher", "void timeFrame(long nowNs) {", "@@ P.at(3, group.id(), 0);")
patch("RaftPeer", "consensus.append(header, append, admitted);", "@@ if (hasEntries) P.at(4, member.group(), log.lastIndex());")
patch("DurableReplies", "member.sender().send(reply.to, reply.term, appendOk);", "@@ P.at(5, member.group(), reply.matchIndex);")
patch("Leader", "consensus.accepted(header, index);", "@@ P.at(6, member.group(), log.commitIndex());")
patch("Applier", "ranOutOfTime = isMidEntry ||", "P.at(7, groupForProbe, appliedIndex); @@")
patch("Applier", "private boolean isUnloaded;", "@@ int groupForProbe;")
patch("Member", "applier = shared.applier();", "@@ applier.groupForProbe = group;")
patch("SharedLog", "synced = Objects.requireNonNull(writing).end();", "@@ P.at(8, writing.paddedLength(), writing.writtenNs); P.at(19, writing.length, 0);")
patch("EndRecord", "recorded = end;", "@@ P.at(9, buffer.limit(), beganNs);")
patch("IoThread", "tookNs = System.nanoTime() - startNs;", '@@ P.at(Thread.currentThread().getName().equals("disk-bulk") ? (file.startsWith("log") ? 10 : 11) : 12, bytes, startNs);')
patch("AsyncApplier", "if (taken == count) afterwards.run();", "P.at(13, 0, deadlineNs - STEP_NS); @@")
patch("Checkpointer", "context.checkpoints().begin();", "@@ P.at(14, 1, 0);")
patch("Checkpointer", "private void finished(@Nullable StoredCheckpoint checkpoint) {", "@@ P.at(14, 0, 0);")
patch("HostedGroups", "busy |= slice(replication.machines());", "long p0 = System.nanoTime(); @@ if (System.nanoTime() - p0 > 5000) P.at(15, 0, p0);")
patch("Replication", "more |= work();", "long p0 = System.nanoTime(); @@ if (System.nanoTime() - p0 > 5000) P.at(16, 0, p0);")
patch("Applier", "offloadedNs = context.nowNs();", "@@ P.at(20, groupForProbe, log.bytes(appliedIndex, log.commitIndex()));")
patch("ReplanRunner", "recorder.tally.acknowledged(replan.won(), dueNs);", "@@ if ((dueNs * 0x9E3779B97F4A7C15L >>> 60) == 0) P.at(17, 0, dueNs);")
patch("ShardCollector", "state.barrierOn(start);", "@@ if (leader != null) Probe.cycle(start.cycle());")
patch("ShardCollector", "if (record.i64() == state.cycle() && state.phase() == Phase.TRACING) state.beginSweeping();", "@@ if (leader != null) P.at(22, 0, state.cycle());")
patch("ShardCollector", "state.end(outcome);", "@@ if (leader != null) P.at(23, 0, state.cycle());")
