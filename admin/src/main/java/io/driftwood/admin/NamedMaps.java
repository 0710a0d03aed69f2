package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.StoredKeys;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.MalformedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds which map or index a node belongs to, among the maps that have a named root. A node does not say, so it looks down from each. */
final class NamedMaps {
    private static final int MAX_ROOTS = 200;

    /** A report is of use without these names. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Operator operator;
    private final ClusterStatus status;
    private final ClusterOptions cluster;
    private final Map<Long, Tree> found = new HashMap<>();
    private final Map<Long, byte[]> images = new HashMap<>();
    private @Nullable List<Tree> trees;
    private long giveUpNs;

    /** @param keys null for an index */
    record Tree(
            String map, String index, long root, @Nullable StoredKeys keys) {
        static final Tree UNKNOWN = new Tree("", "", 0, null);

        /** Null unless that is the whole of one of a map's own keys. */
        @Nullable
        String textOf(byte[] key) {
            try {
                return keys == null || key.length == 0 || key[0] != 0 ? null : keys.text(key);
            } catch (MalformedException cutShort) {
                return null;
            }
        }
    }

    NamedMaps(Operator operator, ClusterStatus status, ClusterOptions cluster) {
        this.operator = operator;
        this.status = status;
        this.cluster = cluster;
    }

    Tree treeOf(long object, int type) {
        if (type != StoredKeys.MAP_NODE_TYPE && type != StoredKeys.INDEX_NODE_TYPE) return Tree.UNKNOWN;
        return found.computeIfAbsent(object, node -> search(node, type == StoredKeys.MAP_NODE_TYPE));
    }

    private Tree search(long node, boolean isOfMap) {
        if (trees == null) {
            trees = list();
            giveUpNs = System.nanoTime() + PATIENCE.toNanos();
        }
        for (Tree tree : trees) {
            if ((tree.keys != null) != isOfMap || System.nanoTime() - giveUpNs > 0) continue;
            try {
                if (StoredMap.hasNode(tree.root, node, this::image)) return tree;
            } catch (DriftwoodException | CommandException outOfReach) {
                // The way down another tree may be clear.
            }
        }
        return Tree.UNKNOWN;
    }

    private byte[] image(long ref) {
        return images.computeIfAbsent(ref, _ -> ObjectText.image(operator, status, ref));
    }

    private List<Tree> list() {
        List<Tree> all = new ArrayList<>();
        try (Driftwood heap = cluster.visit(PATIENCE);
                Scope scope = heap.scope()) {
            for (String name : scope.listRoots("", MAX_ROOTS)) {
                Ref target = scope.getRoot(name);
                View header = target == null ? null : scope.read(target);
                if (header == null || header.type() != StoredKeys.MAP_TYPE) continue;
                all.add(new Tree(name, "", header.getId(0), new StoredKeys(header.getString(0))));
                for (int field = 1; field < Math.min(header.refCount(), header.bytesCount()); field++) {
                    if (header.getRef(field) == null) continue;
                    String index = header.getString(field).split(" ", 2)[0];
                    all.add(new Tree(name, index, header.getId(field), null));
                }
            }
        } catch (DriftwoodException | IllegalArgumentException cannotLook) {
            // Those that it has found still hold.
        }
        return all;
    }
}
