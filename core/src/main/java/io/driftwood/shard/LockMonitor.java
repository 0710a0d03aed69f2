package io.driftwood.shard;

import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.shard.access.LockTable;
import io.driftwood.wire.Routes;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.InquireMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * X7: a leader asks the home of each transaction that has held its locks for too long. It never lets go by itself, so its
 * clock decides only when to ask.
 */
final class LockMonitor {
    private static final long CHECK_NS = 25_000_000;

    private final int shard;
    private final long term;
    private final LockTable locks;
    private final Routes routes;
    private final Loop loop;
    private final Alarm alarm;
    private final long resendNs;
    private long nextCheckNs;

    LockMonitor(int shard, long term, LockTable locks, ShardContext context) {
        this.shard = shard;
        this.term = term;
        this.locks = locks;
        this.routes = context.routes();
        this.loop = context.loop();
        this.alarm = new Alarm(loop);
        this.resendNs = context.settings().resendNs();
        this.nextCheckNs = loop.nanoTime();
    }

    void endTurn() {
        if (locks.preparedCount() == 0) return;
        long nowNs = loop.nanoTime();
        if (nowNs - nextCheckNs >= 0) {
            nextCheckNs = nowNs + CHECK_NS;
            overdueByHome(nowNs).forEach(this::inquire);
        }
        alarm.ringWithin(nextCheckNs - nowNs, nowNs);
    }

    private Map<Integer, List<TransactionId>> overdueByHome(long nowNs) {
        Map<Integer, List<TransactionId>> overdue = new TreeMap<>();
        for (LockTable.Prepared prepared : locks.preparedInAnyOrder()) {
            if (prepared.seenInTerm != term) {
                prepared.seenInTerm = term;
                prepared.inquireAtNs = nowNs + prepared.patienceMs * 1_000_000L;
            } else if (nowNs - prepared.inquireAtNs >= 0) {
                prepared.inquireAtNs = nowNs + resendNs / 2;
                overdue.computeIfAbsent(prepared.home, _ -> new ArrayList<>()).add(prepared.id);
            }
        }
        for (List<TransactionId> ofHome : overdue.values()) ofHome.sort(null);
        return overdue;
    }

    /** It goes to every member, since the wait is most often for a home whose leader has changed. */
    private void inquire(int home, List<TransactionId> transactions) {
        Writer out = new InquireMessage(shard, transactions).frame(new Writer(), home);
        Link leader = routes.toLeader(home);
        if (leader != null) leader.send(out);
        routes.sendToOthers(home, out);
    }
}
