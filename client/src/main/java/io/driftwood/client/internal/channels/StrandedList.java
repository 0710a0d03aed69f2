package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.SentWrite;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;

/** The messages that no receiver has: those that can never go back, and once the program has ended, all (T2). */
final class StrandedList {
    private final ShardSessions sessions;
    private final IntSupplier program;
    private final List<StrandedMessage> messages = new ArrayList<>();

    StrandedList(ShardSessions sessions, IntSupplier program) {
        this.sessions = sessions;
        this.program = program;
    }

    int program() {
        return program.getAsInt();
    }

    void add(StrandedMessage message) {
        messages.add(message);
    }

    /** What a successor can ask after a write to this channel by. */
    SentWrite nameOf(long channel, Request write) {
        return SentWrite.of(program.getAsInt(), sessions.get(Refs.shard(channel)), write);
    }

    List<StrandedMessage> all() {
        return List.copyOf(messages);
    }
}
