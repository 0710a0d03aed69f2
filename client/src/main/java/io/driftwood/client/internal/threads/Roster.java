package io.driftwood.client.internal.threads;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Work that is under way, for the rare occasion when all of it must be found. One thread at a time adds to it. Each member remembers its
 * page and its line, and any thread strikes it off by writing null there. That needs no lock, since no line is used twice, and it touches
 * no other member, as a linked list would (journal/one-attempt.md).
 */
public final class Roster<T> {
    private static final int LINES = 32;

    private final Predicate<T> hasEnded;
    private final List<@Nullable Object[]> earlier = new ArrayList<>();
    private @Nullable Object[] page = new Object[LINES];
    private int line;

    /** The earlier page that is next to be looked at. */
    private int cursor;

    /** @param hasEnded finds a member that ended just as it was being added, and so could not strike itself off */
    public Roster(Predicate<T> hasEnded) {
        this.hasEnded = hasEnded;
    }

    /** Where the next member will be. */
    public @Nullable Object[] page() {
        return page;
    }

    public int line() {
        return line;
    }

    /** If this runs out of memory, the member is listed all the same, and the next must wait for {@link #makeRoom}. */
    public void add(T member) {
        page[line++] = member;
        makeRoom();
    }

    /** Two old pages are looked at for each new one, so those of members that last do not keep the others from being dropped. */
    public void makeRoom() {
        if (line < LINES) return;
        @Nullable Object[] next = new Object[LINES];
        for (int left = Math.min(2, earlier.size()); left > 0; left--) {
            if (cursor >= earlier.size()) cursor = 0;
            if (isSpent(earlier.get(cursor))) {
                earlier.set(cursor, earlier.get(earlier.size() - 1));
                earlier.remove(earlier.size() - 1);
            }
            cursor++;
        }
        earlier.add(page);
        page = next;
        line = 0;
    }

    private boolean isSpent(@Nullable Object[] old) {
        for (Object member : old) if (isOpen(member)) return false;
        return true;
    }

    private boolean isOpen(@Nullable Object member) {
        return member != null && !hasEnded.test((T) member);
    }

    /** Those that have not ended. */
    public List<T> members() {
        earlier.removeIf(this::isSpent);
        List<T> open = new ArrayList<>();
        for (@Nullable Object[] old : earlier) addMembers(old, open);
        addMembers(page, open);
        return open;
    }

    private void addMembers(@Nullable Object[] from, List<T> to) {
        for (Object member : from) if (isOpen(member)) to.add((T) member);
    }
}
