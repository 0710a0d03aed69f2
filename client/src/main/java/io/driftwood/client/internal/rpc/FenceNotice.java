package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocator;
import io.driftwood.platform.Link;
import io.driftwood.wire.message.FenceMessage;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * T5. Before its first request to a shard, a program has it fence all that had expired when the program joined. Otherwise
 * it could read there, miss a write that one of them had sent, and have that write land afterwards.
 *
 * <p>The program brings the fence itself, so it needs no word from the directory (R7).
 */
final class FenceNotice implements SessionListener {
    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final ShardSessions sessions;
    private final int shard;
    private final LeaderLocator locator;
    private boolean isAcknowledged;
    private @Nullable Link sentTo;
    private long firstSentNs;
    private long sentNs;
    private int sendings;

    FenceNotice(ProgramLoop loop, MessageEncoder encoder, ShardSessions sessions, int shard, LeaderLocator locator) {
        this.loop = loop;
        this.encoder = encoder;
        this.sessions = sessions;
        this.shard = shard;
        this.locator = locator;
    }

    /** Whether requests must wait. */
    boolean isOwed() {
        return !isAcknowledged && sessions.fence.length > 0;
    }

    /** Sends it, unless it is on its way to this leader. */
    void send(Link leader) {
        if (sentTo == leader && !locator.isLost(sentNs, sendings - 1)) return;
        leader.send(encoder.frame(shard, new FenceMessage(sessions.fence)));
        sentTo = leader;
        sentNs = loop.now();
        if (sendings++ == 0) firstSentNs = sentNs;
        locator.expect();
    }

    void acknowledged() {
        isAcknowledged = true;
    }

    /** Whether it was sent before that instant, and has had no answer. */
    boolean isStuck(long sinceNs) {
        return sendings > 0 && !isAcknowledged && firstSentNs - sinceNs < 0;
    }

    @Override
    public void forget(Predicate<Link> gone) {
        if (sentTo != null && gone.test(sentTo)) sentTo = null;
    }
}
