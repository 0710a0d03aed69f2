package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.MemoryDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A lost disk is made good by copying the group's data, but nothing makes good what it knew of the group's past. So after a
 * later loss, the members of an old configuration must not recover that past. The group is whole between the two losses.
 * {@link History} checks that whoever leads has every acknowledged write.
 */
class ForgetfulWitnessTest {
    private final Cluster cluster = new Cluster(1, 5, 3, ReplicationSettings.DEFAULT);
    private final TestNode first = cluster.node(1);
    private final TestNode third = cluster.node(3);

    /** All that the original members know, once the later ones are down. */
    private GroupPlacement original = cluster.placement;

    @Test
    void anOldDiskAndTwoFormerMembersWaitForTheLaterOnes() {
        cluster.run(500);
        MemoryDisk backup = first.copyOfDisk();
        replaceTheSecondAndThird();
        startAgain(backup, third.copyOfDisk());
        cluster.awaitWrite();
    }

    @Test
    void theSameWhenOneOfThemWasReplacedForLosingItsDisk() {
        cluster.run(500);
        MemoryDisk backup = first.copyOfDisk();
        replaceTheSecondAndThird();
        startAgain(backup, third.emptyDisk());
        cluster.awaitWrite();
    }

    @Test
    void theSameWhenItHadBegunToBeRefilled() {
        cluster.run(20_000);
        MemoryDisk backup = first.copyOfDisk();
        replace(2, 1, 3, 4);
        third.restartWith(third.emptyDisk());
        cluster.await(
                "the start of a copy", () -> requireNonNull(third.status()).lastIndex() > 0);
        cluster.isolate(3);
        cluster.run(20);
        replace(3, 1, 4, 5);
        cluster.cuts.clear();
        startAgain(backup, third.copyOfDisk());
        cluster.awaitWrite();
    }

    @Test
    void twoEmptyDisksAndAFormerMemberDoNotGoOn() {
        cluster.run(500);
        replaceTheSecondAndThird();
        startWithTwoEmptyDisks();
    }

    /** No disk is ever old. One of the two empty ones is only a learner in the log that is found. */
    @Test
    void theSameWhenThatMemberLastKnewOfTwoVotersAndALearner() {
        cluster.run(500);
        third.restartWith(third.copyOfDisk());
        awaitLearner();
        replaceTheSecondAndThird();
        startWithTwoEmptyDisks();
    }

    @Test
    void anOldDiskAndAFormerMemberDoNotGoOnWithAnEmptyLearner() {
        cluster.run(500);
        third.restartWith(third.copyOfDisk());
        awaitLearner();
        MemoryDisk backup = first.copyOfDisk();
        replaceTheSecondAndThird();
        startAgain(backup, third.emptyDisk());
        cluster.awaitWrite();
    }

    @Test
    void twoEmptyDisksAreLostOnesThoughAnOldPlacementNamesFounders() {
        original = new GroupPlacement(
                original.nodes(),
                0,
                Stream.of(first, cluster.node(2), third).map(TestNode::process).toList());
        cluster.run(500);
        replaceTheSecondAndThird();
        startWithTwoEmptyDisks();
    }

    @Test
    void twoEmptyDisksAreLostOnesThoughAnEpochIsNotKnownToHaveBegun() {
        cluster.run(500);
        cluster.writing = false;
        cluster.node(3).diskDelayNs = 50_000_000;
        cluster.node(1).diskDelayNs = 50_000_000;
        cluster.place(new GroupPlacement(List.of(2, 1, 3), 1, 2, List.of()));
        original = cluster.placement;
        cluster.run(500);
        cluster.excuse();
        cluster.await("the new epoch", () -> statusOfSecond().epoch() == 1);
        cluster.run(5);
        cluster.writing = true;
        replaceTheSecondAndThird();
        startWithTwoEmptyDisks();
    }

    /**
     * Every node answers, the members have never changed, and the second has never restarted. The first is just as it
     * would be had it lost power, with the third, at the moment of its backup.
     */
    @Test
    void anOldDiskAndALostOneDoNotGoOnThoughEveryNodeAnswers() {
        cluster.run(500);
        cluster.isolate(2);
        MemoryDisk backup = first.copyOfDisk();
        cluster.run(1000);
        cluster.awaitWrite();
        first.restartWith(backup);
        third.restartWith(third.emptyDisk());
        cluster.cuts.clear();
        cluster.run(10_000);
        assertTrue(cluster.asksForOperator());
    }

    /** Its disk shows that it has lost nothing since the log that is found took it in. */
    @Test
    void aLearnerThatWasBeingFilledHoldsUpNoRecovery() {
        cluster.run(5000);
        third.restartWith(third.emptyDisk());
        awaitLearner();
        third.pause(true);
        cluster.run(20);
        assertTrue(requireNonNull(third.status()).lastIndex() < statusOfSecond().lastIndex());
        cluster.nodes.forEach(TestNode::crash);
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitWrite();
    }

    @Test
    void aDiskThatWasBeingRefilledByARecoveryIsStillALostOne() {
        cluster.isolate(3);
        cluster.run(20_000);
        cluster.cuts.clear();
        cluster.nodes.forEach(TestNode::crash);
        cluster.node(2).restartWith(cluster.node(2).emptyDisk());
        cluster.nodes.forEach(TestNode::start);
        cluster.jitterNs = 5_000_000;
        cluster.run(500);
        cluster.excuse();
        cluster.await("the start of a copy", () -> statusOfSecond().lastIndex() > 0);
        first.crash();
        cluster.run(1000);
        assertTrue(statusOfSecond().lastIndex() < cluster.history.acknowledged);
        assertFalse(statusOfSecond().whole());

        first.restartWith(first.emptyDisk());
        cluster.run(5000);
        assertTrue(cluster.asksForOperator());
    }

    private void awaitLearner() {
        cluster.await("learner", () -> statusOfSecond().voters().size() == 2);
        cluster.run(2);
        assertEquals(List.of(1, 2), statusOfSecond().voters());
    }

    private MemberStatus statusOfSecond() {
        return requireNonNull(cluster.node(2).status());
    }

    private void replaceTheSecondAndThird() {
        replace(2, 1, 3, 4);
        replace(3, 1, 4, 5);
    }

    private void replace(int dead, int... members) {
        cluster.node(dead).crash();
        cluster.place(cluster.placement.epoch(), members);
        cluster.run(1000);
        cluster.settle();
        cluster.awaitWrite();
    }

    /** One of the latest members is empty too, so even they wait, and an operator's word then loses nothing. */
    private void startWithTwoEmptyDisks() {
        startAgain(first.emptyDisk(), third.emptyDisk());
        cluster.run(5000);
        assertTrue(cluster.asksForOperator());
        cluster.excuse();
        cluster.awaitWrite();
        assertFalse(cluster.asksForOperator());
    }

    /** The power fails, and the original members are up first. None of them has a later map. */
    private void startAgain(MemoryDisk ofFirst, MemoryDisk ofThird) {
        GroupPlacement latest = cluster.placement;
        cluster.nodes.forEach(TestNode::crash);
        cluster.placement = original;
        first.restartWith(ofFirst);
        cluster.node(2).start();
        third.restartWith(ofThird);
        cluster.run(5000);
        assertNull(cluster.leader());

        cluster.place(latest);
        cluster.nodes.forEach(TestNode::start);
    }
}
