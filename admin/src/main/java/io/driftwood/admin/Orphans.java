package io.driftwood.admin;

import io.driftwood.client.typed.DeclaredNames;
import io.driftwood.wire.HeldPage;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Finds the held objects that no root leads to, in a copy of the heap's graph that takes 32 bytes for an object and 8 for a reference.
 * The copy is not of one instant. So a live object that is being moved about may be listed, but no orphan is missed, since no program
 * can reach one to change it.
 */
final class Orphans {
    private static final long NONE = -1;

    /** An object's facts are its size, in the low half, its type above that, and then these marks. */
    private static final long CLAIMED = 1L << 48;

    private static final long SEEN = 1L << 49;

    private static final Comparator<Top> LARGEST_FIRST =
            Comparator.comparingLong(Top::bytes).reversed().thenComparingLong(Top::ref);

    /**
     * An orphan that leads to others. To attach every top is to attach every orphan.
     *
     * @param type of the object, wherever it has moved to
     * @param objects how many it leads to, with itself, that no root leads to. Those that tops share count for only one
     */
    record Top(long ref, int type, long objects, long bytes) {}

    /** The largest tops, in order, and the sums over all of them. */
    record Found(List<Top> largest, long tops, long objects, long bytes) {}

    private final Scratch.Longs pins;
    private final Scratch.Longs refs;
    private final Scratch.Longs facts;
    private final Scratch.Longs origins;
    private final Scratch.Longs edgeEnds;
    private final Scratch.Longs edges;
    private final Scratch.Longs starts;
    private final Scratch.Longs stack;

    Orphans(Scratch scratch) {
        pins = scratch.newList();
        refs = scratch.newList();
        facts = scratch.newList();
        origins = scratch.newList();
        edgeEnds = scratch.newList();
        edges = scratch.newList();
        starts = scratch.newList();
        stack = scratch.newList();
    }

    /** The shards must come in order, and so must each one's pages. */
    void add(HeldPage page) {
        for (long pin : page.pins()) pins.add(pin);
        for (HeldPage.Item item : page.objects()) {
            refs.add(item.ref());
            facts.add(((long) item.type() << Integer.SIZE) | item.bytes());
            origins.add(item.origin());
            for (long edge : item.edges()) edges.add(edge);
            edgeEnds.add(edges.size());
        }
    }

    /** Call it once. */
    Found find(LongPredicate isHeld, int mostListed) {
        while (pins.size() > 0) flood(indexOf(pins.removeLast()), CLAIMED | SEEN, _ -> {});
        // No start leads to a later one. So in reverse, one that has yet to be reached is led to by nothing outside its
        // own cycle.
        // A map and its index are a ring, which must be shown by the one of them that a program can open.
        for (boolean takesInnerParts : new boolean[] {false, true}) {
            for (long object = 0; object < refs.size(); object++) {
                if (has(object, SEEN) || !isHeld.test(refs.get(object)) || !isOwnId(object)) continue;
                if (!takesInnerParts && isInnerPart(object)) continue;
                starts.add(object);
                flood(object, SEEN, _ -> {});
            }
        }
        var largest = new PriorityQueue<>(LARGEST_FIRST.reversed());
        long tops = 0;
        long objects = 0;
        long bytes = 0;
        while (starts.size() > 0) {
            Top top = claim(starts.removeLast());
            if (top.objects() == 0) continue;
            tops++;
            objects += top.objects();
            bytes += top.bytes();
            largest.add(top);
            if (largest.size() > mostListed) largest.remove();
        }
        return new Found(largest.stream().sorted(LARGEST_FIRST).toList(), tops, objects, bytes);
    }

    private Top claim(long start) {
        long[] objectsAndBytes = new long[2];
        flood(start, CLAIMED, object -> {
            if (isForwarder(object)) return;
            objectsAndBytes[0]++;
            objectsAndBytes[1] += (int) facts.get(object);
        });
        return new Top(refs.get(start), typeOf(bodyOf(start)), objectsAndBytes[0], objectsAndBytes[1]);
    }

    private int typeOf(long object) {
        return (char) (facts.get(object) >> Integer.SIZE);
    }

    private boolean has(long object, long marks) {
        return (facts.get(object) & marks) == marks;
    }

    /** False of a migrant's copy, and of the forwarder that a second move has left behind. Either would give it another id (T4). */
    private boolean isOwnId(long object) {
        long origin = origins.get(bodyOf(object));
        return origin == Refs.NULL || origin == refs.get(object);
    }

    /** Such a part's name is its collection's, and more. */
    private boolean isInnerPart(long object) {
        String name = DeclaredNames.partOfCollection(typeOf(object));
        return name != null && name.contains(" ");
    }

    private long bodyOf(long object) {
        long next = isForwarder(object) ? indexOf(edges.get(firstEdge(object))) : NONE;
        return next == NONE ? object : bodyOf(next);
    }

    private boolean isForwarder(long object) {
        return typeOf(object) == ObjectLayout.FORWARDER;
    }

    private long firstEdge(long object) {
        return object == 0 ? 0 : edgeEnds.get(object - 1);
    }

    private void flood(long start, long marks, LongConsumer each) {
        reach(start, marks);
        while (stack.size() > 0) {
            long object = stack.removeLast();
            each.accept(object);
            for (long edge = firstEdge(object); edge < edgeEnds.get(object); edge++)
                reach(indexOf(edges.get(edge)), marks);
        }
    }

    private void reach(long object, long marks) {
        if (object == NONE || has(object, marks)) return;
        facts.set(object, facts.get(object) | marks);
        stack.add(object);
    }

    private long indexOf(long ref) {
        long low = 0;
        long high = refs.size();
        while (low < high) {
            long middle = (low + high) >>> 1;
            int order = Long.compareUnsigned(refs.get(middle), ref);
            if (order == 0) return middle;
            if (order < 0) low = middle + 1;
            else high = middle;
        }
        return NONE;
    }
}
