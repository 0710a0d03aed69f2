package io.driftwood.client.collections;

import io.driftwood.client.ClosedException;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.TypedScope;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The branches of one tree that this program has read lately. What it says is only a guess, which fences check (B1). */
final class BranchCache implements AutoCloseable {
    /** Each holds about 45 handles, which are reported in every cycle. So many lead to three million keys. */
    private static final int MAX_BRANCHES = 1500;

    /** By their low fences, and so by level first. */
    private final ConcurrentSkipListMap<byte[], Branch> branches = new ConcurrentSkipListMap<>(Keys.ORDER);

    private int count;
    private boolean isClosed;

    /** A node, and what it is thought to cover, as keys of the level above. */
    record Route(Ref node, byte[] low, byte[] high) {}

    /** @param scope holds its children */
    private record Branch(TypedScope scope, byte[][] keys, Ref[] children, byte[] high) {
        int childFor(byte[] key) {
            int found = Arrays.binarySearch(keys, key, Keys.ORDER);
            return found >= 0 ? found : ~found - 1;
        }
    }

    /** The child for a key of its parent's level, as a handle of the source's. Null if the parent is not known. */
    @Nullable
    Route route(Source source, byte[] key) {
        Branch branch = covering(key);
        if (branch == null) return null;
        int at = branch.childFor(key);
        byte[] high = at + 1 < branch.keys.length ? branch.keys[at + 1] : branch.high;
        try {
            return new Route(source.keep(branch.children[at]), branch.keys[at], high);
        } catch (ClosedException e) {
            // Another thread has just dropped the branch, unless it is the caller's own scope that is closed.
            if (branch.scope.raw().isOpen()) throw e;
            return null;
        }
    }

    boolean leadsTo(byte[] key, Ref child) {
        Branch branch = covering(key);
        return branch != null && branch.children[branch.childFor(key)].equals(child);
    }

    private @Nullable Branch covering(byte[] key) {
        Map.Entry<byte[], Branch> floor = branches.floorEntry(key);
        return floor != null && Keys.isBelow(key, floor.getValue().high) ? floor.getValue() : null;
    }

    /** It takes over the scope that read the node. */
    synchronized void add(TypedScope scope, TreeNode node) {
        if (isClosed) {
            scope.close();
            return;
        }
        for (byte[] low : List.copyOf(branches.subMap(node.low(), node.high()).keySet())) drop(low);
        if (count == MAX_BRANCHES) {
            // Its neighbour is as good as one chosen by lot, and the upper levels are seldom anybody's neighbours.
            byte[] next = branches.higherKey(node.low());
            drop(next != null && next[0] == 1 ? next : branches.firstKey());
        }
        byte[][] keys = new byte[node.size()][];
        Ref[] children = new Ref[node.size()];
        Arrays.setAll(keys, node::key);
        Arrays.setAll(children, node::value);
        branches.put(node.low(), new Branch(scope, keys, children, node.high()));
        count++;
    }

    /** Forgets the branch that sent a key to the wrong child, unless it has been read again since. */
    synchronized void forget(byte[] key, Ref child) {
        Branch branch = covering(key);
        if (branch != null && branch.children[branch.childFor(key)].equals(child)) drop(branch.keys[0]);
    }

    private void drop(byte[] low) {
        Objects.requireNonNull(branches.remove(low)).scope.close();
        count--;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        while (!branches.isEmpty()) drop(branches.firstKey());
    }
}
