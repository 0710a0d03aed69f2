package io.driftwood.client.typed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Ref;
import java.util.List;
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
        List<String> fields =
                layout.slots.stream().map(RecordLayout.Slot::declaration).toList();
        var entry = new TypeRegistry.Entry(RecordLayout.nameOf(Port.class), false, 8, fields);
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
        var entry = new TypeRegistry.Entry(
                "Tour",
                true,
                1,
                List.of(RecordLayout.of(Tour.class).slots.get(0).declaration()));
        assertEquals(line, new String(entry.toBytes(), UTF_8));
        assertEquals(entry, TypeRegistry.Entry.parse(line));
        assertEquals(0xF006, Lists.TYPE);
    }

    @Test
    void eachComponentTakesTheNextFieldOfItsRow() {
        assertEquals(
                List.of(0, 0, 0, 1, 1, 2, 1, 3),
                layout.slots.stream().map(RecordLayout.Slot::number).toList());
        var rows = layout.encode(new Port(null, 5, "é", -1, null, true, new byte[] {7}, 1.5));
        assertEquals(2, rows.refs().length);
        assertArrayEquals(new long[] {5, -1, 1, 0x3FF8000000000000L}, rows.longs());
        assertArrayEquals(new byte[][] {{(byte) 0xC3, (byte) 0xA9}, {7}}, rows.bytes());
    }
}
