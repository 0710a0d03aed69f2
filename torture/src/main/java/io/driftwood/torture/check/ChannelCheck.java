package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks one channel as a linearizable queue, which is more than "in order for each sender". A message that is marked as a
 * repeat was leased by some earlier call, so it has no place in that order. A {@code take} that finds it empty has the result 0.
 */
public final class ChannelCheck {
    private final Map<Long, Call> sends = new HashMap<>();
    private final Map<Long, Call> takes = new HashMap<>();
    private final Set<Long> repeated = new HashSet<>();
    private final List<Call> calls;

    private ChannelCheck(List<Call> calls) {
        this.calls = calls;
    }

    public static Optional<Violation> check(List<Call> calls) {
        ChannelCheck check = new ChannelCheck(calls);
        return check.match().or(check::order).or(check::sendersOrder);
    }

    /** Only that each message which arrived was sent, and arrived once unless it was marked as a repeat. */
    static Optional<Violation> checkArrivals(List<Call> calls) {
        return new ChannelCheck(calls).match();
    }

    static boolean isRepeat(Call take) {
        return take.expect() == 1;
    }

    private Optional<Violation> match() {
        for (Call call : calls) {
            if (call.op().equals("send")) sends.put(call.value(), call);
        }
        for (Call take : calls) {
            if (!take.op().equals("take") || !take.isDone() || take.result() == 0) continue;
            Call send = sends.get(take.result());
            if (send == null) return violation(Promise.CHANNELS, "a message that nobody sent arrived", take);
            if (take.end() < send.start())
                return violation(Promise.CHANNELS, "a message arrived before it was sent", take, send);
            if (send.outcome() == CallOutcome.REFUSED)
                return violation(Promise.OUTCOMES, "a message that was refused arrived", send, take);
            if (isRepeat(take)) {
                repeated.add(take.result());
                continue;
            }
            Call other = takes.put(take.result(), take);
            if (other != null) return violation(Promise.CHANNELS, "a message arrived twice", send, other, take);
        }
        return Optional.empty();
    }

    /**
     * Once a take has found a message, or found none, whatever was confirmed before that message was sent, or before
     * that take began, must have left the channel already.
     */
    private Optional<Violation> order() {
        record Horizon(long sentBefore, Call take) {}
        List<Horizon> horizons = new ArrayList<>();
        List<Call> openTakes = new ArrayList<>();
        for (Call take : calls) {
            if (!take.op().equals("take") || isRepeat(take)) continue;
            Call send = sends.get(take.result());
            if (take.isDone()) horizons.add(new Horizon(send == null ? take.start() : send.start(), take));
            else if (take.outcome().isOpen()) openTakes.add(take);
        }
        horizons.sort(Comparator.comparingLong(Horizon::sentBefore));
        openTakes.sort(Comparator.comparingLong(Call::start));
        List<Call> confirmed = sends.values().stream()
                .filter(Call::isDone)
                .sorted(Comparator.comparingLong(Call::end))
                .toList();
        int next = 0;
        int missing = 0;
        Call lastMissing = null;
        Call lastTake = null;
        for (Horizon horizon : horizons) {
            for (; next < confirmed.size() && confirmed.get(next).end() < horizon.sentBefore(); next++) {
                Call take = takes.get(confirmed.get(next).value());
                if (take == null) {
                    if (repeated.contains(confirmed.get(next).value())) continue;
                    missing++;
                    lastMissing = confirmed.get(next);
                } else if (lastTake == null || take.start() > lastTake.start()) {
                    lastTake = take;
                }
            }
            Call take = horizon.take();
            if (lastTake != null && lastTake.start() > take.end())
                return violation(
                        Promise.CHANNELS,
                        "a take passed over an earlier message",
                        sends.getOrDefault(lastTake.result(), lastTake),
                        sends.getOrDefault(take.result(), take),
                        take,
                        lastTake);
            // Each message that nobody is known to have got needs a take of unknown outcome that had begun by then.
            if (lastMissing != null
                    && (missing > openTakes.size() || openTakes.get(missing - 1).start() > take.end()))
                return violation(Promise.DURABLE, "a confirmed message never arrived", lastMissing, take);
        }
        return Optional.empty();
    }

    /** A send's {@code expect} is the message that its thread had sent just before, without waiting for it. */
    private Optional<Violation> sendersOrder() {
        for (Call later : sends.values()) {
            Call earlier = sends.get(later.expect());
            Call first = takes.get(later.expect());
            Call second = takes.get(later.value());
            if (earlier != null && first != null && second != null && second.end() < first.start())
                return violation(
                        Promise.CHANNELS, "a message overtook its sender's last", earlier, later, second, first);
        }
        return Optional.empty();
    }

    private static Optional<Violation> violation(Promise promise, String what, Call... witnesses) {
        return Optional.of(new Violation(promise, what, witnesses));
    }
}
