package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Footprint;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An exact test of strict serializability. Every write names the version that it replaced, so the serialization graph
 * is known (Adya's, as in Elle), and it must have no cycle when the order of real time is added.
 *
 * <p>An attempt whose outcome is unknown has committed if a committed one saw its version, or if its message arrived.
 * Otherwise nothing depends on it, and it is left out.
 */
final class LedgerCheck {
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<Long, Attempt> byVersion = new HashMap<>();
    private final List<Call> takes;
    private final List<Violation> violations = new ArrayList<>();

    private record Version(String object, long number) {}

    private static final class Attempt {
        final Call call;
        final Footprint footprint;
        final int index;
        final List<Attempt> before = new ArrayList<>();
        final List<Attempt> after = new ArrayList<>();
        boolean committed;
        /** If it committed, it had by this time. */
        long latest = Long.MAX_VALUE;

        int unplacedBefore;

        Attempt(Call call, int index) {
            this.call = call;
            this.footprint = Footprint.parse(call.key());
            this.index = index;
        }
    }

    private LedgerCheck(History history) {
        for (Call call : history.of(LoadNames.LEDGER)) {
            attempts.add(new Attempt(call, attempts.size()));
            if (call.op().equals("write")) byVersion.put(call.value(), attempts.getLast());
        }
        takes = history.of(LoadNames.RECEIPT);
    }

    /** At most one violation of each kind. */
    static List<Violation> check(History history) {
        LedgerCheck check = new LedgerCheck(history);
        check.sums().ifPresent(check.violations::add);
        check.resolve().or(check::link).or(check::order).ifPresent(check.violations::add);
        check.messages().ifPresent(check.violations::add);
        return check.violations;
    }

    private Optional<Violation> sums() {
        return attempts.stream()
                .map(attempt -> attempt.call)
                .filter(call -> call.isDone() && call.result() != call.expect())
                .findFirst()
                .flatMap(call -> violation("transfers did not keep their sum", call));
    }

    /** Finds what has committed, and by when. */
    private Optional<Violation> resolve() {
        Deque<Attempt> news = new ArrayDeque<>();
        for (Attempt attempt : attempts) if (attempt.call.isDone()) committedBy(attempt, attempt.call.end(), news);
        for (Call take : takes) {
            Attempt sender = byVersion.get(take.result());
            if (sender != null && sender.call.outcome().isOpen()) committedBy(sender, take.end(), news);
        }
        while (!news.isEmpty()) {
            Attempt reader = news.remove();
            for (Map.Entry<String, Long> read : reader.footprint.reads().entrySet()) {
                if (read.getValue() == 0) continue;
                Attempt writer = byVersion.get(read.getValue());
                if (writer == null || !writer.footprint.writes().contains(read.getKey()))
                    return violation("a version that nobody wrote was read", reader.call);
                if (writer.call.outcome() == CallOutcome.REFUSED)
                    return violation("a transaction that was refused had an effect", writer.call, reader.call);
                if (writer.call.outcome().isOpen()) committedBy(writer, reader.latest, news);
            }
        }
        return Optional.empty();
    }

    private static void committedBy(Attempt attempt, long latest, Deque<Attempt> news) {
        if (latest >= attempt.latest) return;
        attempt.committed = true;
        attempt.latest = latest;
        news.add(attempt);
    }

    /** A reader comes after the writer of the version that it saw, and before whoever replaced that. */
    private Optional<Violation> link() {
        attempts.removeIf(attempt -> !attempt.committed);
        Map<Version, Attempt> replacers = new HashMap<>();
        for (Attempt writer : attempts) {
            for (String object : writer.footprint.writes()) {
                long replaced = writer.footprint.reads().getOrDefault(object, 0L);
                Attempt other = replacers.put(new Version(object, replaced), writer);
                if (other != null)
                    return violation(
                            "an update was lost: two replaced one version of " + object, other.call, writer.call);
            }
        }
        for (Attempt reader : attempts) {
            reader.footprint.reads().forEach((object, version) -> {
                Attempt writer = byVersion.get(version);
                Attempt replacer = replacers.get(new Version(object, version));
                if (writer != null) precedes(writer, reader);
                if (replacer != null && replacer != reader) precedes(reader, replacer);
            });
        }
        return Optional.empty();
    }

    private static void precedes(Attempt first, Attempt second) {
        first.after.add(second);
        second.before.add(first);
        second.unplacedBefore++;
    }

    /** Kahn's topological sort. An attempt can be placed only if none that is left had ended before it began. */
    private Optional<Violation> order() {
        TreeSet<Attempt> left = new TreeSet<>(Comparator.<Attempt>comparingLong(attempt -> attempt.latest)
                .thenComparingInt(attempt -> attempt.index));
        PriorityQueue<Attempt> ready = new PriorityQueue<>(Comparator.comparingLong(attempt -> attempt.call.start()));
        left.addAll(attempts);
        attempts.stream().filter(attempt -> attempt.unplacedBefore == 0).forEach(ready::add);
        while (!left.isEmpty()) {
            Attempt next = ready.poll();
            if (next == null || next.call.start() > left.first().latest)
                return violation("the history is not strictly serializable", cycle(left, left.first()));
            left.remove(next);
            for (Attempt later : next.after) if (--later.unplacedBefore == 0) ready.add(later);
        }
        return Optional.empty();
    }

    /** Each of those that are left must come after another of them, so a walk backwards comes round. */
    private static Call[] cycle(Set<Attempt> left, Attempt earliest) {
        List<Attempt> walk = new ArrayList<>();
        Attempt at = earliest;
        while (!walk.contains(at)) {
            walk.add(at);
            at = at.call.start() > earliest.latest
                    ? earliest
                    : at.before.stream().filter(left::contains).findFirst().orElseThrow();
        }
        return walk.subList(walk.indexOf(at), walk.size()).stream()
                .map(attempt -> attempt.call)
                .toArray(Call[]::new);
    }

    /** Each attempt's message is a send with that attempt's outcome, and its channel is checked as any other is. */
    private Optional<Violation> messages() {
        Map<String, List<Call>> channels = new TreeMap<>();
        for (Call take : takes)
            channels.computeIfAbsent(take.key(), _ -> new ArrayList<>()).add(take);
        for (Attempt sender : byVersion.values()) {
            List<Call> calls = channels.get(sender.footprint.channel());
            if (calls != null) calls.add(asSend(sender));
        }
        return channels.values().stream()
                .flatMap(calls -> ChannelCheck.check(calls).stream())
                .findFirst()
                .map(found -> new Violation(
                        Promise.TRANSACTIONS, "of transactions' messages, " + found.what(), found.witnesses()));
    }

    private static Call asSend(Attempt sender) {
        Call call = sender.call;
        return new Call(
                call.who(),
                call.id(),
                call.load(),
                "send",
                call.key(),
                call.value(),
                0,
                0,
                sender.committed ? CallOutcome.DONE : call.outcome(),
                call.start(),
                sender.committed ? sender.latest : call.end(),
                call.waited(),
                0,
                call.note());
    }

    private static Optional<Violation> violation(String what, Call... witnesses) {
        return Optional.of(new Violation(Promise.TRANSACTIONS, what, witnesses));
    }
}
