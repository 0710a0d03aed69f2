package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.GcCommand;
import io.driftwood.testing.KnownBug;
import io.driftwood.wire.Ancestry;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Forwardings;
import io.driftwood.wire.FoundingPhase;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.CensusMessage;
import io.driftwood.wire.message.ProbeAckMessage;
import io.driftwood.wire.message.ProbeMessage;
import io.driftwood.wire.message.RelinkMessage;
import io.driftwood.wire.message.StepMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** T7: a salvage finds an object that has migrated from a shard which has lost writes. */
class RelinkingTest {
    private static final int[] NONE = {};
    private static final int[] THIS = {Rig.SHARD};
    private static final int[] OTHER = {Rig.OTHER_SHARD};

    private final Rig rig = new Rig(64 << 20).onFirstProtocol();
    private int step;

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void onlyACopyWhoseMoveIsProvenIsOffered() {
        upgrade();
        long committed = arrive(1);
        rig.setRef(arrive(2), 0, committed);
        long written = arrive(2);
        arrive(3);
        arrive(4);
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.UNPIN, 0));
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 3, Move.Stage.DROP, 0));
        salvage(NONE, OTHER);
        assertEquals(Map.of(remote(1), committed, remote(2), written), offers(FoundingPhase.RELINK));
    }

    @Test
    void aCopyThatItsBirthplaceHasRefusedIsNotOfferedByALaterSalvage() {
        upgrade();
        long stale = arrive(1);
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.UNPIN, 0));
        salvage(THIS, NONE);
        assertEquals(Map.of(), offers(FoundingPhase.RELINK));
        assertEquals(Map.of(remote(1), stale), offers(FoundingPhase.RELINK_OLDER));
        salvage(NONE, OTHER);
        assertEquals(Map.of(), offers(FoundingPhase.RELINK));
    }

    @Test
    void aForwarderThatSurvivesOneSalvageProvesTheMoveForTheNext() {
        upgrade();
        long forwarded = arrive(1);
        arrive(2);
        salvage(NONE, OTHER);
        offers(FoundingPhase.RELINK);
        offers(FoundingPhase.PRUNE);
        rig.send(new ProbeMessage(Rig.OTHER_SHARD, step, 1, new long[] {forwarded}));
        offers(FoundingPhase.SURVEY);
        assertFalse(rig.follower.hasTransitPins());
        salvage(NONE, OTHER);
        assertEquals(Map.of(remote(1), forwarded), offers(FoundingPhase.RELINK));
    }

    @Test
    void oneThatMigratedBeforeTheUpgradeIsOffered() {
        long copy = arrive(1);
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.UNPIN, 0));
        upgrade();
        assertTrue(takesId(remote(1), copy));
        assertTrue(takesId(remote(2), copy), "a later forwarder is answered, and changes nothing");
        salvage(NONE, OTHER);
        assertEquals(Map.of(remote(1), copy), offers(FoundingPhase.RELINK));
    }

    @Test
    void oneThatIsMovingOnWithNoIdLeavesItsBirthplaceToAskAgain() {
        long copy = arrive(1);
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.UNPIN, 0));
        migrate(copy, remote(1));
        upgrade();
        assertFalse(takesId(remote(1), copy));
    }

    @Test
    void afterTheUpgradeAShardNamesTheMigrantsThatWereBornThereAndNotThoseThatPassedThrough() {
        long born = rig.allocate();
        rig.setRoot(born);
        long passing = arrive(1);
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.UNPIN, 0));
        migrate(born, born);
        migrate(passing, remote(1));
        assertEquals(2, rig.acknowledgeMoves());
        upgrade();
        rig.restartFollower();
        rig.failOver();
        rig.settle();
        assertEquals(List.of(), censusAfterCycle(1));

        CensusMessage first = censusAfterCycle(2).getFirst();
        assertArrayEquals(new long[] {born, Rig.REMOTE}, first.forwarders().pairs());
        rig.send(new ProbeAckMessage(Rig.OTHER_SHARD, first.token(), new long[] {born}));

        assertEquals(VersionRange.FIRST, rig.follower.completedProtocol(), "`finish-upgrade` goes on waiting");
        rig.send(new ProbeAckMessage(
                Rig.OTHER_SHARD, censusAfterCycle(3).getFirst().token(), new long[0]));
        rig.failOver();
        for (int cycle = 4; cycle <= 7; cycle++) assertEquals(List.of(), censusAfterCycle(cycle));
        assertEquals(VersionRange.SPOKEN.newest(), rig.follower.completedProtocol());
    }

    @Test
    void aMoveIsNotReportedUntilItsDestinationKnowsOfTheCommit() {
        upgrade();
        long object = rig.allocate();
        long move = migrate(object, object);
        rig.send(new MoveAckMessage(Rig.OTHER_SHARD, move, Move.Stage.SAVE, Rig.REMOTE));
        assertEquals(MoveOutcome.UNDER_WAY, outcomeOf(move));
        rig.send(new MoveAckMessage(Rig.OTHER_SHARD, move, Move.Stage.UNPIN, Rig.REMOTE));
        assertEquals(MoveOutcome.MADE, outcomeOf(move));
    }

    @Test
    void aSecondMoveIsProvenWhileItWaitsForTheBirthplaceAndLaterMovesLeaveItPinned() {
        upgrade();
        long copy = arrive(1);
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 2, Move.Stage.DROP, 2));
        assertTrue(rig.follower.hasTransitPins());
        rig.send(new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.PROVE, 0));
        salvage(NONE, OTHER);
        assertEquals(Map.of(remote(1), copy), offers(FoundingPhase.RELINK));
    }

    @Test
    void aMoveThatFindsItsObjectAlreadyThereProvesTheEarlierOne() {
        upgrade();
        long copy = arrive(1);
        rig.results(new Writer().code(Op.MIGRATE).i64(copy).i64(remote(1)).u16(Rig.SHARD));
        salvage(NONE, OTHER);
        assertEquals(Map.of(remote(1), copy), offers(FoundingPhase.RELINK));
    }

    @Test
    void aMemberGivesNoHintThatASalvageMayYetOverrule() {
        upgrade();
        long[] moved = {rig.allocate()};
        migrate(moved[0], moved[0]);
        rig.acknowledgeMoves();
        assertArrayEquals(
                new long[] {moved[0], Rig.REMOTE}, rig.follower.hintsFor(moved).pairs());
        salvage(THIS, NONE);
        assertArrayEquals(new long[0], rig.follower.hintsFor(moved).pairs());
        offers(FoundingPhase.RELINK);
        assertTrue(relinks(moved[0], remote(1)));
        rig.send(new StepMessage(++step, FoundingPhase.SURVEY));
        assertArrayEquals(
                new long[] {moved[0], remote(1)}, rig.follower.hintsFor(moved).pairs());
    }

    @Test
    void aShardThatHasGoneBackRelinksAnIdWhoseSlotHasAnEarlierObject() {
        upgrade();
        long earlier = rig.allocate(remote(9));
        goBack();
        assertTrue(relinks(earlier + 2, remote(2)) && relinks(earlier + 1, remote(1)));
        rig.restartFollower();
        assertArrayEquals(new long[] {remote(9)}, rig.follower.edges(targetOf(earlier)));
        assertEquals(remote(1), targetOf(earlier + 1));
        assertEquals(remote(2), targetOf(earlier + 2));
        assertFalse(rig.follower.contains(earlier + 3));
    }

    @Test
    void anObjectThatHasMadeWayDoesSoAgainIfItsNewSlotIsWanted() {
        upgrade();
        long earlier = rig.allocate(remote(9));
        goBack();
        assertTrue(relinks(earlier + 1, remote(1)));
        long second = Refs.of(Rig.SHARD, Refs.slot(targetOf(earlier)), Refs.generation(earlier));
        assertTrue(relinks(second, remote(2)));
        assertArrayEquals(new long[] {remote(2)}, rig.follower.edges(second));
        assertArrayEquals(new long[] {remote(9)}, rig.follower.edges(targetOf(earlier)));
    }

    @Test
    void anIdThatSharesASlotMovesOnByItselfAndKeepsTheSlotUntilItIsGarbage() {
        upgrade();
        long earlier = rig.allocate();
        long holder = rig.allocate(Refs.NULL);
        rig.setRoot(holder);
        goBack();
        assertTrue(relinks(earlier + 1, remote(1)));
        long body = targetOf(earlier);
        open();

        Writer shorten = new Writer();
        new MoveMessage(Rig.OTHER_SHARD, 1, Move.Stage.SHORTEN, 0).write(shorten);
        rig.fromOtherShard(
                MessageType.MOVE, shorten.i64(earlier + 1).i64(remote(1)).i64(remote(2)));
        rig.setRef(holder, 0, earlier + 1);
        censusAfterCycle(1);
        assertEquals(remote(2), targetOf(earlier + 1));
        assertEquals(body, targetOf(earlier));

        rig.setRef(holder, 0, Refs.NULL);
        censusAfterCycle(2);
        assertArrayEquals(new long[] {holder}, rig.follower.objects());
    }

    @Test
    void ofTwoIdsInASlotOnlyThatWhoseCopyIsLostIsPruned() {
        upgrade();
        long first = rig.allocate();
        long second = rig.allocate();
        goBack();
        assertTrue(relinks(first, remote(1)) && relinks(first + 1, remote(2)));
        assertTrue(relinks(second, remote(3)) && relinks(second + 1, remote(4)));
        rig.send(new StepMessage(++step, FoundingPhase.PRUNE));
        rig.send(new StepMessage(step, FoundingPhase.PRUNE));
        long token = ProbeMessage.read(rig.sent(MessageType.PROBE).getFirst()).token();
        rig.send(new ProbeAckMessage(Rig.OTHER_SHARD, token, new long[] {remote(1), remote(4)}));
        assertArrayEquals(new long[] {first + 1, second}, rig.follower.objects());
        assertEquals(remote(2), targetOf(first + 1));
        assertEquals(remote(3), targetOf(second));
    }

    @Test
    @KnownBug("salvage-loses-unproven-migrant")
    void aPartOfACollectionMakesWayToo() {
        upgrade();
        long part = rig.results(new Writer()
                        .code(Op.ALLOCATE)
                        .i64(ObjectLayout.header(ObjectLayout.FIRST_RESERVED_TYPE, 0, 0, 0)))
                .i64();
        goBack();
        assertTrue(relinks(part + 1, remote(2)) && rig.follower.contains(part));
    }

    @Test
    void anEmptiedShardRelinksEveryIdOfASlotInAnyOrder() {
        upgrade();
        salvage(NONE, THIS);
        offers(FoundingPhase.RELINK);
        long first = Refs.of(Rig.SHARD, 5000, 3);
        for (int i : new int[] {1, 2, 0}) assertTrue(relinks(first + i, remote(1 + i)));
        for (int i = 0; i < 3; i++) assertEquals(remote(1 + i), targetOf(first + i));

        List<Referrer> found = new ArrayList<>();
        rig.leader.findReferrers(new long[] {remote(3)}, found::addAll);
        rig.settle();
        assertEquals(List.of(first + 2), found.stream().map(Referrer::holder).toList());
    }

    @Test
    @KnownBug("shared-slot-keeps-garbage")
    void anObjectThatHasMadeWayIsFreedThoughTheOtherIdOfItsSlotLives() {
        upgrade();
        long earlier = rig.allocate();
        long holder = rig.allocate(Refs.NULL);
        rig.setRoot(holder);
        goBack();
        assertTrue(relinks(earlier + 1, remote(1)));
        long body = targetOf(earlier);
        open();
        rig.setRef(holder, 0, earlier + 1);
        for (int cycle = 1; cycle <= 3; cycle++) censusAfterCycle(cycle);
        assertFalse(rig.follower.contains(body));
    }

    @Test
    void aShardThatHasGoneBackGivesUpItsOldStateOfTheObjectButNoOtherObject() {
        upgrade();
        long moved = rig.allocate();
        long other = rig.allocate();
        salvage(THIS, NONE);
        offers(FoundingPhase.RELINK);
        assertTrue(relinks(moved, remote(1)));
        assertFalse(relinks(other - 1, remote(2)), "an id from before the slot's object had been freed");
        assertArrayEquals(new long[0], rig.follower.edges(other));
        assertTrue(rig.follower.contains(other));
        offers(FoundingPhase.RELINK_OLDER);
        assertFalse(relinks(moved, remote(3)), "a shard that has lost writes may have a copy that had moved on");
        assertArrayEquals(new long[] {remote(1)}, rig.follower.edges(moved));
    }

    @Test
    void aShardThatHasLostNothingBringsNoGarbageBack() {
        upgrade();
        salvage(OTHER, NONE);
        offers(FoundingPhase.RELINK);
        assertFalse(relinks(Refs.of(Rig.SHARD, 5, 1), remote(1)));
    }

    private static long remote(int slot) {
        return Refs.of(Rig.OTHER_SHARD, slot, 1);
    }

    private void changeMap(UnaryOperator<ClusterMap> change) {
        ClusterMap map = rig.context.routes().map();
        rig.context.routes().update(change.apply(map).withVersion(map.version() + 1));
        rig.failOver();
        rig.settle();
    }

    private void upgrade() {
        changeMap(map -> map.withProtocol(VersionRange.SPOKEN.newest()));
    }

    private void salvage(int[] older, int[] emptied) {
        changeMap(map -> map.withAncestry(new Ancestry(map.ancestry().era() + 1, 0, 0, true, older, emptied)));
        offers(FoundingPhase.DROP);
        offers(FoundingPhase.SETTLE);
    }

    private void open() {
        rig.send(new StepMessage(++step, FoundingPhase.SURVEY));
        changeMap(map -> map.withAncestry(new Ancestry(1, 0, 0, false, THIS, NONE)));
        rig.startAnotherProgram();
    }

    private void goBack() {
        salvage(THIS, NONE);
        offers(FoundingPhase.RELINK);
    }

    private long targetOf(long id) {
        Writer image = new Writer();
        rig.follower.copyImage(id, image);
        assertEquals(ObjectLayout.header(ObjectLayout.FORWARDER, 1, 0, 0), Bytes.i64(image.array(), 0));
        return Bytes.i64(image.array(), ObjectLayout.refOffset(0));
    }

    /** Returns the copy of the object whose slot is the move's number. */
    private long arrive(int move) {
        Writer body = new Writer();
        new MoveMessage(Rig.OTHER_SHARD, move, Move.Stage.SAVE, 0).write(body);
        body.i64(ObjectLayout.header(0, 1, 0, 0)).i64(Refs.NULL);
        rig.fromOtherShard(MessageType.MOVE, rig.leader.protocol() >= 10 ? body.i64(remote(move)) : body);
        return MoveAckMessage.read(rig.sent(MessageType.MOVE_ACK).getLast()).copy();
    }

    /** Takes the next step, and refuses whatever is offered in it. Returns the copies, by their ids. */
    private Map<Long, Long> offers(FoundingPhase phase) {
        Map<Long, Long> offered = new TreeMap<>();
        step++;
        rig.send(new StepMessage(step, phase));
        rig.send(new StepMessage(step, phase));
        for (Reader frame : rig.sent(MessageType.RELINK)) {
            RelinkMessage found = RelinkMessage.read(frame);
            for (int i = 0; i < found.ids().length; i++) offered.put(found.ids()[i], found.copies()[i]);
            rig.send(new ProbeAckMessage(Rig.OTHER_SHARD, found.token(), found.ids()));
        }
        rig.send(new StepMessage(step, phase));
        assertEquals(1, rig.sent(MessageType.STEP_DONE).size());
        return offered;
    }

    private boolean relinks(long id, long copy) {
        rig.send(new RelinkMessage(Rig.OTHER_SHARD, step, 1, new long[] {id}, new long[] {copy}));
        return ProbeAckMessage.read(rig.sent(MessageType.PROBE_ACK).getFirst()).absent().length == 0;
    }

    private boolean takesId(long id, long copy) {
        rig.send(new CensusMessage(Rig.OTHER_SHARD, 1, new Forwardings(new long[] {id, copy})));
        return ProbeAckMessage.read(rig.sent(MessageType.PROBE_ACK).getFirst()).absent().length == 0;
    }

    private long migrate(long object, long id) {
        return rig.results(new Writer().code(Op.MIGRATE).i64(object).i64(id).u16(Rig.OTHER_SHARD))
                .i64();
    }

    private MoveOutcome outcomeOf(long move) {
        rig.submit(
                MessageType.READ,
                List.of(new Writer().code(Op.GET_MOVE).i64(move).toArray()));
        rig.settle();
        Reader reply = rig.nextReply();
        assertEquals(Outcome.OK, Outcome.read(reply));
        return MoveOutcome.read(Reader.of(reply.bytes()));
    }

    private List<CensusMessage> censusAfterCycle(int cycle) {
        rig.barrierOn(cycle);
        rig.trace(cycle);
        rig.acknowledgeMarks();
        rig.command(new GcCommand.Sweep(cycle));
        return rig.sent(MessageType.CENSUS).stream().map(CensusMessage::read).toList();
    }
}
