package io.driftwood.shard.access;

import io.driftwood.gc.SatbBarrier;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus;
import io.driftwood.wire.RootsStatus.Change;
import io.driftwood.wire.RootsStatus.Kept;
import io.driftwood.wire.RootsStatus.Protection;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * P1: what a protected root loses stays in the heap for the stated time, unless it is put back or an operator discards it.
 *
 * <ol>
 *   <li>An operator <b>protects</b> a root, by a record in the log of the roots' shard.
 *   <li>A request that removes or replaces that root also <b>pins</b> its former target. If there is no room for one more such pin,
 *       the request is refused. To drop an older pin would let a program that is stuck in a loop push out the one that matters.
 *   <li>The pin <b>ends</b> with the first entry whose header shows a later time. That clock never gains, so no pin ends early.
 *   <li>To <b>put back</b>, the operator has a ticket issued for the target. A program redeems it, and sets the root as any program
 *       would, so locks, watches and open collections need no rule for this. What the root had meanwhile is kept in its turn.
 * </ol>
 */
public final class RootProtection {
    private static final int PINS_ENDED_PER_ENTRY = 256;
    private static final long TICKET_LIFE_MS = 30_000;

    public final RootHistory history = new RootHistory();

    private final TreeMap<String, Long> keepMsByName = new TreeMap<>();
    private final Pins pins;
    private final FormerTargets former;
    private final SatbBarrier barrier;

    /** That of the entry which is being applied. */
    private long clockMs;

    RootProtection(Pins pins, SatbBarrier barrier) {
        this.pins = pins;
        this.former = pins.former;
        this.barrier = barrier;
    }

    public void beginEntry(long entryClockMs) {
        clockMs = entryClockMs;
        history.trim();
        for (int i = 0; i < PINS_ENDED_PER_ENTRY && former.nextEndMs() < clockMs; i++) letGo(former.nextToEnd());
    }

    /** A ticket may have been issued for it behind the back of a mark, which then has only this pin to find it by. */
    private void letGo(Kept kept) {
        former.remove(kept);
        barrier.onUnpin(kept.change().former());
    }

    /** @param changes the new targets of roots that are to change together */
    public void checkRoomFor(Map<String, Long> changes) {
        int more = 0;
        for (Map.Entry<String, Long> change : changes.entrySet()) {
            String name = change.getKey();
            if (!keepMsByName.containsKey(name) || pins.root(name) == Refs.NULL) continue;
            // A target that is put back gives up its own place, so there is always room for that.
            if (former.find(name, change.getValue()) != null) continue;
            if (former.of(name).size() >= Limit.FORMER_TARGETS.max()) throw noRoom(name, Limit.FORMER_TARGETS);
            if (former.all().size() + ++more > Limit.FORMER_TARGETS_OF_ALL.max())
                throw noRoom(name, Limit.FORMER_TARGETS_OF_ALL);
        }
    }

    private static RequestFailure noRoom(String name, Limit limit) {
        return new RequestFailure("the root '" + name + "' is protected, and its target can't be kept: "
                + limit.reached() + ". Wait until one ends, or have an operator run `driftwood discard`");
    }

    /** A root is about to change. Returns what takes this back. */
    Runnable changing(String name, long old, long next, int program) {
        Kept putBack = former.find(name, next);
        if (putBack != null) letGo(putBack);
        var change = new Change(name, old, next, program, clockMs);
        Runnable forget = old == Refs.NULL ? () -> {} : history.add(change);
        Long keepMs = old == Refs.NULL ? null : keepMsByName.get(name);
        Kept kept = keepMs == null ? null : new Kept(change, clockMs + keepMs);
        if (kept != null) former.add(kept);
        return () -> {
            if (kept != null) former.remove(kept);
            forget.run();
            if (putBack != null) former.add(putBack);
        };
    }

    /** Takes an operator's record. One that is done already, or that can't be, changes nothing. */
    public void apply(RootCommand command) {
        if (isDone(command) || obstacleTo(command) != null) return;
        switch (command.kind()) {
            case LIST -> {}
            case PROTECT -> protect(command.name(), command.number());
            case ISSUE_TICKET ->
                pins.add(new Pins.Ticket(command.number(), command.target(), clockMs + TICKET_LIFE_MS, Pins.NO_TOKEN));
            case DISCARD, DISCARD_UNTIL -> toDiscard(command).forEach(this::letGo);
        }
    }

    /** A longer time holds for what is kept already too. A shorter one does not, since that was promised its own. */
    private void protect(String name, long keepMs) {
        if (keepMs == 0) keepMsByName.remove(name);
        else keepMsByName.put(name, keepMs);
        for (Kept kept : List.copyOf(former.of(name))) {
            former.remove(kept);
            former.add(
                    new Kept(kept.change(), Math.max(kept.endMs(), kept.change().atMs() + keepMs)));
        }
    }

    private List<Kept> toDiscard(RootCommand command) {
        return former.of(command.name()).stream()
                .filter(kept -> command.target() == Refs.NULL || kept.change().former() == command.target())
                .filter(kept -> command.kind() == RootCommand.Kind.DISCARD
                        || kept.change().atMs() <= command.number())
                .toList();
    }

    public boolean isDone(RootCommand command) {
        return switch (command.kind()) {
            case LIST -> true;
            case PROTECT -> keepMsByName.getOrDefault(command.name(), 0L) == command.number();
            case ISSUE_TICKET -> pins.ticket(command.number()) != null;
            case DISCARD, DISCARD_UNTIL -> toDiscard(command).isEmpty();
        };
    }

    /** Why a command that is not done can't be, in words for the operator. Or null. */
    public @Nullable String obstacleTo(RootCommand command) {
        String name = command.name();
        if (command.kind() == RootCommand.Kind.ISSUE_TICKET) {
            if (former.find(name, command.target()) == null) return "that object is no longer kept";
            Limit limit = pins.ticketLimitReachedBy(Pins.NO_TOKEN);
            return limit == null ? null : limit.reached();
        }
        if (command.kind() != RootCommand.Kind.PROTECT) return null;
        if (command.number() < 0) return "a time can't be negative";
        if (command.number() > Limit.KEEP_SECONDS.max() * 1000L)
            return Limit.KEEP_SECONDS.exceededBy(Math.ceilDiv(command.number(), 1000));
        if (keepMsByName.containsKey(name)) return null;
        // A name that was mistyped would protect nothing, and nobody would know until it was too late.
        if (pins.root(name) == Refs.NULL) return "there is no root named '" + name + "'";
        return keepMsByName.size() < Limit.PROTECTED_ROOTS.max() ? null : Limit.PROTECTED_ROOTS.reached();
    }

    public RootsStatus status(long nowMs) {
        List<Protection> protections = keepMsByName.entrySet().stream()
                .map(each -> new Protection(each.getKey(), each.getValue(), pins.root(each.getKey())))
                .toList();
        return new RootsStatus(nowMs, protections, List.copyOf(former.all()), history.latest());
    }

    /** The pins are written with the others. */
    public void write(Writer out) {
        out.list(keepMsByName.entrySet(), (each, to) -> to.string(each.getKey()).i64(each.getValue()));
        history.write(out);
    }

    public void read(Reader in) {
        for (int left = in.count(Long.BYTES); left > 0; left--) keepMsByName.put(in.string(), in.i64());
        history.read(in);
    }
}
