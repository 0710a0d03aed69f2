package io.driftwood.simulator.founding;

import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.check.ShadowShards;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Findings;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Sees each shard as it was given to a founding, and then all of them as the cluster opens. */
final class FoundingCheck implements ShardObserver {
    private final World world;
    private final ShadowShards first;
    private final ShadowShards shadows;
    private final ClusterMap map;
    private final Ancestry ancestry;

    private final Set<Integer> entered = new HashSet<>();
    private final Set<Integer> skipped = new HashSet<>();
    private final Map<Long, byte[]> givenImages = new TreeMap<>();
    private final Map<Long, Long> givenOrigins = new TreeMap<>();
    private final Set<Long> givenPosts = new TreeSet<>();
    private final Set<Long> givenLocked = new TreeSet<>();

    /** The references that named no object as the cluster opened. */
    final Set<Long> lost = new HashSet<>();

    FoundingCheck(World world, ShadowShards first, ShadowShards shadows, ClusterMap map) {
        this.first = first;
        this.world = world;
        this.shadows = shadows;
        this.map = map;
        ancestry = map.ancestry();
        shadows.watch(this);
        shadows.afterEachEntry(this::applied);
    }

    /** A founding's first entry changes no object that a program has made. */
    private void applied(int id, Shard shard) {
        if (!shard.hasEnteredFoundingOf(map.cluster()) || !entered.add(id)) return;
        if (shard.protocol() >= 10) skipped.add(id);
        for (long ref : shard.objects()) {
            givenImages.put(ref, image(ref));
            if (shard.origin(ref) != Refs.NULL) givenOrigins.put(ref, shard.origin(ref));
            if (shard.hasUndecidedWrites(ref) && typeOf(image(ref)) != ObjectLayout.CELL) givenLocked.add(ref);
        }
        for (long ref : shard.undeliveredObjects()) givenPosts.add(ref);
        if (shard.preparedTransactions() > 0) world.count("founding: on a prepared transaction");
        if (shard.undeliveredBytes() > 0) world.count("founding: on an outbox");
        if (shard.unfinishedMoves() > 0) world.count("founding: on a move");
    }

    @Override
    public void freeing(long ref, boolean locally) {
        if (entered.contains(Refs.shard(ref))) world.fail("the collector runs during a founding", Refs.format(ref));
    }

    /** H9. The others are the open bug restore-repeats-busy-ids. */
    boolean hasSkippedGenerations(int shard) {
        return skipped.contains(shard) || (map.protocol() >= 10 && map.shard(shard) == null);
    }

    private byte[] image(long ref) {
        Writer out = new Writer();
        Objects.requireNonNull(shadows.shard(Refs.shard(ref))).copyImage(ref, out);
        return out.toArray();
    }

    private static int typeOf(byte[] image) {
        return ObjectLayout.type(Bytes.i64(image, 0));
    }

    void opened(Findings findings) {
        shadows.afterEachEntry((_, _) -> {});
        for (ClusterMap.ShardEntry entry : map.shards()) {
            Shard shard = shadows.shard(entry.id());
            if (shard == null || !entered.contains(entry.id())) fail("a shard was left out", entry.id());
            else if (!isSettled(shard)) fail("a shard is not settled", entry.id());
            else if (shard.leasedMessages() > 0) fail("a message is still leased", entry.id());
            else if (shard.hasTransitPins()) fail("a move or a transaction has left a pin", entry.id());
        }
        givenImages.forEach((ref, image) -> checkGiven(ref, image, findings));
        givenOrigins.forEach(this::checkMigrant);
        Set<String> dangling = new TreeSet<>();
        for (long ref : shadows.objects()) checkKept(ref, dangling);
        for (long ref : shadows.pins()) if (!shadows.contains(ref) && ancestry.isFromBeforeALoss(ref)) lost.add(ref);
        // Without a loss only garbage can point to nothing, and the oracle sees to that.
        if (!ancestry.hasLoss()) return;
        Set<String> listed = findings.listedReferences().stream()
                .filter(referrer -> referrer.kind() == Referrer.Kind.OBJECT)
                .map(referrer -> edge(referrer.holder(), referrer.field(), referrer.target()))
                .collect(Collectors.toCollection(TreeSet::new));
        boolean isWhole =
                findings.lostReferences() == findings.listedReferences().size();
        if (isWhole ? !listed.equals(dangling) : !dangling.containsAll(listed))
            fail("the references to lost objects are listed wrongly", listed + " for " + dangling);
        world.count("founding: references to lost objects", dangling.size());
    }

    /** A late inquiry may be answered with an abort at any time. That changes nothing, since no shard may have anything prepared. */
    private static boolean isSettled(Shard shard) {
        return shard.preparedTransactions() + shard.unfinishedMoves() == 0
                && shard.undeliveredBytes() == shard.undeliveredAbortBytes();
    }

