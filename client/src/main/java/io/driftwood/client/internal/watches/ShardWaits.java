package io.driftwood.client.internal.watches;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.platform.Link;
import io.driftwood.wire.message.WatchMessage;
import io.driftwood.wire.message.WatchMessage.Wait;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** W3: keeps one shard's leader told of the program's waits. Nothing is acknowledged, so it says them all again every second. */
final class ShardWaits {
    private static final long RENEWAL_NS = 1000 * MS;

    /** The rest of the link is left to requests. */
    private static final int MAX_LINK_BYTES = 512 << 10;

    private final ProgramLoop loop;
    private final ShardSession session;
    private final Map<Long, Wait> waits = new LinkedHashMap<>();
    private final Map<Long, Wait> unsent = new LinkedHashMap<>();
    private @Nullable Link told;
    private long renewedNs;
    private boolean sendsThisTurn;

    ShardWaits(ProgramLoop loop, ShardSession session) {
        this.loop = loop;
        this.session = session;
        renewedNs = loop.now();
    }

    void add(Wait wait) {
        waits.put(wait.token(), wait);
        unsent.put(wait.token(), wait);
        if (!sendsThisTurn) loop.beforeFlush(this::send);
        sendsThisTurn = true;
    }

    void remove(long token) {
        waits.remove(token);
        unsent.remove(token);
    }

    boolean isEmpty() {
        return waits.isEmpty();
    }

    void tick() {
        // A WATCH has no answer, so a leader that has died or been deposed would go unnoticed.
        session.locator.check();
        if (loop.now() - renewedNs >= RENEWAL_NS) renew();
        send();
    }

    /** Those that are still unsent keep their places, so that each gets its turn on a slow link. */
    private void renew() {
        renewedNs = loop.now();
        unsent.putAll(waits);
    }

    private void send() {
        sendsThisTurn = false;
        Link leader = session.leaderUnlessSilent();
        if (leader == null) return;
        if (leader != told) renew();
        told = leader;
        while (!unsent.isEmpty()) {
            session.sendUnlessSilent(nextFrame());
            if (leader.queuedBytes() > MAX_LINK_BYTES) return;
        }
    }

    private WatchMessage nextFrame() {
        List<Wait> batch = new ArrayList<>();
        Iterator<Wait> rest = unsent.values().iterator();
        for (int bytes = 0; bytes < WatchMessage.FULL_BYTES && rest.hasNext(); rest.remove()) {
            Wait wait = rest.next();
            batch.add(wait);
            bytes += wait.sizeBytes();
        }
        return new WatchMessage(batch);
    }
}
