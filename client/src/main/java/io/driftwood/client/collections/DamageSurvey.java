package io.driftwood.client.collections;

import io.driftwood.client.Driftwood;
import io.driftwood.client.LostException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a loss has done to maps and lists, for tools that have none of a program's classes. It reads every part of each
 * collection and changes nothing. Programs may be using them meanwhile.
 */
public final class DamageSurvey {
    private static final int ROOTS_AT_ONCE = 1000;

    private final Driftwood heap;
    private final IntPredicate mayHaveLostWrites;
    private long lostParts;
    private long brokenParts;
    private long lostValues;

    /** Whether any part that has been met is on a shard that may have lost writes. */
    private boolean isExposed;

    /**
     * What is wrong with one collection.
     *
     * @param root its name
     * @param lostParts its nodes or pages that are lost, each with all that it held
     * @param brokenParts its nodes whose keys are not those that their parents give them, since a split or a merge is half done
     * @param lostValues its entries or elements whose objects are lost
     * @param doubtfulIndexes those that are damaged, or may be out of step with the map
     */
    public record Damaged(
            String root, long lostParts, long brokenParts, long lostValues, List<String> doubtfulIndexes) {}

    private DamageSurvey(Driftwood heap, IntPredicate mayHaveLostWrites) {
        this.heap = heap;
        this.mayHaveLostWrites = mayHaveLostWrites;
    }

    /**
     * Gives each damaged collection that is under a named root, in the order of their names.
     *
     * @param mayHaveLostWrites is asked of shards
     */
    public static void ofNamedCollections(Driftwood heap, IntPredicate mayHaveLostWrites, Consumer<Damaged> found) {
        for (String after = ""; ; ) {
            List<String> names;
            try (Scope scope = heap.scope()) {
                names = scope.listRoots(after, ROOTS_AT_ONCE);
            }
            if (names.isEmpty()) return;
            for (String name : names) {
                Damaged damaged = new DamageSurvey(heap, mayHaveLostWrites).ofRoot(name);
                if (damaged != null) found.accept(damaged);
            }
            after = names.get(names.size() - 1);
        }
    }

    private @Nullable Damaged ofRoot(String name) {
        try (Scope scope = heap.scope()) {
            Ref root = scope.getRoot(name);
            // A root that is itself lost is among the founding's own findings, and nothing shows what it was.
            View header = root == null ? null : readPart(scope, root);
            if (header == null) return null;
            List<String> indexes = List.of();
            if (header.type() == Parts.LIST) belowInList(header);
            else if (Format2.isMap(header)) ofMapOfFormat2(header);
            else if (header.type() == Parts.MAP) indexes = ofMap(header);
            boolean isSound = lostParts + brokenParts + lostValues == 0 && indexes.isEmpty();
            return isSound ? null : new Damaged(name, lostParts, brokenParts, lostValues, indexes);
        }
    }

    private @Nullable View readPart(Scope scope, Ref part) {
        try {
            View view = scope.read(part);
            isExposed |= mayHaveLostWrites.test(view.shard());
            return view;
        } catch (LostException e) {
            lostParts++;
            return null;
        }
    }

    private void belowInList(View part) {
        if (part.type() == Parts.LIST_PAGE) {
            countLostValues(part);
            return;
        }
        for (int field = 0; field < part.refCount(); field++) visit(part, field, this::belowInList);
    }

    private void visit(View parent, int field, Consumer<View> visitor) {
        try (Scope scope = heap.scope()) {
            Ref link = parent.getRef(field);
            View child = link == null ? null : readPart(scope, link);
            if (child != null) visitor.accept(child);
        }
    }

    /** No program has opened it since its conversion, or one is moving its entries to a successor. */
    private void ofMapOfFormat2(View header) {
        visit(header, Format2.TOP_BUCKET, this::belowInTrie);
        if (header.refCount() > Format2.SUCCESSOR) visit(header, Format2.SUCCESSOR, map -> belowInTree(map, 0));
    }

    private void belowInTrie(View bucket) {
        if (bucket.isNull(Format2.BRANCH)) countLostValues(bucket);
        visit(bucket, Format2.BRANCH, branch -> {
            for (int digit = 0; digit < branch.refCount(); digit++) visit(branch, digit, this::belowInTrie);
        });
    }

    private void countLostValues(View holder) {
        try (Scope scope = heap.scope()) {
            List<CompletableFuture<Boolean>> answers = new ArrayList<>();
            for (int field = 0; field < holder.refCount(); field++)
                if (!holder.isNull(field)) answers.add(scope.async().exists(heap.objectId(holder.getId(field))));
            for (CompletableFuture<Boolean> exists : answers) if (!heap.await(exists)) lostValues++;
        }
    }

    /**
     * Only a program's function can say which keys an index should have. But each write went to the map and to the index in one
     * transaction, so the two can differ only if a part of either may have gone back.
     */
    private List<String> ofMap(View header) {
        belowInTree(header, 0);
        TreeSet<String> doubtful = new TreeSet<>();
        for (int field = 1; field < header.refCount(); field++) {
            if (header.isNull(field)) continue;
            DamageSurvey index = new DamageSurvey(heap, mayHaveLostWrites);
            index.belowInTree(header, field);
            String declaration = header.getString(field);
            if (isExposed || index.isExposed || lostParts + index.lostParts + index.brokenParts > 0)
                doubtful.add(declaration.substring(0, declaration.indexOf(' ')));
        }
        return List.copyOf(doubtful);
    }

    private void belowInTree(View parent, int field) {
        try (Scope scope = heap.scope()) {
            View view = readPart(scope, Objects.requireNonNull(parent.getRef(field)));
            if (view == null) return;
            if (parent.type() != Parts.MAP && !fits(parent, view) && isStillUnfit(scope, parent.ref(), view.ref()))
                brokenParts++;
            byte[] low = view.getBytes(0);
            // A node that has been retired has no level.
            if (low.length == 0) return;
            if (low[0] > 0) for (int child = 0; child < view.refCount(); child++) belowInTree(view, child);
            else if (view.type() == Parts.MAP_NODE) countLostValues(view);
        }
    }

    /** B1. It fits any parent that no longer has it. */
    private static boolean fits(View parent, View child) {
        for (int entry = 0; entry < parent.refCount(); entry++) {
            if (parent.getId(entry) != child.id()) continue;
            return Arrays.equals(child.getBytes(0), Keys.lowered(parent.getBytes(entry + 1)))
                    && Arrays.equals(child.getBytes(child.refCount() + 1), Keys.lowered(parent.getBytes(entry + 2)));
        }
        return true;
    }

    /** At one instant, since a split between the two reads would have looked the same. */
    private static boolean isStillUnfit(Scope scope, Ref parent, Ref child) {
        return scope.transact(tx -> !fits(tx.read(parent), tx.read(child)));
    }
}
