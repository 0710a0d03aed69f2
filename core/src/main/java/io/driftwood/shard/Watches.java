package io.driftwood.shard;

import io.driftwood.platform.Link;
import io.driftwood.wire.Message;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** T2: who has asked to be woken when a channel has a message. Forgetting is harmless, since they ask again. */
final class Watches {
    private static final int MAX_WATCHES = 1 << 16;

    private final int shard;
    private final Channels channels;
    private final Map<Long, List<Link>> byChannel = new HashMap<>();
    private final Writer out = new Writer();
    private int count;

    Watches(int shard, Channels channels) {
        this.shard = shard;
        this.channels = channels;
    }

    void watch(long channel, Link from) {
        if (!channels.isEmpty(channel)) {
            from.send(out.begin(Message.WAKE, shard).i64(channel));
            return;
        }
        if (count == MAX_WATCHES) {
            byChannel.clear();
            count = 0;
        }
        List<Link> watchers = byChannel.computeIfAbsent(channel, _ -> new ArrayList<>(1));
        if (watchers.contains(from)) return;
        watchers.add(from);
        count++;
    }

    void wake(long channel) {
        List<Link> watchers = byChannel.remove(channel);
        if (watchers == null) return;
        count -= watchers.size();
        out.begin(Message.WAKE, shard).i64(channel);
        for (Link watcher : watchers) watcher.send(out);
    }
}
