package io.driftwood.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Codec;
import io.driftwood.client.typed.Codecs;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Retired;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B11: an index's keys follow from what is stored, whatever the writer's own record shows. */
class StoredIndexKeysTest extends IndexCase {
    StoredIndexKeysTest(Driftwood heap) {
        super(heap);
    }

    @Immutable
    record Permit(int number) {}

    record Seal(String code, Handle<Permit> permit) {}

    @Immutable
    @HeapName("Crate")
    record First(String owner) {}

    @Immutable
    @HeapName("Crate")
    record Second(String owner, String terminal, Seal seal) {}

    @Immutable
    @HeapName("Crate")
    @Retired(position = 1, field = "String owner")
    record Third(String terminal, @Nullable Seal seal) {}

    @Test
    void anOlderWriterKeepsUpIndexesOnComponentsThatItLacks() {
        Program<First> older = open(First.class);
        older.put("removed", new First("Acme"));
        Index<Second, String> byTerminal = Index.of("terminal", String.class, Second::terminal);
        Index<Second, Seal> bySeal = Index.of("seal", Seal.class, Second::seal);
        Program<Second> newer = open(Second.class, byTerminal, bySeal);
        Seal seal = new Seal("S-1", newer.scope().allocate(Permit.class, new Permit(1)));
        newer.put("replaced", new Second("Acme", "Hull", seal));
        older.put("replaced", new First("Birch"));
        older.map().putAsync(older.scope(), "added", new First("Cedar")).join();
        older.remove("removed");
        assertEquals(List.of("added", "replaced"), newer.within(byTerminal, Range.all()));
        assertEquals(List.of("added"), newer.find(byTerminal, ""));
        assertEquals(
                List.of(new Second("Birch", "Hull", seal)),
                newer.map()
                        .find(newer.scope(), bySeal, seal)
                        .map(HeapEntry::value)
                        .toList());
    }

    @Test
    void aWriterThatHasRetiredTheComponentKeepsItsIndexUp() {
        Index<First, String> byOwner = Index.of("owner", String.class, First::owner);
        Program<First> older = open(First.class, byOwner);
        older.put("a", new First("Acme"));
        Program<Third> newer = open(Third.class);
        newer.put("b", new Third("Hull", null));
        newer.remove("a");
        assertEquals(List.of("b"), older.within(byOwner, Range.all()));
    }

    @HeapName("Berth")
    record OldBerth(String port, int number) {}

    @HeapName("Berth")
    record NewBerth(String port, long number, String side) {}

    @Immutable
    @HeapName("Call")
    record OldCall(OldBerth berth) {}

    @Immutable
    @HeapName("Call")
    record NewCall(NewBerth berth) {}

    @Test
    void aKeyThatIsANestedRecordKeepsTheComponentsThatItWasBuiltWith() {
        Index<OldCall, OldBerth> byOld = Index.of("old", OldBerth.class, OldCall::berth);
        Index<NewCall, NewBerth> byNew = Index.of("new", NewBerth.class, NewCall::berth);
        Program<OldCall> older = open(OldCall.class, byOld);
        Program<NewCall> newer = open(NewCall.class, byNew);
        newer.put("a", new NewCall(new NewBerth("Hull", 1, "north")));
        older.put("b", new OldCall(new OldBerth("Hull", 2)));
        assertEquals(List.of("a"), older.find(byOld, new OldBerth("Hull", 1)));
        assertEquals(List.of("b"), newer.find(byNew, new NewBerth("Hull", 2, "")));
    }

    record Numbers(boolean a, byte b, short c, char d, int e, long f, float g, double h, Character i, Float j) {}

    record Times(Instant a, Duration b, LocalDate c, LocalTime d, LocalDateTime e) {}

    static final class AsText implements Codec<UUID> {
        @Override
        public byte[] encode(UUID value) {
            return value.toString().getBytes(UTF_8);
        }

        @Override
        public UUID decode(byte[] bytes) {
            return UUID.fromString(new String(bytes, UTF_8));
        }
    }

    @Immutable
    @Codecs(AsText.class)
    record Coded(UUID id, String note) {}

    record Mixed(Numbers a, Times b, BigInteger c, BigDecimal d, UUID e, byte[] f, NewMode g) {}

    @Immutable
    record Holder(Mixed key, char letter, boolean flag, float share, List<Handle<Permit>> permits) {}

    @Test
    void aStoredComponentOfEachTypeIsFoundByTheKeyThatWasPut() {
        Index<Holder, Mixed> byKey = Index.of("key", Mixed.class, Holder::key);
        Index<Holder, Character> byLetter = Index.of("letter", Character.class, Holder::letter);
        Index<Holder, Boolean> byFlag = Index.of("flag", Boolean.class, Holder::flag);
        Index<Holder, Float> byShare = Index.of("share", Float.class, Holder::share);
        Index<Holder, Handle> byPermit = Index.ofEach("permit", Handle.class, Holder::permits);
        Program<Holder> program = open(Holder.class, byKey, byLetter, byFlag, byShare, byPermit);
        Handle<Permit> permit = program.scope().allocate(Permit.class, new Permit(1));
        Mixed key = new Mixed(
                new Numbers(true, (byte) -1, (short) 2, 'c', 4, 5, 0.1f, 0.2, 'd', 0.3f),
                new Times(Instant.EPOCH, Duration.ofNanos(7), LocalDate.EPOCH, LocalTime.NOON, LocalDateTime.MAX),
                BigInteger.TEN,
                new BigDecimal("1.50"),
                new UUID(1, 2),
                new byte[] {0, 1},
                NewMode.AIR);
        program.put("a", new Holder(key, 'x', true, 0.1f, List.of(permit)));
        assertEquals(List.of("a"), program.find(byKey, key));
        assertEquals(List.of("a"), program.find(byLetter, 'x'));
        assertEquals(List.of("a"), program.find(byFlag, true));
        assertEquals(List.of("a"), program.find(byShare, 0.1f));
        assertEquals(List.of("a"), program.find(byPermit, permit));
    }