    private void checkGiven(long ref, byte[] given, Findings findings) {
        int type = typeOf(given);
        boolean isKept = shadows.contains(ref);
        if (type == ObjectLayout.BLANK) {
            if (givenPosts.contains(ref) && (!isKept || typeOf(image(ref)) == ObjectLayout.BLANK))
                fail("an object in an outbox was not delivered", Refs.format(ref));
        } else if (type == ObjectLayout.FORWARDER) {
            if (!isKept) world.count("founding: a forwarder led nowhere");
            if (!isKept && leadsToAnObject(given)) fail("an object that had moved was lost", Refs.format(ref));
        } else if (isKept && typeOf(image(ref)) == ObjectLayout.FORWARDER && hadMovedOn(ref)) {
            world.count("founding: an id is relinked past an older state");
        } else if (isKept && hasMadeWay(ref)) {
            world.count("founding: an object makes way for a later id");
            checkUnchanged(ref, shadows.edges(ref)[0], given, findings);
        } else if (!isKept) {
            fail("a given object was lost", Refs.format(ref));
        } else {
            checkUnchanged(ref, ref, given, findings);
        }
    }

    private boolean hasMadeWay(long ref) {
        return typeOf(image(ref)) == ObjectLayout.FORWARDER
                && Refs.shard(shadows.edges(ref)[0]) == Refs.shard(ref)
                && givenOrigins.values().stream().anyMatch(id -> isLaterInSlot(id, ref));
    }

    private void checkUnchanged(long ref, long body, byte[] given, Findings findings) {
        if (givenLocked.contains(ref)) {
            boolean isListed = findings.listedDoubts().stream().anyMatch(doubt -> doubt.object() == ref);
            if (isListed) world.count("founding: a transaction in doubt");
            if (ancestry.mayHaveLostWrites(Refs.shard(ref)) && !isListed)
                fail("a transaction in doubt is not listed", Refs.format(ref));
        } else if (typeOf(given) <= ObjectLayout.MAX_USER_TYPE && !Arrays.equals(given, image(body))) {
            fail("a given object was changed", Refs.format(ref));
        }
    }

    /** T7: its shard has gone back to before a move that the first cluster did commit, and the id now leads to that move's copy. */
    private boolean hadMovedOn(long id) {
        return ancestry.mayHaveLostWrites(Refs.shard(id))
                && Objects.equals(givenOrigins.get(shadows.edges(id)[0]), id)
                && (!first.contains(id) || first.typeAt(id) == ObjectLayout.FORWARDER);
    }

    private void checkMigrant(long copy, long id) {
        if (!ancestry.isEmptied(Refs.shard(id)) || ancestry.mayHaveLostWrites(Refs.shard(copy))) return;
        if (shadows.contains(id) && shadows.edges(id)[0] == copy) {
            world.count("founding: an id is relinked");
            if (!hadMovedOn(id)) fail("the copy of a move that was called off is used", Refs.format(id));
        } else if (givenImages.keySet().stream().noneMatch(other -> isLaterInSlot(other, id))) {
            fail("an object was lost with its birthplace", Refs.format(id));
        }
    }

    private static boolean isLaterInSlot(long later, long earlier) {
        return (later ^ earlier) >>> Refs.GENERATION_BITS == 0 && later > earlier;
    }

    private boolean leadsToAnObject(byte[] forwarder) {
        byte[] next = givenImages.get(Bytes.i64(forwarder, ObjectLayout.refOffset(0)));
        if (next == null || typeOf(next) == ObjectLayout.BLANK) return false;
        return typeOf(next) != ObjectLayout.FORWARDER || leadsToAnObject(next);
    }

    private void checkKept(long ref, Set<String> dangling) {
        int type = typeOf(image(ref));
        if (ancestry.hasLoss() && type == ObjectLayout.BLANK) fail("a blank is left", Refs.format(ref));
        long[] edges = shadows.edges(ref);
        for (int field = 0; field < edges.length; field++) {
            if (edges[field] == Refs.NULL || shadows.contains(edges[field])) continue;
            if (ancestry.hasLoss() && type == ObjectLayout.FORWARDER)
                fail("a forwarder that leads nowhere is left", Refs.format(ref));
            if (ancestry.isFromBeforeALoss(edges[field])) lost.add(edges[field]);
            dangling.add(edge(ref, field, edges[field]));
        }
    }

    private static String edge(long holder, int field, long target) {
        return Refs.format(holder) + "[" + field + "] -> " + Refs.format(target);
    }

    private void fail(String kind, Object detail) {
        world.fail("in a founding, " + kind, String.valueOf(detail));
    }
}
