package io.driftwood.simulator.check;

import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Promise 10, for one channel (T2). A message is excused for being missing only by an acknowledgement of its own, so no fault
 * of a receiver excuses anything.
 */
public final class MessageHistory {
    private final World world;
    private final String channel;
    private final List<Sent> messages = new ArrayList<>();
    private final List<Interval> empties = new ArrayList<>();
    private long clock;

    /** What a caller knows of a send or an acknowledgement. */
    public enum Effect {
        IN_DOUBT,
        DONE,
        NONE
    }

    private record Interval(long began, long ended) {}

    /** One message, and all that has become of it. */
    public final class Sent {
        public final int number = messages.size();
        private final Object sender;
        private final boolean keepsItsPlace;
        private final long began = ++clock;
        private final TreeMap<Integer, Delivery> deliveries = new TreeMap<>();
        private Effect effect = Effect.IN_DOUBT;
        private long confirmedAt = Long.MAX_VALUE;

        private Sent(Object sender, boolean keepsItsPlace) {
            this.sender = sender;
            this.keepsItsPlace = keepsItsPlace;
        }

        public void ended(boolean isDone) {
            effect = isDone ? Effect.DONE : Effect.NONE;
            if (isDone) confirmedAt = Math.min(confirmedAt, ++clock);
        }

        private @Nullable Interval firstDelivery() {
            Delivery first = deliveries.get(1);
            return first == null ? null : first.during;
        }
    }

    /** One lease that a call was given. */
    public static final class Delivery {
        private final Object call;
        private final Interval during;

        /** Its acknowledgement's. */
        public Effect effect = Effect.NONE;

        /** For a plain receive, whose acknowledgement is sure to be sent unless its program ends. */
        public @Nullable BooleanSupplier hasReceiverEnded;

        private Delivery(Object call, Interval during) {
            this.call = call;
            this.during = during;
        }
    }

    public MessageHistory(World world, String channel) {
        this.world = world;
        this.channel = channel;
    }

    public long now() {
        return ++clock;
    }

    public boolean isEmpty() {
        return messages.isEmpty();
    }

    /** @param keepsItsPlace false for a transaction's send, which its sender's later ones may pass before it commits */
    public Sent send(Object sender, boolean keepsItsPlace) {
        messages.add(new Sent(sender, keepsItsPlace));
        return messages.getLast();
    }

    public void foundNothing(long began) {
        empties.add(new Interval(began, ++clock));
    }

    /** A transaction's attempts are one call, and may be given the same lease again. */
    public Delivery delivered(int number, int attempt, Object call, long began) {
        Sent sent = messages.get(number);
        Delivery delivery =
                sent.deliveries.computeIfAbsent(attempt, _ -> new Delivery(call, new Interval(began, ++clock)));
        if (delivery.call != call) fail("two calls were given the same attempt at a message", sent);
        for (Delivery earlier : sent.deliveries.headMap(attempt).values()) {
            if (earlier.hasReceiverEnded != null && !earlier.hasReceiverEnded.getAsBoolean())
                fail("a message was repeated though its receiver lived", sent);
        }
        return delivery;
    }

    /** @param isDrained whether the channel has been found empty, with no lease left */
    public void check(boolean isDrained) {
        for (Sent sent : messages) {
            if (!sent.deliveries.isEmpty() && sent.effect == Effect.NONE) fail("a refused message arrived", sent);
            var last = sent.deliveries.lastEntry();
            if (last != null
                    && sent.deliveries.headMap(last.getKey()).values().stream()
                            .anyMatch(earlier -> earlier.effect == Effect.DONE))
                fail("a message came again though it was acknowledged", sent);
            boolean mustBeConsumed = isDrained && (sent.effect == Effect.DONE || last != null);
            if (mustBeConsumed && (last == null || last.getValue().effect == Effect.NONE))
                fail("a message was lost before it was acknowledged", sent);
            checkOrder(sent);
        }
    }

    /** A message that has had no lease before is the proof that it had been waiting ever since it was confirmed. */
    private void checkOrder(Sent sent) {
        Interval first = sent.firstDelivery();
        if (first == null) return;
        if (empties.stream().anyMatch(empty -> sent.confirmedAt < empty.began && empty.ended < first.began))
            fail("a receive found nothing while a message was waiting", sent);
        for (Sent later : messages.subList(sent.number + 1, messages.size())) {
            boolean mustFollow = sent.confirmedAt < later.began || (sent.keepsItsPlace && later.sender == sent.sender);
            Interval theirs = later.firstDelivery();
            if (mustFollow && theirs != null && theirs.ended < first.began) fail("a message was overtaken", sent);
        }
    }

    private void fail(String kind, Sent sent) {
        world.fail(kind, "message " + sent.number + " of " + channel + ", from " + sent.sender);
    }
}
