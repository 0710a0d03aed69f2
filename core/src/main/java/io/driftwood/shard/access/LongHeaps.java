package io.driftwood.shard.access;

import java.util.Arrays;

/**
 * Many multisets of numbers whose greatest is at hand, in one pool: pairing heaps (Fredman, Sedgewick, Sleator and Tarjan). A heap is
 * known by its top node, and its owner keeps that. Whoever adds a number keeps its node, and so removes it with no search.
 *
 * <p>M4: one frame can add and remove thousands, among thousands, and a program chooses where they sort. To add takes constant time,
 * and to remove takes logarithmic time, amortized.
 */
final class LongHeaps {
    static final int EMPTY = 0;

    /** Nodes are taken so many at a time, which is the most heaps that one lock is in. */
    private static final int BLOCK = 4;

    private static final int FIRST_NODES = 8 * BLOCK;

    // A node's links. That of a first child to the one before it leads to its parent. A top node has only a child.
    private static final int CHILD = 0;
    private static final int NEXT = 1;
    private static final int BEFORE = 2;
    private static final int LINKS = 3;

    private long[] values = new long[FIRST_NODES];
    private int[] links = new int[LINKS * FIRST_NODES];

    /** The first block is nobody's, so that a link of {@link #EMPTY} can be written to. */
    private int end = BLOCK;

    private int firstFree = EMPTY;

    /** Returns the first of four nodes in a row. */
    int takeNodes() {
        int block = firstFree;
        if (block != EMPTY) {
            firstFree = links[LINKS * block + NEXT];
            return block;
        }
        if (end == values.length) {
            values = Arrays.copyOf(values, 2 * end);
            links = Arrays.copyOf(links, LINKS * 2 * end);
        }
        end += BLOCK;
        return end - BLOCK;
    }

    /** None of them may be in a heap. */
    void giveBack(int nodes) {
        links[LINKS * nodes + NEXT] = firstFree;
        firstFree = nodes;
    }

    /** Forgets every heap, and gives the memory back. */
    void clear() {
        values = new long[FIRST_NODES];
        links = new int[LINKS * FIRST_NODES];
        end = BLOCK;
        firstFree = EMPTY;
    }

    int fetch(int node) {
        return links[LINKS * node + CHILD];
    }

    long greatest(int heap) {
        return values[heap];
    }

    /** Returns what the heap is known by afterwards, as {@link #remove} does. */
    int add(int heap, int node, long value) {
        values[node] = value;
        links[LINKS * node + CHILD] = EMPTY;
        return heap == EMPTY ? node : meld(node, heap);
    }

    int remove(int heap, int node) {
        int child = links[LINKS * node + CHILD];
        int below = child == EMPTY ? EMPTY : meldSiblings(child);
        return node == heap ? below : cut(heap, node, below);
    }

    private int cut(int heap, int node, int below) {
        int before = links[LINKS * node + BEFORE];
        int next = links[LINKS * node + NEXT];
        links[LINKS * before + (links[LINKS * before + CHILD] == node ? CHILD : NEXT)] = next;
        links[LINKS * next + BEFORE] = before;
        return below == EMPTY ? heap : meld(heap, below);
    }

    /** The first wins a tie. So equal numbers form a chain, and the oldest, which as a rule goes first, is at its end. */
    private int meld(int one, int other) {
        int top = values[one] >= values[other] ? one : other;
        int under = one ^ other ^ top;
        int next = links[LINKS * top + CHILD];
        links[LINKS * under + NEXT] = next;
        links[LINKS * next + BEFORE] = under;
        links[LINKS * under + BEFORE] = top;
        links[LINKS * top + CHILD] = under;
        return top;
    }

    /** In pairs from the first, and then the pairs from the last. */
    private int meldSiblings(int first) {
        int pairs = EMPTY;
        for (int one = first, rest; one != EMPTY; one = rest) {
            int other = links[LINKS * one + NEXT];
            rest = other == EMPTY ? EMPTY : links[LINKS * other + NEXT];
            int pair = other == EMPTY ? one : meld(one, other);
            links[LINKS * pair + NEXT] = pairs;
            pairs = pair;
        }
        int top = pairs;
        for (int pair = links[LINKS * top + NEXT], rest; pair != EMPTY; pair = rest) {
            rest = links[LINKS * pair + NEXT];
            top = meld(top, pair);
        }
        return top;
    }
}
