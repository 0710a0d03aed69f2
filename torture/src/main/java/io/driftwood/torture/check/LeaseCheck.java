package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * An expiry needs two independent excuses. Faults must have lasted nearly a lease, which only whoever made them can
 * say. And they must have struck this program: its own process must have been out of touch with the coordinator.
 * Only a program that torture itself has evicted  needs neither.
 */
public final class LeaseCheck {
    /** What torture's programs ask for: longer than a 10 s pause, and short enough for some of them to expire. */
    public static final long LEASE_MS = 14_000;

    private static final long LEASE_US = LEASE_MS * 1000;
    private static final long LOOK_BACK_US = 2 * LEASE_US;

    /** A coordinator that has been deposed may still answer, but not for this long. */
    private static final long TENURE_US = 2 * Clock.SECOND_US;

    /** Twice the time between renewals. */
    private static final long LAPSE_US = Clock.SECOND_US;

    private LeaseCheck() {}

    public static List<Violation> check(History history) {
        List<Violation> violations = new ArrayList<>();
        List<Call> faults = history.of(LoadNames.FAULT);
        List<Call> expiries = history.of(LoadNames.LEASE, "life").stream()
                .filter(life -> life.outcome() == CallOutcome.EXPIRED)
                .toList();
        List<Call> evictions = history.of(LoadNames.WATCH, "evict");
        List<Call> evicted = expiries.stream()
                .filter(life -> evictions.stream()
                        .anyMatch(evict -> evict.key().equals(life.key()) && evict.start() < life.end()))
                .toList();
        HostStalls stalls = new HostStalls(history);
        for (Call call : history.calls()) {
            if (call.outcome() != CallOutcome.EXPIRED) continue;
            Optional<Call> ending =
                    expiries.stream().filter(life -> endedIn(call, life)).max(Comparator.comparingLong(Call::end));
            if (ending.filter(evicted::contains).isPresent()) continue;
            if (disturbedUs(faults, stalls, call.end()) < LEASE_US - TENURE_US - LAPSE_US)
                violations.add(new Violation(
                        Promise.LEASES, "a program expired though no known fault had lasted for its lease", call));
            else if (ending.isEmpty())
                violations.add(new Violation(
                        Promise.LEASES, "a program expired, and its record does not show a silence", call));
        }
        for (List<Call> lines : history.byKey(LoadNames.LEASE)) {
            for (Call life : lines) {
                if (life.outcome() != CallOutcome.EXPIRED || evicted.contains(life)) continue;
                long silenceUs = longestSilenceUs(life, lines);
                if (silenceUs >= LEASE_US - LAPSE_US) continue;
                String what = "a program expired though it was never out of the coordinator's reach for over "
                        + silenceUs / 1000 + " ms";
                violations.add(new Violation(Promise.LEASES, what, life));
            }
        }
        return violations;
    }

    /** A program writes down its expiry before any call that was told of it. */
    private static boolean endedIn(Call call, Call life) {
        long afterUs = call.end() - life.end();
        return call.who().equals(life.who()) && afterUs >= 0 && afterUs < LOOK_BACK_US;
    }

    /** For how long some fault was in force, lately. */
    private static long disturbedUs(List<Call> faults, HostStalls stalls, long instant) {
        long covered = instant - LOOK_BACK_US;
        long total = stalls.cpuUs(covered, instant);
        for (Call fault : faults) {
            long end = Math.min(fault.latest(), instant);
            total += Math.max(0, end - Math.max(covered, fault.start()));
            covered = Math.max(covered, end);
        }
        return total;
    }

    /** The longest time, lately, in which nothing proves that the true coordinator could hear the program. */
    private static long longestSilenceUs(Call life, List<Call> lines) {
        List<Call> contacts =
                lines.stream().filter(line -> line.op().equals("contact")).toList();
        long end = expiredBy(life, lines, contacts);
        long heard = Math.max(life.start(), end - LOOK_BACK_US);
        long longest = 0;
        for (int i = 0; i < contacts.size(); i++) {
            long instant = contacts.get(i).start();
            if (instant < heard || !staysInTouch(contacts, i)) continue;
            longest = Math.max(longest, instant - heard);
            heard = instant;
        }
        return Math.max(longest, end - heard);
    }

    /** It may be told long after a coordinator has stopped listing it, and that wait is no silence of its own. */
    private static long expiredBy(Call life, List<Call> lines, List<Call> contacts) {
        Call listed = contacts.isEmpty() ? life : contacts.getLast();
        return lines.stream()
                .filter(line -> line.op().equals("unlisted"))
                .filter(line -> line.start() >= listed.start() && line.result() >= listed.result())
                .mapToLong(Call::end)
                .reduce(life.end(), Math::min);
    }

    /** Whether the coordinator of one term went on answering for so long that it can't have been deposed at first. */
    private static boolean staysInTouch(List<Call> contacts, int first) {
        for (int i = first + 1; i < contacts.size(); i++) {
            Call earlier = contacts.get(i - 1);
            Call later = contacts.get(i);
            if (later.result() != earlier.result() || later.end() - earlier.start() > LAPSE_US) return false;
            if (later.start() - contacts.get(first).start() >= TENURE_US) return true;
        }
        return false;
    }
}
