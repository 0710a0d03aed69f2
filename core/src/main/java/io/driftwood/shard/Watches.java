package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.WakeMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** T2: who has asked to be woken when a channel has a message. Forgetting is harmless, since they ask again. */
final class Watches {
    /** An entry of the table, its key and its list. */
    private static final int WATCH_BYTES = 192;

    /** A shard with fewer than this has some room kept for it. */
    private static final int FEW_WATCHES = 256;

    private final int shard;
    private final ChannelQueues channels;
    private final Account account;
    private Map<Long, List<Link>> byChannel = new HashMap<>();
    private final Writer out = new Writer();

    Watches(int shard, ChannelQueues channels, Account account) {
        this.account = account;
        this.shard = shard;
        this.channels = channels;
    }

    void watch(long channel, Link from) {
        if (!channels.isEmpty(channel)) {
            from.send(new WakeMessage(channel).frame(out, shard));
            return;
        }
        if (byChannel.getOrDefault(channel, List.of()).contains(from)) return;
        boolean hasFew = account.bytes() < FEW_WATCHES * WATCH_BYTES;
        // Those who still wait will ask again, and those who have gone will not.
        if (!account.admits(WATCH_BYTES, hasFew ? Priority.SYSTEM : Priority.BULK)) clear();
        account.take(WATCH_BYTES);
        byChannel.computeIfAbsent(channel, _ -> new ArrayList<>(1)).add(from);
    }

    void clear() {
        byChannel = new HashMap<>();
        account.giveBackAll();
    }

    void wake(long channel) {
        List<Link> watchers = byChannel.remove(channel);
        if (watchers == null) return;
        account.giveBack((long) WATCH_BYTES * watchers.size());
        new WakeMessage(channel).frame(out, shard);
        for (Link watcher : watchers) watcher.send(out);
    }
}
