package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.roots.RootSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * X17: a commit of one write that has left, and that the next in its loop's queue may follow without waiting for its outcome. The
 * follower reads what this one will have written, and its commit goes into the same log behind it. So one sync serves many turns.
 *
 * <p>A follower's guards are validated by value like any others, and so fail if this one has. Only the blanks need more care. They
 * must never stand for other objects than these, nor be used by anything that those guards do not protect.
 */
public final class SentCommit {
    public final Readings<?> readings;
    public final ChangeSet changes;

    /** By the names of its new objects. */
    public final long[] blanks;

    /** It holds all that the readings and the changes name. */
    final RootSet rootSet;

    private final Line line;
    private final AtomicBoolean hasCommitted = new AtomicBoolean();

    /** Whether a follower may have handles on its blanks. */
    boolean isFollowed;

    /** Commits that each follow the one before. */
    private static final class Line {
        boolean isBroken;
    }

    SentCommit(Readings<?> readings, ChangeSet changes, long[] blanks, RootSet rootSet, @Nullable SentCommit before) {
        this.readings = readings;
        this.changes = changes;
        this.blanks = blanks;
        this.rootSet = rootSet;
        line = before == null ? new Line() : before.line;
    }

    boolean hasCommitted() {
        return hasCommitted.get();
    }

    /** The same for any thread, and for a follower to keep. If each kept this whole, no attempt in a line would ever be garbage. */
    public BooleanSupplier success() {
        return hasCommitted::get;
    }

    void committed() {
        hasCommitted.set(true);
    }

    /** Or it may have. */
    void lost() {
        line.isBroken = true;
    }

    /** Whether it has lost, or as a rule will, behind one that has. */
    boolean isDoomed() {
        return line.isBroken && !hasCommitted();
    }

    boolean canBeFollowed() {
        return !line.isBroken && !rootSet.isReleased();
    }
}