    @Test
    void aComponentWithACodecIsNoKeyButAMapThatHasOneOpensWhole() {
        var refusal = assertThrows(
                DeclarationException.class, () -> open(Coded.class, Index.of("id", UUID.class, Coded::id)));
        assertTrue(String.valueOf(refusal.getMessage()).contains("only a Codec can read"), refusal::getMessage);
        Coded coded = new Coded(new UUID(3, 4), "note");
        Program<Coded> earlier = open(
                Coded.class, Index.<Coded, String>on("id", String.class, "note").covering());
        earlier.put("a", coded);
        earlier.redeclare("id from id by UUID");
        Program<Coded> program = open(Coded.class);
        assertEquals(coded, program.map().get(program.scope(), "a"));
        assertThrows(DeclarationException.class, () -> program.remove("a"));
        assertTrue(program.map().dropIndex("id"));
        program.remove("a");
    }

    @HeapName("Mode")
    enum OldMode {
        SEA
    }

    @HeapName("Mode")
    enum NewMode {
        SEA,
        AIR
    }

    @Immutable
    @HeapName("Leg")
    record OldLeg(String port, OldMode mode) {}

    @Immutable
    @HeapName("Leg")
    record NewLeg(String port, NewMode mode) {}

    @BeforeEach
    void declareTheOlderEnumFirst() {
        Schema.declare(heap, OldMode.class);
    }

    @Test
    void anOlderProgramRemovesAndReplacesEntriesThatItCannotRead() {
        Program<OldLeg> older = open(OldLeg.class, Index.of("port", String.class, OldLeg::port));
        Index<NewLeg, String> byPort = Index.of("port", String.class, NewLeg::port);
        Program<NewLeg> newer = open(NewLeg.class, byPort);
        for (String key : List.of("a", "b")) newer.put(key, new NewLeg("Hull", NewMode.AIR));
        older.remove("a");
        older.put("b", new OldLeg("Oslo", OldMode.SEA));
        assertEquals(List.of(), newer.find(byPort, "Hull"));
        assertEquals(List.of("b"), newer.find(byPort, "Oslo"));
    }

    @Immutable
    @HeapName("Trip")
    record OldTrip(List<Integer> days, OldMode mode) {}

    @Immutable
    @HeapName("Trip")
    record NewTrip(List<Integer> days, NewMode mode) {}

    @Test
    void itLeavesNoneOfTheirKeysBehindHoweverLargeTheIndexIs() {
        List<Integer> days = IntStream.range(0, 1000).boxed().toList();
        Program<NewTrip> writer = open(NewTrip.class);
        for (int i = 0; i < 70; i++) writer.put("k" + i, new NewTrip(days, NewMode.AIR));
        Index<NewTrip, Integer> byDay = Index.ofEach("day", Integer.class, NewTrip::days);
        Program<NewTrip> newer = open(NewTrip.class, byDay);
        Program<OldTrip> older = open(OldTrip.class);
        older.remove("k1");
        older.map().removeAsync(older.scope(), "k2").join();
        older.put("k3", new OldTrip(List.of(1000), OldMode.SEA));
        assertEquals(67, newer.find(byDay, 999).size());
        assertEquals(List.of("k3"), newer.find(byDay, 1000));
        assertEquals(
                67 * 1000 + 1,
                newer.map().find(newer.scope(), byDay, Range.all()).count());
    }

    @Test
    void aTombstoneThatARemovalLeftIsNoEntry() {
        Index<NewLeg, String> byPort = Index.of("port", String.class, NewLeg::port);
        Program<NewLeg> program = open(NewLeg.class, byPort);
        program.put("a", new NewLeg("Hull", NewMode.AIR));
        Scope raw = program.scope().raw();
        View index = raw.read(requireNonNull(raw.getRef(program.map().ref(), 1)));
        program.remove("a");
        program.scope().update(tx -> tx.raw().putEntry(index.ref(), index.getBytes(1), 64, index.ref()));
        assertEquals(List.of(), open(NewLeg.class, byPort).find(byPort, "Hull"));
        assertEquals(0, program.map().find(program.scope(), byPort, "Hull").count());
        program.put("a", new NewLeg("Hull", NewMode.AIR));
        assertEquals(List.of("a"), program.find(byPort, "Hull"));
    }

    @Test
    void aKeyWithANewerConstantIsOfTheWrongType() {
        Schema schema = Schema.declare(heap, Permit.class);
        try (TypedScope scope = schema.scope();
                var older = HeapMap.create(schema, OldMode.class, Permit.class);
                var newer = HeapMap.open(schema, older.ref(), NewMode.class, Permit.class)) {
            newer.put(scope, NewMode.AIR, new Permit(1));
            assertThrows(WrongTypeException.class, () -> older.keys(scope).toList());
        }
    }
}
