package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.Milestones;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which cluster a client takes, by what its seeds say. Those whose addresses begin with "lo" are on loopback. */
class ClusterChoiceTest implements Loop {
    private final Map<String, Seed> links = new HashMap<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final List<Long> chosen = new ArrayList<>();
    private final ProgramLoop loop = new ProgramLoop(this, 0, Runnable::run);
    private String refusal = "";
    private long nowNs;

    private static final class Seed implements Link {
        final String address;
        String name = "";
        boolean isUp;

        Seed(String address) {
            this.address = address;
        }

        @Override
        public String clusterName() {
            return name;
        }

        @Override
        public boolean isLoopback() {
            return address.startsWith("lo");
        }

        @Override
        public Role role() {
            return Role.NODE;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            return true;
        }

        @Override
        public boolean isConnected() {
            return isUp;
        }

        @Override
        public int queuedBytes() {
            return 0;
        }

        @Override
        public String toString() {
            return address;
        }
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        timers.add(task);
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }

    private Seed link(String address) {
        return links.computeIfAbsent(address, Seed::new);
    }

    private Seeds seeds(String wanted, String... addresses) {
        return new Seeds(
                loop,
                this::link,
                List.of(addresses),
                wanted,
                false,
                (from, map) -> chosen.add(map.cluster()),
                why -> refusal = why.message());
    }

    private static ClusterMap map(long id, String... nodes) {
        List<ClusterMap.NodeEntry> entries = IntStream.range(0, nodes.length)
                .mapToObj(i -> new ClusterMap.NodeEntry(i + 1, nodes[i], "host"))
                .toList();
        return new ClusterMap(
                id, 1, entries, IntStream.rangeClosed(1, nodes.length).toArray(), List.of(), 0);
    }

    private void offer(Seeds seeds, String from, String name, ClusterMap map) {
        link(from).name = name;
        link(from).isUp = true;
        seeds.offered(link(from), map);
    }

    private void waitOutTheSilentSeeds() {
        nowNs += 2000 * MS;
        timers.forEach(Runnable::run);
    }

    private void assertRefused(String why) {
        waitOutTheSilentSeeds();
        assertEquals(List.of(), chosen);
        assertTrue(refusal.contains(why), refusal);
    }

    @Test
    void aClusterOfAnotherNameIsNeverTakenThoughItListsEverySeed() {
        Seeds seeds = seeds("ours", "a:1", "b:1", "c:1");
        offer(seeds, "a:1", "theirs", map(7, "a:1", "b:1", "c:1"));
        offer(seeds, "b:1", "theirs", map(7, "a:1", "b:1", "c:1"));
        waitOutTheSilentSeeds();
        assertEquals(List.of(), chosen);
        assertEquals(" (a:1, b:1: the cluster there is 'theirs' (id 7), not 'ours')", seeds.whyNone());

        offer(seeds, "c:1", "ours", map(8, "elsewhere:1"));
        assertEquals(List.of(8L), chosen);
    }

    @Test
    void aNodeThatTellsNoNameIsNoMatchForOne() {
        offer(seeds("ours", "lo:1"), "lo:1", "", map(7, "lo:1"));
        assertRefused("The one there has the id 7");
    }

    @Test
    void butItsIdIs() {
        Seeds seeds = seeds("7", "a:1");
        offer(seeds, "a:1", "", map(7, "a:1"));
        assertEquals(List.of(7L), chosen);
        assertEquals("7", seeds.name());
    }

    @Test
    void ofTwoClustersWithOneNameNeitherIsTaken() {
        Seeds seeds = seeds("ours", "a:1", "b:1");
        offer(seeds, "a:1", "ours", map(7, "a:1", "b:1"));
        offer(seeds, "b:1", "ours", map(8, "b:1"));
        assertTrue(refusal.endsWith("by its id: 7@a:1 or 8@b:1"), refusal);
        assertEquals(List.of(), chosen);
    }

    @Test
    void aSilentSeedIsWaitedForOnlyBriefly() {
        offer(seeds("ours", "a:1", "b:1"), "a:1", "ours", map(7, "a:1"));
        assertEquals(List.of(), chosen);
        waitOutTheSilentSeeds();
        assertEquals(List.of(7L), chosen);
    }

    @Test
    void withNoNameEverySeedMustBeOnLoopback() {
        offer(seeds("", "lo:1", "b:1"), "lo:1", "ours", map(7, "lo:1", "b:1"));
        assertRefused("b:1 is not on loopback. If you mean the one there, give the seeds as ours@lo:1,b:1");
    }

    @Test
    void andInTheMap() {
        offer(seeds("", "lo:1", "lo:2"), "lo:1", "ours", map(7, "lo:1"));
        assertRefused("lo:2 is not one of its nodes");
    }

    @Test
    void onlyASeedThatMayBeOursIsAskedWhyItHasNoMap() {
        link("a:1").name = "ours";
        link("b:1").name = "theirs";
        Seeds named = seeds("ours", "a:1", "b:1", "c:1");
        assertEquals(
                List.of(link("a:1")), named.links().filter(named::mayLackOurMap).toList());
        assertFalse(seeds("", "a:1").mayLackOurMap(link("a:1")));
        assertTrue(seeds("", "lo:1").mayLackOurMap(link("lo:1")));
    }

    @Test
    void aRefusalNamesTheAdvertisedAddressesThatAreOutOfReach() {
        Seeds seeds = seeds("ours", "published:1");
        var maps = new ClusterMapCache(loop, new MessageEncoder(new Milestones()), this::link, seeds, 0);
        maps.received(link("published:1"), map(7, "a:1", "b:1", "c:1"));
        link("b:1").isUp = true;
        seeds.unresolved("c:1", "there is no host named c");
        String said = maps.unreached(Refs.DIRECTORY);
        assertTrue(said.contains("no connection to a:1 or c:1 (there is no host named c),"), said);
    }
}
