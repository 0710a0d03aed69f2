package io.driftwood.client.internal.threads;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A program's loops, of which the first few take new scopes in turn. One thread at a time changes it, and any may ask. */
public final class Rota<T> {
    /** It divides evenly among up to six. */
    private static final int SHIFTS = 60;

    private volatile List<T> members;
    private volatile List<T> shifts;
    private volatile int onDuty = 1;
    private int lastMoved;
    /** In the middle of a cache line of its own, since every thread writes it. If they race, a loop merely gets two scopes in a row. */
    private final int[] turn = new int[32];

    public Rota(T first) {
        members = List.of(first);
        shifts = members;
    }

    public List<T> members() {
        return members;
    }

    /** Puts them all on duty, the new one too. */
    public void add(T member) {
        List<T> more = new ArrayList<>(members);
        more.add(member);
        members = List.copyOf(more);
        putOnDuty(more.size());
    }

    public int onDuty() {
        return onDuty;
    }

    /** If that is a change, they get equal shares. */
    public void putOnDuty(int wanted) {
        int count = Math.min(wanted, members.size());
        if (count == onDuty) return;
        onDuty = count;
        shifts = IntStream.range(0, count == 1 ? 1 : SHIFTS)
                .mapToObj(shift -> members.get(shift % count))
                .toList();
    }

    /** Gives a sixtieth of all new scopes to another member, if the one has any left. */
    public void moveShift(int from, int to) {
        List<T> changed = new ArrayList<>(shifts);
        for (int left = changed.size(); left > 0; left--) {
            // By a stride, so that the shifts which it keeps stay spread out.
            lastMoved = (lastMoved + 23) % changed.size();
            if (changed.get(lastMoved) != members.get(from)) continue;
            changed.set(lastMoved, members.get(to));
            shifts = List.copyOf(changed);
            return;
        }
    }

    public T next() {
        List<T> now = shifts;
        return now.get(now.size() == 1 ? 0 : Math.floorMod(turn[turn.length / 2]++, SHIFTS));
    }
}
