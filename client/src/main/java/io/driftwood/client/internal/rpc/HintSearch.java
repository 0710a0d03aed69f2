package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocator;
import io.driftwood.platform.Link;
import io.driftwood.wire.Forwardings;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Presence;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.GetHintsMessage;
import io.driftwood.wire.message.HintsMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** T8: while a shard is silent, asks its members whether the objects that requests are waiting for have migrated. */
final class HintSearch {
    private static final long SEARCH_NS = 100 * MS;
    private static final long REPEAT_NS = 500 * MS;

    private static final int MAX_PROBES = 256;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final int shard;
    private final LeaderLocator locator;
    private final List<Lane> lanes;
    private final List<RequestFrame> frames;
    private long nextNs;

    HintSearch(
            ProgramLoop loop,
            MessageEncoder encoder,
            int shard,
            LeaderLocator locator,
            List<Lane> lanes,
            List<RequestFrame> frames) {
        this.loop = loop;
        this.encoder = encoder;
        this.shard = shard;
        this.locator = locator;
        this.lanes = lanes;
        this.frames = frames;
        nextNs = loop.now();
    }

    void askIfDue(Consumer<RequestFrame> giveUp, OutcomeHandler handler) {
        if (loop.now() - nextNs < 0) return;
        List<Request> waiting = retractable();
        // A long queue is gone through less often.
        nextNs = loop.now() + SEARCH_NS + 1000L * waiting.size();
        Set<Long> sought = new LinkedHashSet<>();
        Map<Long, Long> remembered = new LinkedHashMap<>();
        for (Request request : waiting) {
            if (sought.size() >= MessageType.MAX_REFS || remembered.size() >= MAX_PROBES) break;
            if (loop.now() - request.nextHintSearchNs < 0) continue;
            request.nextHintSearchNs = loop.now() + REPEAT_NS;
            request.sought()
                    .filter(sought::add)
                    .filter(at -> request.soughtAt(at) != at)
                    .forEach(at -> remembered.put(at, request.soughtAt(at)));
        }
        remembered.forEach((at, home) -> askBirthplace(home, at, giveUp, handler));
        long[] refs = sought.stream().mapToLong(Long::longValue).toArray();
        for (int from = 0; from < refs.length; from += GetHintsMessage.MAX_REFS) {
            var question = new GetHintsMessage(
                    Arrays.copyOfRange(refs, from, Math.min(refs.length, from + GetHintsMessage.MAX_REFS)));
            for (int node : locator.members()) {
                Link member = locator.toNode(node);
                if (member != null && member.isConnected()) member.send(encoder.frame(shard, question));
            }
        }
    }

    /** The program only remembers the object here. It may have moved on, and left no forwarder. */
    private void askBirthplace(long id, long remembered, Consumer<RequestFrame> giveUp, OutcomeHandler handler) {
        var probe = new ObjectProbe(id, id) {
            @Override
            void found(Presence presence, long next, Reader rest) {
                if (presence != Presence.FORWARDED || next == remembered) return;
                var hint = new HintsMessage(new Forwardings(new long[] {remembered, next}));
                loop.after(0, () -> answered(hint, giveUp, handler));
            }

            @Override
            protected void onFailure(CallFailure askedAgainLater) {}
        };
        handler.submit(probe, loop.now() + REPEAT_NS);
    }

    /** R6: a write that has been sent may have run, so it stays until the shard has answered. */
    private List<Request> retractable() {
        List<Request> all = new ArrayList<>();
        for (RequestFrame frame : frames) if (!frame.writes) all.addAll(frame.requests);
        for (Lane lane : lanes) lane.copyTo(all);
        all.removeIf(request -> request.ended);
        return all;
    }

    /** T8: sends the requests for objects that have migrated after them. */
    void answered(HintsMessage answer, Consumer<RequestFrame> giveUp, OutcomeHandler handler) {
        if (!locator.isSilent()) return;
        Map<Long, Long> forwarders = new HashMap<>();
        answer.forwarders().forEach(forwarders::put);
        Predicate<Request> hasLeft =
                request -> !request.ended && request.sought().anyMatch(forwarders::containsKey);
        List<Request> taken = new ArrayList<>();
        for (RequestFrame frame : List.copyOf(frames)) {
            if (frame.writes || frame.requests.stream().noneMatch(hasLeft)) continue;
            giveUp.accept(frame);
            taken.addAll(frame.requests);
        }
        for (Lane lane : lanes) lane.moveTo(taken, hasLeft);
        for (Request request : taken) if (!request.ended) handler.hinted(request, forwarders);
    }
}
