package io.driftwood.client.internal.common;

import io.driftwood.wire.Milestone;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * F7: how far the program has seen each group commit. Its loops share one, since what one has read, another may act on. Every frame
 * looks here, so it is a table of pages by the group's number, and not a map.
 */
public final class Milestones {
    /** A group's number has 16 bits. */
    private static final int PAGE = 256;

    private final AtomicReferenceArray<@Nullable AtomicReferenceArray<@Nullable Milestone>> pages =
            new AtomicReferenceArray<>(PAGE);

    public void saw(int group, Milestone next) {
        if (!next.isAfter(of(group))) return;
        if (pages.get(group / PAGE) == null) pages.compareAndSet(group / PAGE, null, new AtomicReferenceArray<>(PAGE));
        Objects.requireNonNull(pages.get(group / PAGE)).accumulateAndGet(group % PAGE, next, Milestones::later);
    }

    private static @Nullable Milestone later(@Nullable Milestone known, @Nullable Milestone news) {
        return known == null || (news != null && news.isAfter(known)) ? news : known;
    }

    public Milestone of(int group) {
        var page = pages.get(group / PAGE);
        return page == null ? Milestone.NONE : Objects.requireNonNullElse(page.get(group % PAGE), Milestone.NONE);
    }

    public boolean hasSeen(int group) {
        return of(group).isAfter(Milestone.NONE);
    }

    /** Those that it has seen anything of. */
    public BitSet groups() {
        BitSet groups = new BitSet();
        IntStream.range(0, PAGE * PAGE).filter(this::hasSeen).forEach(groups::set);
        return groups;
    }
}
