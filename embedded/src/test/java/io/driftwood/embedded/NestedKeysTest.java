package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An index's key is a nested record, which two versions declare differently. */
class NestedKeysTest extends IndexCase {
    enum Side {
        LEFT
    }

    NestedKeysTest(Driftwood heap) {
        super(heap);
    }

    @Test
    void aValueThatLacksAPartOfTheKeyIsStoredWithNoKey() {
        @HeapName("Berth")
        record OldBerth(String port) {}
        @HeapName("Berth")
        record NewBerth(String port, @Nullable Side side) {}
        @Immutable
        @HeapName("Call")
        record OldCall(OldBerth at) {}
        @Immutable
        @HeapName("Call")
        record NewCall(NewBerth at) {}

        Program<OldCall> older = open(OldCall.class);
        older.put("a", new OldCall(new OldBerth("Hull")));
        Index<NewCall, NewBerth> byBerth = Index.of("at", NewBerth.class, NewCall::at);
        Program<NewCall> newer = open(NewCall.class, byBerth);
        older.put("b", new OldCall(new OldBerth("Hull")));
        newer.put("a", new NewCall(new NewBerth("Hull", Side.LEFT)));
        older.put("a", new OldCall(new OldBerth("Oslo")));
        assertEquals(List.of("a"), newer.within(byBerth, Range.all()));
        assertEquals(List.of("a"), newer.find(byBerth, new NewBerth("Oslo", Side.LEFT)));
        newer.remove("b");
        newer.put("c", new NewCall(new NewBerth("Hull", null)));
        assertEquals(List.of("a"), newer.within(byBerth, Range.all()));
    }

    @Test
    void eachProgramSearchesWithItsOwnWidthOfAnIntegerInTheKey() {
        @HeapName("Slot")
        record OldSlot(String ship, int bay, Side side) {}
        @HeapName("Slot")
        record NewSlot(String ship, long bay, Side side) {}
        @Immutable
        @HeapName("Box")
        record OldBox(OldSlot at) {}
        @Immutable
        @HeapName("Box")
        record NewBox(NewSlot at) {}

        Index<OldBox, OldSlot> oldOnWide = Index.of("wide", OldSlot.class, OldBox::at);
        Index<NewBox, NewSlot> newOnNarrow = Index.of("narrow", NewSlot.class, NewBox::at);
        open(OldBox.class, Index.of("narrow", OldSlot.class, OldBox::at));
        Program<NewBox> newer = open(NewBox.class, newOnNarrow, Index.of("wide", NewSlot.class, NewBox::at));
        Program<OldBox> older = open(OldBox.class, oldOnWide);
        older.put("a", new OldBox(new OldSlot("Ada", -1, Side.LEFT)));
        newer.put("b", new NewBox(new NewSlot("Ada", Integer.MAX_VALUE, Side.LEFT)));
        newer.put("c", new NewBox(new NewSlot("Bea", 2, Side.LEFT)));
        NewSlot beyond = new NewSlot("Ada", 1L << 40, Side.LEFT);
        assertEquals(List.of("a"), newer.find(newOnNarrow, new NewSlot("Ada", -1, Side.LEFT)));
        assertEquals(List.of(), newer.find(newOnNarrow, beyond));
        assertEquals(List.of("a", "b"), newer.within(newOnNarrow, Range.below(beyond)));
        assertEquals(List.of("c"), newer.within(newOnNarrow, Range.atLeast(beyond)));
        assertEquals(List.of("a", "b"), newer.within(newOnNarrow, Range.withFirst(NewSlot.class, "Ada")));
        assertEquals(List.of("c"), older.find(oldOnWide, new OldSlot("Bea", 2, Side.LEFT)));
    }

    @Test
    void aProgramThatHasWidenedAFloatInTheKeyOpensTheIndex() {
        @HeapName("Depth")
        record OldDepth(float metres) {}
        @HeapName("Depth")
        record NewDepth(double metres) {}
        @Immutable
        @HeapName("Dock")
        record OldDock(OldDepth depth) {}
        @Immutable
        @HeapName("Dock")
        record NewDock(NewDepth depth) {}

        open(OldDock.class, Index.of("depth", OldDepth.class, OldDock::depth));
        assertDoesNotThrow(() -> open(NewDock.class, Index.of("depth", NewDepth.class, NewDock::depth)));
    }
}
