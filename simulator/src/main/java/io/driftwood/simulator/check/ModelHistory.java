package io.driftwood.simulator.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The history of some thousands of numbered cells, which start at 0, taken as one state. A call is a little program over them: what
 * it was told, as conditions, and what it did, as changes, in the order in which they came. So a transaction is judged with its own
 * writes, and an order that explains the history is strictly serializable.
 */
public final class ModelHistory extends LinearizableHistory<ModelHistory.Memory> {
    private static final int PAGE_CELLS = 64;
    private static final long[] EMPTY_PAGE = new long[PAGE_CELLS];

    private int cellCount;

    /** The cells at one instant. Pages are shared between instants, and two with the same digest are taken to be the same. */
    record Memory(long[][] pages, long digest) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Memory that && digest == that.digest;
        }

        @Override
        public int hashCode() {
            return Long.hashCode(digest);
        }
    }

    /** The cells as one call meets and changes them. */
    public static final class Cells {
        private final Memory before;
        private long[][] pages;
        private long digest;
        final BitSet read = new BitSet();
        final BitSet written = new BitSet();

        private Cells(Memory before) {
            this.before = before;
            pages = before.pages;
            digest = before.digest;
        }

        public long get(int cell) {
            read.set(cell);
            return page(pages, cell)[cell % PAGE_CELLS];
        }

        public void set(int cell, long value) {
            written.set(cell);
            long[] page = page(pages, cell);
            int number = cell / PAGE_CELLS;
            if (pages == before.pages || number >= pages.length)
                pages = Arrays.copyOf(pages, Math.max(pages.length, number + 1));
            if (page == page(before.pages, cell)) page = pages[number] = page.clone();
            digest ^= mix(cell, page[cell % PAGE_CELLS]) ^ mix(cell, value);
            page[cell % PAGE_CELLS] = value;
        }

        private static long[] page(long[][] pages, int cell) {
            int number = cell / PAGE_CELLS;
            return number < pages.length && pages[number] != null ? pages[number] : EMPTY_PAGE;
        }

        private static long mix(int cell, long value) {
            long bits = (value + 0x632BE59BD9B4E019L * (cell + 1)) * 0x9E3779B97F4A7C15L;
            bits = (bits ^ (bits >>> 32)) * 0xBF58476D1CE4E5B9L;
            return bits ^ (bits >>> 29);
        }
    }

    /** @param step changes the cells, or says whether they are as the caller was told */
    private record Line(String text, Predicate<Cells> step, boolean changes) {}

    /** A plain call, or the latest attempt of a transaction. */
    public final class Call extends Step {
        private static final int LINES_SHOWN = 12;

        private final String who;
        private final List<Line> lines = new ArrayList<>();

        /** The lines from here on are those of a request whose answer has yet to come. */
        private int settled;

        private boolean isUndone;

        private Call(String who) {
            this.who = who;
        }

        private Call(Call during) {
            super(during);
            this.who = during.who;
        }

        /** A change that is about to be asked for. Until {@link #settle}, conditions are of the state before it. */
        public void intend(String text, Consumer<Cells> change) {
            Predicate<Cells> step = cells -> {
                change.accept(cells);
                return true;
            };
            lines.add(new Line(text, step, true));
        }

        public void expect(String text, Predicate<Cells> condition) {
            lines.add(settled++, new Line(text, condition, false));
        }

        /** A condition on the state before all of the call. */
        public void expectFirst(String text, Predicate<Cells> condition) {
            lines.addFirst(new Line(text, condition, false));
            settled++;
        }

        public void settle() {
            settled = lines.size();
        }

        /** Forgets all that it has done, for another attempt. */
        public void restart() {
            lines.clear();
            settled = 0;
        }

        /** Where its next line will be. */
        public int mark() {
            return lines.size();
        }

        /** Forgets the lines from a mark on, since the request's condition did not hold. */
        public void rewind(int mark) {
            lines.subList(mark, lines.size()).clear();
            settled = mark;
        }

        /** A transaction whose body threw. It has no effect, but all that it saw must still be of one instant. */
        public void undo() {
            isUndone = true;
        }

        public void answered() {
            end();
        }

        /** Something that was so at an instant of its own, between this call's beginning and now. */
        public void sawMeanwhile(String text, Predicate<Cells> condition) {
            Call look = add(new Call(this));
            look.expect(text, condition);
            look.answered();
        }

        /** Gives the first line that does not hold, or -1. The cells then say what that line read. */
        private int run(Cells cells) {
            BitSet readBefore = new BitSet();
            for (int i = 0; i < lines.size(); i++) {
                if (!lines.get(i).step.test(cells)) return i;
                readBefore.or(cells.read);
                cells.read.clear();
            }
            cells.read.or(readBefore);
            return -1;
        }

        @Override
        boolean fits(Memory state) {
            return run(new Cells(state)) < 0;
        }

        @Override
        Memory after(Memory state) {
            Cells cells = new Cells(state);
            run(cells);
            return new Memory(cells.pages, cells.digest);
        }

        /** The cells that its first false condition reads. */
        BitSet misread(Memory state) {
            Cells cells = new Cells(state);
            run(cells);
            return cells.read;
        }

        /** What it would do if its conditions held. */
        Cells changesAlone(Memory state) {
            Cells cells = new Cells(state);
            for (Line line : lines)
                if (line.changes && !isUndone) {
                    var _ = line.step.test(cells);
                }
            return cells;
        }

        @Override
        boolean onlyLooks() {
            for (Line line : lines) if (line.changes) return isUndone;
            return true;
        }

        /** A call that has no answer can be put off past any other with which it shares no cell, and for ever. */
        @Override
        boolean mayHaveToPrecede(Step step, Memory state) {
            Cells own = new Cells(state);
            run(own);
            Cells other = new Cells(state);
            if (((Call) step).run(other) >= 0) return own.written.intersects(other.read);
            return other.written.intersects(own.read) || other.written.intersects(own.written);
        }

        @Override
        String describe(Memory state) {
            int wrong = run(new Cells(state));
            return wrong < 0 ? toString() : this + ", but not: " + lines.get(wrong).text;
        }

        @Override
        public String toString() {
            List<String> shown =
                    lines.stream().limit(LINES_SHOWN).map(Line::text).toList();
            return who + " " + shown + (lines.size() > LINES_SHOWN ? " and more (" : " (") + span() + ")";
        }
    }

    public ModelHistory() {
        super(new Memory(new long[0][], 0));
    }

    @Override
    boolean findsAnOrderQuickly(List<Step> calls, BitSet done, Memory state) {
        return BackjumpingSearch.findsAnOrder(
                calls.stream().map(Call.class::cast).toList(), done, state);
    }

    /** Gives the first of so many cells that nothing has used. */
    public int newCells(int count) {
        cellCount += count;
        return cellCount - count;
    }

    public Call begin(String who) {
        return add(new Call(who));
    }
}
