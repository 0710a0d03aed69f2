package io.driftwood.system.processes;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ObjectId;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.embedded.OpenBackup;
import io.driftwood.system.Commands;
import io.driftwood.wire.Refs;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** H10 and H11, through the commands. The only roots of two rings are in writes that a salvage loses. */
class SalvageHoldTest extends ClusterCase {
    private Commands driftwood() {
        return new Commands(directory());
    }

    private Driftwood connectTo(Options options) {
        return Driftwood.connect(options.connectTimeout(PATIENCE).deadline(PATIENCE));
    }

    /** Its objects lie on the three shards in turn, and each has the ring's size. */
    private static Ref ring(Scope scope, int size) {
        Ref first = scope.allocate(Place.onShard(1), Draft.of().refs((Ref) null).longs(size));
        Ref last = first;
        for (int i = 1; i < size; i++)
            last = scope.allocate(
                    Place.onShard(i % 3 + 1), Draft.of().refs(last).longs(size));
        scope.setRef(first, 0, last);
        return first;
    }

    private static void assertWhole(Scope scope, String root, int size) {
        Ref first = requireNonNull(scope.getRoot(root));
        Ref at = first;
        for (int i = 0; i < size; i++) at = requireNonNull(scope.getRef(at, 0));
        assertEquals(first, at);
        assertEquals(size, scope.getLong(at, 0));
    }

    private static void collect(Driftwood heap) {
        long before = heap.operator().status().fullCycles();
        await("cycles", () -> {
            heap.operator().collect();
            return heap.operator().status().fullCycles() >= before + 4;
        });
    }

    @Test
    void orphansAreKeptAndCanBeAttachedUntilTheyAreReleased() {
        start(plan(3)).awaitSettled(PATIENCE);
        ObjectId wanted;
        ObjectId unwanted;
        try (Driftwood heap = connectTo(cluster().options());
                Scope scope = heap.scope()) {
            Ref large = ring(scope, 30);
            Ref small = ring(scope, 3);
            wanted = large.objectId();
            unwanted = small.objectId();
            collect(heap);
            cluster().stop(3);
            scope.setRoot("large", large);
            scope.setRoot("small", small);
        }
        cluster().kill(1);
        cluster().kill(2);
        cluster().start(3);
        salvageOnTheThirdNodeAndTwoMore();

        ObjectId later;
        try (Driftwood heap = connectTo(cluster().options());
                Scope scope = heap.scope()) {
            try (Scope brief = heap.scope()) {
                later = ring(brief, 3).objectId();
            }
            collect(heap);
            assertTrue(scope.exists(wanted) && scope.exists(unwanted.id()));
            assertFalse(scope.exists(later));
        }
        driftwood().succeeds("status --dir cluster", "A salvage holds the ", "release-held");
        driftwood().succeeds("held --dir cluster", "leads to 33 objects", "30 objects", "3 objects");
        driftwood().succeeds("why --dir cluster " + wanted, "a salvage's hold");
        driftwood().succeeds("backup --dir cluster --to monday");
        driftwood().fails("attach --dir cluster " + later + " garbage", "not an object that a salvage holds");
        driftwood().succeeds("attach --dir cluster " + Refs.format(wanted.id()) + " large");
        driftwood().fails("attach --dir cluster " + unwanted + " large", "points to another object");
        driftwood().succeeds("release-held --dir cluster", "leads to 3 objects", "Nothing has been done yet");
        driftwood().succeeds("get --dir cluster " + unwanted, "Its id is " + unwanted);

        driftwood().succeeds("release-held --dir cluster --force", "The hold has ended");
        try (Driftwood heap = connectTo(cluster().options());
                Scope scope = heap.scope()) {
            await("the orphan to be freed", () -> {
                heap.operator().collect();
                return !scope.exists(unwanted);
            });
            assertWhole(scope, "large", 30);
            assertTrue(heap.operator().status().notices().stream().noneMatch(notice -> notice.contains("holds")));
        }
        IntStream.of(3, 4, 5).forEach(cluster()::kill);
        restoreWhatWasHeld(unwanted);
    }

    private void salvageOnTheThirdNodeAndTwoMore() {
        String added = "";
        for (int number = 4; number <= 5; number++) {
            cluster().addNode();
            added += " --add " + cluster().address(number);
        }
        for (int number = 3; number <= 5; number++) {
            try (Operator operator = Operator.connect(cluster().options().deadline(PATIENCE))) {
                operator.nodeStatus(cluster().address(number));
            }
        }
        driftwood()
                .succeeds(
                        "salvage --dir cluster --force --accept-loss 0,1,2,3 --cluster second --without 1,2" + added,
                        "from before the salvage are held");
    }

    /** The backup has the hold. The restored cluster has it too, but takes none of the ids that its backup does. */
    private void restoreWhatWasHeld(ObjectId orphan) {
        try (OpenBackup backup = OpenBackup.open(directory().resolve("monday"));
                Scope scope = backup.heap().scope()) {
            assertTrue(scope.exists(orphan) && scope.exists(orphan.id()));
        }
        driftwood().succeeds("restore --from monday --cluster third --to third --local 3 --port " + lowestPort());
        closing(() -> LocalCluster.stopAll(directory().resolve("third")));
        driftwood().succeeds("cluster up --dir third --memory 1g");
        try (Driftwood heap = connectTo(Options.seeds("127.0.0.1:" + lowestPort()));
                Scope scope = heap.scope()) {
            collect(heap);
            assertThrows(BadArgumentException.class, () -> scope.exists(orphan));
            assertThrows(BadArgumentException.class, () -> scope.exists(orphan.id()));
            ObjectId here = heap.objectId(orphan.id());
            assertTrue(scope.exists(ObjectId.parse(here.toString())));
            driftwood().fails("get --dir third " + orphan, "an id of another cluster", "give " + here);
            driftwood().fails("why --dir third " + Refs.format(orphan.id()), "restored from a backup", "give " + here);
            driftwood().succeeds("attach --dir third " + here + " small");
            assertWhole(scope, "small", 3);
        }
    }
}
