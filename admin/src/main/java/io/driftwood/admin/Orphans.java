package io.driftwood.admin;

import io.driftwood.client.typed.DeclaredNames;
import io.driftwood.wire.HeldPage;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Finds the held objects that no root leads to, in a copy of the heap's graph that takes 20 bytes for an object and 8 for a reference.
 * The copy is not of one instant. So a live object that is being moved about may be listed, but no orphan is missed, since no program
 * can reach one to change it.
 */
final class Orphans {
    private static final int NONE = -1;

    /**
     * An orphan that leads to others. To attach every top is to attach every orphan.
     *
     * @param type of the object, wherever it has moved to
     * @param objects how many it leads to, with itself, that no root leads to. Those that tops share count for only one
     */
    record Top(long ref, int type, long objects, long bytes) {}

    private final LongArrayList pins = new LongArrayList();
    private final LongArrayList refs = new LongArrayList();
    private final IntArrayList types = new IntArrayList();
    private final IntArrayList sizes = new IntArrayList();
    private final IntArrayList edgeEnds = new IntArrayList();
    private final LongArrayList edges = new LongArrayList();
    private final Long2LongHashMap origins = new Long2LongHashMap(Refs.NULL);

    /** The shards must come in order, and so must each one's pages. */
    void add(HeldPage page) {
        for (long pin : page.pins()) pins.addLong(pin);
        for (HeldPage.Item item : page.objects()) {
            refs.addLong(item.ref());
            types.addInt(item.type());
            sizes.addInt(item.bytes());
            for (long edge : item.edges()) edges.addLong(edge);
            edgeEnds.addInt(edges.size());
            if (item.origin() != Refs.NULL) origins.put(item.ref(), item.origin());
        }
    }

    /** The largest first. */
    List<Top> tops(LongPredicate isHeld) {
        BitSet rooted = new BitSet();
        pins.forEachOrderedLong(pin -> flood(indexOf(pin), rooted, _ -> {}));
        // No start leads to a later one. So in reverse, one that has yet to be reached is led to by nothing outside its
        // own cycle.
        IntArrayList starts = new IntArrayList();
        BitSet seen = (BitSet) rooted.clone();
        // A map and its index are a ring, which must be shown by the one of them that a program can open.
        for (boolean takesInnerParts : new boolean[] {false, true}) {
            for (int object = 0; object < refs.size(); object++) {
                if (seen.get(object) || !isHeld.test(refs.getLong(object)) || !isOwnId(object)) continue;
                if (!takesInnerParts && isInnerPart(object)) continue;
                starts.addInt(object);
                flood(object, seen, _ -> {});
            }
        }
        List<Top> tops = new ArrayList<>();
        for (int i = starts.size() - 1; i >= 0; i--) {
            Top top = claim(starts.getInt(i), rooted);
            if (top.objects() > 0) tops.add(top);
        }
        tops.sort(Comparator.comparingLong(Top::bytes).reversed().thenComparingLong(Top::ref));
        return tops;
    }

    private Top claim(int start, BitSet claimed) {
        long[] objectsAndBytes = new long[2];
        flood(start, claimed, object -> {
            if (isForwarder(object)) return;
            objectsAndBytes[0]++;
            objectsAndBytes[1] += sizes.getInt(object);
        });
        return new Top(refs.getLong(start), types.getInt(bodyOf(start)), objectsAndBytes[0], objectsAndBytes[1]);
    }

    /** False of a migrant's copy, and of the forwarder that a second move has left behind. Either would give it another id (T4). */
    private boolean isOwnId(int object) {
        long origin = origins.get(refs.getLong(bodyOf(object)));
        return origin == Refs.NULL || origin == refs.getLong(object);
    }

    /** Such a part's name is its collection's, and more. */
    private boolean isInnerPart(int object) {
        String name = DeclaredNames.partOfCollection(types.getInt(object));
        return name != null && name.contains(" ");
    }

    private int bodyOf(int object) {
        int next = isForwarder(object) ? indexOf(edges.getLong(firstEdge(object))) : NONE;
        return next == NONE ? object : bodyOf(next);
    }

    private boolean isForwarder(int object) {
        return types.getInt(object) == ObjectLayout.FORWARDER;
    }

    private int firstEdge(int object) {
        return object == 0 ? 0 : edgeEnds.getInt(object - 1);
    }

    private void flood(int start, BitSet seen, IntConsumer each) {
        if (start == NONE || seen.get(start)) return;
        IntArrayList stack = new IntArrayList();
        seen.set(start);
        stack.pushInt(start);
        while (!stack.isEmpty()) {
            int object = stack.popInt();
            each.accept(object);
            for (int edge = firstEdge(object); edge < edgeEnds.getInt(object); edge++) {
                int target = indexOf(edges.getLong(edge));
                if (target == NONE || seen.get(target)) continue;
                seen.set(target);
                stack.pushInt(target);
            }
        }
    }

    private int indexOf(long ref) {
        int low = 0;
        int high = refs.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = Long.compareUnsigned(refs.getLong(middle), ref);
            if (order == 0) return middle;
            if (order < 0) low = middle + 1;
            else high = middle;
        }
        return NONE;
    }
}
