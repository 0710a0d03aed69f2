package io.driftwood.raft;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.wire.Site;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R13. Node 1 is in the domain a, nodes 2 and 5 are in b, and nodes 3 and 4 in c. */
class TwoDomainsTest {
    private final Cluster cluster = new Cluster(1, 5, 3, ReplicationSettings.SMALL);

    private static Site site(int node, Site.Level level) {
        String domain = String.valueOf("abccb".charAt(node - 1));
        return switch (level) {
            case ZONE -> new Site(domain, "", "h" + node);
            case RACK -> new Site("only", domain, "h" + node);
            case HOST -> Site.ofHost(domain);
        };
    }

    /** The voters are 1, 3 and 4, and the placement has 5, which is away, in place of 3. */
    private void crowd(Site.Level level) {
        cluster.locate(node -> site(node, level));
        cluster.place(0, 4, 1, 3);
        cluster.settle();
        cluster.await("node 4 to lead", () -> cluster.leader() == cluster.node(4));
        cluster.isolate(5);
        cluster.place(0, 4, 1, 5);
        cluster.awaitWrite();
    }

    @ParameterizedTest
    @EnumSource(Site.Level.class)
    void aMajorityInOneDomainConfirmsNothingUntilALearnerElsewhereHasIt(Site.Level level) {
        crowd(level);
        cluster.node(1).crash();
        assertNothingIsConfirmed();
        assertEquals(
                "it confirms nothing until a member outside " + site(4, level).domain(level) + " has caught up",
                status(4).problem());

        cluster.cuts.clear();
        cluster.awaitWrite();
        assertTrue(status(4).members().contains(5));
        cluster.run(1000);
        assertEquals("", status(4).problem());
    }

    @Test
    void aLearnersDiskCountsBeforeItVotes() {
        crowd(Site.Level.HOST);
        cluster.node(1).crash();
        assertNothingIsConfirmed();
        long confirmed = cluster.history.acknowledged;
        cluster.cuts.clear();
        boolean[] wasVoter = {false};
        cluster.await("a write", () -> {
            if (cluster.history.acknowledged > confirmed) return true;
            wasVoter[0] |= status(4).voters().contains(5);
            return false;
        });
        assertFalse(wasVoter[0]);
    }

    @Test
    void aLeaderThatIsHeldStopsTakingWritesAndGoesOnWithReads() {
        crowd(Site.Level.HOST);
        cluster.node(1).crash();
        cluster.run(1000);
        long logged = status(4).lastIndex();
        long reads = cluster.history.reads;
        cluster.run(5000);
        assertEquals(logged, status(4).lastIndex());
        assertTrue(cluster.history.reads > reads);
    }

    /** As a follower it has applied entries that only its own host has. */
    @Test
    void itHandsOverAndItsSuccessorServesNothing() {
        crowd(Site.Level.HOST);
        cluster.node(1).crash();
        assertNothingIsConfirmed();
        cluster.node(4).deliver(Replication::transferLeaderships);
        cluster.await("node 3 to be elected", () -> status(3).role() == MemberStatus.Role.LEADER);
        assertEquals(-1, cluster.runUntil(5000, () -> cluster.leader() != null));
        assertTrue(status(3).problem().contains("outside host c"), status(3).problem());
        cluster.cuts.clear();
        cluster.awaitWrite();
    }

    @Test
    void aPlacementThatHasToShareADomainGoesOnWithoutTheOther() {
        cluster.locate(node -> site(node, Site.Level.ZONE));
        cluster.place(0, 4, 1, 3);
        cluster.settle();
        cluster.node(1).crash();
        cluster.run(1000);
        cluster.awaitWrite();
    }

    @Test
    void aMemberWhoseSiteIsUnknownDoesNotCount() {
        crowd(Site.Level.HOST);
        cluster.locate(node -> node == 3 ? null : site(node, Site.Level.HOST));
        cluster.node(1).crash();
        assertNothingIsConfirmed();
    }

    @Test
    void aLeaderWhoseMapLacksTheGroupServesNothingUntilItHasIt() {
        cluster.await("node 1 to lead", () -> cluster.leader() == cluster.node(1));
        for (int node : List.of(2, 3)) {
            cluster.node(node).kill();
            cluster.node(node).startUnplaced();
            cluster.run(100);
            cluster.settle();
        }
        cluster.node(1).kill();
        assertEquals(-1, cluster.runUntil(5000, () -> cluster.leader() != null));
        int elected = status(2).leader();
        assertTrue(status(elected).problem().contains("its node's map"), status(elected)::toString);
        cluster.node(elected).place(cluster.placement);
        cluster.awaitWrite();
    }

    @Test
    void aRemovedMemberKeepsTheOnlyCopyOutsideADomain() {
        cluster.locate(node -> site(node, Site.Level.HOST));
        cluster.place(0, 4, 1, 2, 3);
        cluster.settle();
        cluster.await("node 4 to lead", () -> cluster.leader() == cluster.node(4));
        cluster.run(100);
        cluster.isolate(1);
        cluster.isolate(5);
        cluster.run(100);
        cluster.place(new GroupPlacement(List.of(4, 1, 5, 3), 0, 0, List.of(), List.of(2), List.of()));
        cluster.run(5000);
        assertEquals(Set.of(1, 3, 4), Set.copyOf(status(4).voters()));
        assertTrue(cluster.node(1).member().log().lastIndex() < status(4).appliedIndex());
        assertNotNull(cluster.node(2).status(), "it has deleted its copy");

        cluster.cuts.clear();
        cluster.run(5000);
        assertNull(cluster.node(2).status());
    }

    private void assertNothingIsConfirmed() {
        cluster.run(10);
        long confirmed = cluster.history.acknowledged;
        cluster.run(3000);
        assertEquals(confirmed, cluster.history.acknowledged);
    }

    private MemberStatus status(int node) {
        return requireNonNull(cluster.node(node).status());
    }
}
