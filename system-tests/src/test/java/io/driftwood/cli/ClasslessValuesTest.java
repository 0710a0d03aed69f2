package io.driftwood.cli;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpectationException;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.PlainField;
import io.driftwood.client.typed.PlainRecord;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.EmbeddedCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The corners of values that are read from JSON, as an import's and Python's are. {@link ValueRulesTest} has the main rules. */
class ClasslessValuesTest {
    @HeapName("State")
    sealed interface State {}

    @HeapName("Booked")
    record Booked(long day, String note) implements State {}

    @HeapName("Cancelled")
    record Cancelled(long day, String reason) implements State {}

    @HeapName("Sample")
    record Sample(
            long count,
            float rate,
            BigInteger balance,
            Set<Float> rates,
            Set<byte[]> seals,
            Map<Integer, String> names,
            ZonedDateTime due,
            State state,
            Booked booked) {}

    @HeapName("Rate")
    record Rate(float value, int cents) {}

    @HeapName("Rate")
    record OneOfRates(double value, long cents) implements AnyRate {}

    @HeapName("Spot")
    record Spot(long cents, String desk) implements AnyRate {}

    @HeapName("Capped")
    record Capped(double value, long cents, long cap) implements AnyRate {}

    sealed interface AnyRate {}

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofMinutes(1)));
    private final Schema schema = Schema.declare(heap, Sample.class, Rate.class);
    private final TypedScope scope = schema.scope();
    private final HeapMap<String, Sample> samples = HeapMap.open(schema, "samples", String.class, Sample.class);

    private final MapLines lines = MapLines.open(heap, "samples");
    private final ValueReader reader = new ValueReader(lines.types(), false, false, (_, _) -> {
        throw new AssertionError();
    });

    @AfterEach
    void stop() {
        heap.close();
        cluster.close();
    }

    private static Object tree(String json) {
        try {
            return Json.TREES.readValue(json.replace('\'', '"'));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Sample put(String json) {
        lines.map().entries.put(scope, "k", reader.record("value", "Sample", tree(json)));
        return requireNonNull(samples.get(scope, "k"));
    }

    private View stored() {
        return scope.raw().read(requireNonNull(samples.handle(scope, "k")).ref());
    }

    private boolean holds(String component, String json) {
        HeapTypes types = lines.types().current();
        HeapTypes.Declared sample = requireNonNull(types.named("Sample"));
        PlainField field = new PlainField(types, sample, sample.positionOf(component));
        Ref object = stored().ref();
        try {
            scope.update(tx -> field.expect(tx.raw(), object, reader.value(field, tree(json))));
            return true;
        } catch (ExpectationException differs) {
            return false;
        }
    }

    @Test
    void aWholeNumberIsStoredExactlyOrRefused() {
        assertEquals(1_000_000_000_000_000_000L, put("{'count':1e18}").count());
        assertEquals(BigInteger.TEN.pow(3000), put("{'balance':1e3000}").balance());
        String manyDigits = "{'count':'" + "1".repeat(3_000_000) + "'}";
        for (String json : List.of(
                "{'count':4.611686018427388e18}",
                "{'balance':1e999999999}",
                "{'balance':1e30000000}",
                "{'balance':1e-999999999}",
                manyDigits))
            assertThrows(BadArgumentException.class, () -> reader.record("value", "Sample", tree(json)));
    }

    @Test
    void aSetHasEachElementOnceAndAMapEachKey() {
        Sample read = put("{'rates':[0.1,0.10000000149],'seals':['AA==','AA==']}");
        assertEquals(2, read.seals().size());
        assertTrue(lines.lineOf(lines.map().entries.stream(scope).findAny().orElseThrow())
                .toString()
                .contains("[0.10000000149011612]"));
        samples.put(scope, "k", read);
        assertThrows(BadArgumentException.class, () -> put("{'names':{'1':'a','01':'b'}}"));
    }

    @Test
    void anExpectationHoldsForAnyFormOfItsValue() {
        ZonedDateTime due = ZonedDateTime.parse("2027-01-09T08:30+01:00[Europe/Oslo]");
        samples.put(
                scope,
                "k",
                new Sample(
                        1,
                        0.1f,
                        BigInteger.valueOf(1000),
                        Set.of(0.1f, 2f),
                        Set.of(),
                        Map.of(),
                        due,
                        new Booked(3, "late"),
                        new Booked(0, "")));
        assertTrue(holds("rate", "0.1") && holds("rates", "[2,0.1]") && holds("balance", "1000.0"));
        assertTrue(holds("due", "'2027-01-09T07:30Z[Europe/Oslo]'") && holds("state", "{'@type':'Booked','day':3}"));
        assertFalse(holds("rate", "0.2") || holds("rates", "[2]") || holds("balance", "1001"));
        assertFalse(holds("state", "{'@type':'Cancelled','day':3}") || holds("state", "{'@type':'Booked','day':4}"));
    }

    @Test
    void aNestedRecordIsChangedForAnotherOnlyByAWriterThatKnowsAllOfIt() {
        put("{'state':{'@type':'Booked','day':3,'note':'late'}}");
        String cancel = "{'state':{'@type':'Cancelled','day':4%s}}";
        for (String rest : List.of("", ",'reason':'','@knows':{'Cancelled':[]}", ",'@knows':{'Booked':['day']}"))
            assertThrows(WrongTypeException.class, () -> put(cancel.formatted(rest)));
        assertEquals(new Booked(3, "late"), put("{}").state());
        assertEquals(
                new Cancelled(4, ""),
                put(cancel.formatted(",'@knows':{'Booked':['day','note']}")).state());
        assertEquals(
                new Booked(5, ""),
                put("{'state':{'@type':'Booked','day':5,'note':''}}").state());
    }

    @Test
    void aNestedValueWithNoTypeIsOfTheRecordThatItReplaces() {

        lines.map()
                .entries
                .put(
                        scope,
                        "k",
                        reader.record(
                                "value", "Sample", tree("{'booked':{'@type':'Cancelled','day':1,'reason':'fog'}}")));
        lines.map().entries.put(scope, "k", reader.record("value", "Sample", tree("{'booked':{'day':2}}")));
        assertThrows(
                WrongTypeException.class,
                () -> lines.map()
                        .entries
                        .put(scope, "k", reader.record("value", "Sample", tree("{'booked':{'note':''}}"))));
        assertTrue(holds("booked", "{'@type':'Cancelled','day':2,'reason':'fog'}"));
    }

    @Test
    void aToolThatHasBeenRunningLearnsOfAWideningAndOfANewRecord() {
        HeapMap.open(schema, "rates", String.class, Rate.class).close();
        try (MapLines plain = MapLines.open(heap, "rates")) {
            PlainRecord early = reader.record("value", "Rate", tree("{'cents':7}"));
            assertThrows(
                    BadArgumentException.class, () -> reader.record("value", "Rate", tree("{'cents':5000000000}")));
            Schema wider = Schema.declare(heap, AnyRate.class);
            var any = HeapMap.open(wider, "rates", String.class, AnyRate.class);
            any.put(wider.scope(), "spot", new Spot(1, "Hull"));
            plain.map().entries.put(scope, "spot", early);
            assertEquals(new Spot(7, "Hull"), any.get(wider.scope(), "spot"));
            plain.map()
                    .entries
                    .put(scope, "wide", reader.record("value", "Rate", tree("{'value':0.1,'cents':5000000000}")));
            assertEquals(new OneOfRates(0.1, 5_000_000_000L), any.get(wider.scope(), "wide"));
        }
    }

    /** The wider program declared before notes were kept, and the narrower one is the first to declare since. */
    @Test
    void aFloatThatMayHaveBeenWidenedUnnoticedKeepsItsDigits() {
        Schema wider = Schema.declare(heap, AnyRate.class);
        var any = HeapMap.open(wider, "rates", String.class, AnyRate.class);
        ValueRulesTest.dropNotes(heap);
        Schema.declare(heap, Rate.class);
        assertTrue(new OrderWriter.Import(heap)
                .put("rates", "k", Map.of("@type", "Rate", "value", 0.1, "cents", 1L << 40)));
        assertEquals(new OneOfRates(0.1, 1L << 40), any.get(wider.scope(), "k"));
    }

    @Test
    void aWholeValueWithNoTypeIsNotTakenForAPartOfAnotherRecord() {
        HeapMap.open(schema, "rates", String.class, Rate.class).close();
        Schema wider = Schema.declare(heap, AnyRate.class);
        HeapMap.open(wider, "rates", String.class, AnyRate.class).put(wider.scope(), "k", new Capped(1, 2, 3));
        assertFalse(new OrderWriter.Import(heap).put("rates", "k", Map.of("value", 4, "cents", 5)));
        assertTrue(new OrderWriter.Import(heap).put("rates", "k", Map.of("value", 4)));
    }

    @Test
    void aReadingFromBeforeAWideningDropsNoElement() {
        HeapTypes types = lines.types().current();
        HeapTypes.Declared sample = requireNonNull(types.named("Sample"));
        List<Double> alike = List.of(20000000.25, 20000000.75);
        assertEquals(alike, types.withoutRepeats(sample.types().get(sample.positionOf("rates")), alike));
    }

    @Test
    void equalArraysInASetAreCounted() {
        put("{'seals':['AA==','AA==']}");
        assertTrue(holds("seals", "['AA==','AA==']"));
        assertFalse(holds("seals", "['AA==']"));
    }

    @Test
    void storedObjectsAreEqualInAnyOrderAndWithEmptyFields() {
        HeapTypes types = lines.types().current();
        put("{'rates':[1,2],'names':[[1,'a'],[2,'b']]}");
        View first = stored();
        put("{'rates':[2,1],'names':[[2,'b'],[1,'a']],'seals':[]}");
        assertTrue(types.holdEqualValues(first, scope.raw()::read, stored(), scope.raw()::read));
        put("{'names':[[2,'a'],[1,'b']]}");
        assertFalse(types.holdEqualValues(first, scope.raw()::read, stored(), scope.raw()::read));
    }
}
