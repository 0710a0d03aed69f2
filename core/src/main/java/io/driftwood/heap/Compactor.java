package io.driftwood.heap;

import java.util.function.IntConsumer;

/**
 * Makes the memory that one size of object has left idle useful to the others, or gives it back. It works in slices, and
 * in rounds of two steps. The first turns sparse runs into tables, which leaves holes in the pages that the runs were cut
 * from. The second goes over all the words, and empties the pages that are sparse then.
 */
final class Compactor {
    private static final int SLICE_BYTES = 48 << 10;

    /** What it counts as, in bytes copied, to look at a word or an object. */
    private static final int LOOK_BYTES = 32;

    /**
     * One dense run keeps its page, so to shrink the others only takes more memory until pages are emptied. A round
     * shrinks no more once it has taken this part of the heap.
     */
    private static final int ROUND_PART = 16;

    private enum Stage {
        IDLE,
        SHRINKING_RUNS,
        EMPTYING_PAGES
    }

    private final Words words;
    private final Pages pages;
    private final Cells cells;
    private final Bitmap live;
    private final IntConsumer beforeRebuild;

    private Stage stage = Stage.IDLE;
    private int nextRun;
    private int endRun;
    private long takenInRoundBytes;
    private int nextSlot;

    /** The most that the objects have needed since the last compaction. */
    private long peakBytes;

    /** The least waste since the last compaction, which could do nothing about so much. */
    private long stubbornBytes;

    /** @param beforeRebuild is told of a word whose free cells are about to be lost */
    Compactor(Words words, Pages pages, Cells cells, Bitmap live, IntConsumer beforeRebuild) {
        this.words = words;
        this.pages = pages;
        this.cells = cells;
        this.live = live;
        this.beforeRebuild = beforeRebuild;
    }

    /**
     * Whether the heap takes a quarter more than it has ever needed, as when one size grows while another has room to
     * spare. That must be mended at once, or the limit would not bound memory. The holes that a sweep has just left do
     * not count, since under steady churn they are about to be filled.
     */
    boolean isNeeded(long neededBytes) {
        peakBytes = Math.max(peakBytes, neededBytes);
        if (stage != Stage.IDLE) return true;
        stubbornBytes = Math.min(stubbornBytes, pages.residentBytes() - neededBytes);
        return isOver(5, pages.residentBytes() - peakBytes);
    }

    boolean isHalfIdle(long neededBytes) {
        return isOver(2, pages.residentBytes() - neededBytes);
    }

    private boolean isOver(int share, long wasteBytes) {
        long toleratedBytes = pages.residentBytes() / share + (1 << 20);
        return wasteBytes > toleratedBytes && wasteBytes - stubbornBytes > toleratedBytes / 4;
    }

    void slice(long neededBytes) {
        if (stage == Stage.IDLE) {
            nextRun = 0;
            endRun = words.count();
            beginRound();
        }
        if (stage == Stage.SHRINKING_RUNS) shrinkRuns();
        else if (pages.chooseSparse()) emptyPages(neededBytes);
    }

    private void beginRound() {
        stage = Stage.SHRINKING_RUNS;
        takenInRoundBytes = 0;
    }

    private void shrinkRuns() {
        long beforeBytes = pages.residentBytes();
        for (int cost = 0; cost < SLICE_BYTES && nextRun < endRun; cost += LOOK_BYTES) cost += shrinkNextRun();
        takenInRoundBytes += pages.residentBytes() - beforeBytes;
        if (nextRun < endRun && takenInRoundBytes < pages.residentBytes() / ROUND_PART) return;
        stage = Stage.EMPTYING_PAGES;
        nextSlot = 0;
        pages.beginCompaction();
    }

    private void emptyPages(long neededBytes) {
        for (int cost = 0; cost < SLICE_BYTES && nextSlot >>> 6 < words.count(); cost += LOOK_BYTES)
            cost += evacuateNext();
        if (nextSlot >>> 6 < words.count()) return;
        if (nextRun < endRun) {
            beginRound();
        } else {
            stage = Stage.IDLE;
            peakBytes = neededBytes;
            stubbornBytes = pages.residentBytes() - neededBytes;
        }
    }

    private int shrinkNextRun() {
        int word = nextRun++;
        int room = cells.room(word);
        if (live.word(word) == 0) {
            beforeRebuild.accept(word);
            cells.drop(word);
            return 8 * room;
        }
        boolean isSparse = Long.bitCount(live.word(word) & ~cells.indirect(word)) <= Cells.MAX_IN_SPARSE_RUN;
        return room != Cells.NO_ROOM && isSparse ? rebuild(word, Cells.NO_ROOM) : 0;
    }

    /** Moves the next indirect object if it must go, and after a word's last, the word's own cells. */
    private int evacuateNext() {
        int word = nextSlot >>> 6;
        long indirect = cells.indirect(word) & (-1L << nextSlot);
        int slot = 64 * word + Math.min(63, Long.numberOfTrailingZeros(indirect));
        nextSlot = slot + 1;
        int cost = indirect == 0 ? 0 : cells.evacuate(slot);
        return nextSlot >>> 6 > word && cells.isEvacuating(word) ? cost + rebuild(word, cells.room(word)) : cost;
    }

    private int rebuild(int word, int room) {
        int cost = Math.max(8, Long.bitCount(live.word(word))) * (LOOK_BYTES + cells.room(word));
        beforeRebuild.accept(word);
        cells.rebuild(word, room);
        return cost;
    }
}
