package io.driftwood.client.typed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Golden bytes. Declarations and typed objects stay in users' heaps, so nothing rewrites these. */
class DeclarationFormatTest {
    private static final String DECLARATION = "Port;8;Handle<Port> next;long berths;String name;int cranes;Ref owner;"
            + "boolean open;byte[] chart;double depth";

    @HeapName("Port")
    record Port(
            @Nullable Handle<Port> next,
            long berths,
            String name,
            int cranes,
            @Nullable Ref owner,
            boolean open,
            byte[] chart,
            double depth) {}

    private final RecordLayout layout = RecordLayout.of(Port.class);

    @Test
    void aDeclarationIsALineOfText() {
        List<String> fields = layout.shape.declarations;
        var entry = new TypeRegistry.Entry(RecordShape.nameOf(Port.class), false, 8, fields);
        assertEquals(DECLARATION, new String(entry.toBytes(), UTF_8));
        assertEquals(entry, TypeRegistry.Entry.parse(DECLARATION));
        assertEquals("driftwood/types", TypeRegistry.ROOT);
        assertEquals(0xF010, TypeRegistry.FIRST_NUMBER);
    }

    @Immutable
    @HeapName("Tour")
    record Tour(List<Handle<Port>> calls) {}

    @Test
    void soIsThatOfAnImmutableRecordWithAList() {
        String line = "immutable Tour;1;List<Handle<Port>> calls";
        var entry = new TypeRegistry.Entry("Tour", true, 1, RecordShape.of(Tour.class).declarations);
        assertEquals(line, new String(entry.toBytes(), UTF_8));
        assertEquals(entry, TypeRegistry.Entry.parse(line));
        assertEquals(0xF006, Lists.TYPE);
    }

    @Test
    void eachComponentTakesTheNextFieldOfItsRow() {
        assertEquals(
                List.of(
                        "ref 0 null",
                        "long 0 5",
                        "bytes 0 c3a9",
                        "long 1 ffffffffffffffff",
                        "ref 1 null",
                        "long 2 1",
                        "bytes 1 07",
                        "long 3 3ff8000000000000"),
                fieldsOf(new Port(null, 5, "é", -1, null, true, new byte[] {7}, 1.5)));
    }

    @HeapName("Tide")
    enum Tide {
        HIGH,
        @HeapName("EBB")
        LOW
    }

    @HeapName("Berth")
    record Berth(int number, @Nullable String name, boolean free, float depth) {}

    @Retired(position = 2, field = "List<record Berth> old")
    record Call(
            @Nullable String note,
            @HeapName("state") Tide tide,
            List<Berth> berths,
            Map<UUID, Optional<BigDecimal>> dues,
            Set<Instant> times,
            LocalDate day,
            Duration stay,
            @Nullable Long tons,
            Optional<byte[]> seal) {}

    @Test
    void otherValuesAreTaggedBytes() {
        assertEquals(
                "String note;List<record Berth> old;enum Tide state;List<record Berth> berths;Map<UUID,Optional<BigDecimal>> dues;"
                        + "Set<Instant> times;LocalDate day;Duration stay;Long tons;Optional<byte[]> seal",
                String.join(";", RecordShape.of(Call.class).declarations));
        Call call = new Call(
                null,
                Tide.LOW,
                List.of(new Berth(-1, null, true, 2)),
                Map.of(new UUID(1, 2), Optional.of(new BigDecimal("2.50"))),
                Set.of(Instant.ofEpochSecond(64, 1)),
                LocalDate.ofEpochDay(3),
                Duration.ofSeconds(4),
                null,
                Optional.of(new byte[] {9}));
        assertEquals(
                List.of(
                        "bytes 0 ff",
                        "bytes 2 0506454242",
                        "bytes 3 0702070803010002040000000000000040",
                        "ref 1 null",
                        "bytes 4 07040d0100000000000000020000000000000009040400fa",
                        "bytes 5 07020a800102",
                        "bytes 6 0b06",
                        "bytes 7 0c0800",
                        "bytes 8 ",
                        "bytes 9 060209"),
                fieldsOf(call));
    }

    sealed interface Mooring {}

    @HeapName("B")
    record Buoy(long number) implements Mooring {}

    @HeapName("P")
    record Pier(long number) implements Mooring {}

    record Stay(List<Mooring> at) {}

    private static RecordLayout stayOfBuoys() {
        StoredForms forms = new StoredForms(Map.of(
                Stay.class,
                List.of("List<record B> at"),
                Buoy.class,
                List.of("long number"),
                Pier.class,
                List.of("long number")));
        return RecordLayout.of(Stay.class).inHeap(List.of(), at -> forms.of(RecordShape.nameOf(Stay.class), at));
    }

    @Test
    void aRecordThatHasBecomeOneOfSeveralStillGoesWithoutItsName() {
        assertEquals(
                List.of("bytes 0 0704" + "07020302" + "0e04050250" + "07020304", "ref 0 null"),
                fieldsOf(stayOfBuoys(), new Stay(List.of(new Buoy(1), new Pier(2)))));
    }

    private static List<String> fieldsOf(Record value) {
        return fieldsOf(RecordLayout.of(value.getClass()), value);
    }

    private static List<String> fieldsOf(RecordLayout layout, Record value) {
        List<String> fields = new ArrayList<>();
        layout.store(value, new Slot.Sink() {
            @Override
            public void setRef(int field, @Nullable Ref ref) {
                fields.add("ref " + field + " " + ref);
            }

            @Override
            public void setList(int field, Draft list) {
                fields.add("list " + field);
            }

            @Override
            public void setLong(int field, long bits) {
                fields.add("long " + field + " " + Long.toHexString(bits));
            }

            @Override
            public void setBytes(int field, byte[] bytes) {
                fields.add("bytes " + field + " " + HexFormat.of().formatHex(bytes));
            }
        });
        return fields;
    }
}
