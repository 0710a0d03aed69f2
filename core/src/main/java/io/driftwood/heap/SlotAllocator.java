package io.driftwood.heap;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Which slots are live, and which references are given out next. All of this follows from the log, so every member
 * makes the same references.
 *
 * <p>H6. A word has one generation, which is the highest that any of its slots has had. A size class <em>opens</em> a
 * word by raising that, and may then give out each slot that was free at that moment, once. So no reference is repeated
 * (H1), though nothing is kept for a free slot.
 */
final class SlotAllocator {
    /** A word with fewer free slots is not worth opening. Under churn that leaves about a thousandth of a heap idle. */
    private static final int MIN_FREE = 6;

    /** To give a word to another class moves its objects out of its run, so it must be at least a quarter free. */
    private static final int MIN_FREE_TO_CHANGE_CLASS = 16;

    /** With this many slots of each word in use, on average, a class that needs more is given a new word. */
    private static final int MIN_LIVE_TO_GROW = 56;

    private static final int MAX_WORDS = Refs.MAX_SLOTS / 64;
    private static final int LAST_COUNT = (1 << Refs.COUNT_BITS) - 1;

    final Bitmap live = new Bitmap();

    /** The live slots whose objects are of earlier eras. It follows from their generations, so a checkpoint does not have it. */
    private Bitmap ofEarlierEras = new Bitmap();

    private final Words words;
    private final IntConsumer beforeOpening;

    /** For each class, the word that it has open, and the slots there that it has yet to give out. */
    private final int[] openWords = new int[SizeClasses.COUNT];

    private final long[] fresh = new long[SizeClasses.COUNT];

    // These follow from the words' tags and live slots, so a checkpoint does not have them.
    private final WordSet[] withRoom = new WordSet[SizeClasses.COUNT];
    private final WordSet empty = new WordSet();
    private final WordSet sparse = new WordSet();
    private final WordSet notFull = new WordSet();

    private int baseGeneration;
    private int end;
    private int liveCount;
    private int retiredWords;
    private int occupiedWords;

    /** @param beforeOpening is told of a word whose tag is about to change */
    SlotAllocator(Words words, IntConsumer beforeOpening) {
        this.beforeOpening = beforeOpening;
        this.words = words;
        Arrays.setAll(withRoom, _ -> new WordSet());
    }

    /** One past the highest slot ever used. */
    int end() {
        return end;
    }

    int liveCount() {
        return liveCount;
    }

    /** How many slots are free in words that have objects. */
    long gaps() {
        return 64L * occupiedWords - liveCount;
    }

    /** At least so many more slots can be taken. */
    int usable() {
        return Math.max(0, Refs.MAX_SLOTS - liveCount - 64 * retiredWords);
    }

    int tag(int word) {
        return words.tag(word);
    }

    int baseGeneration() {
        return baseGeneration;
    }

    /**
     * H2. A loss may have undone allocations whose references are still held elsewhere. The era that follows it raises
     * the base, so that no generation given out afterwards can be one of theirs. That closes the open words too.
     */
    void raiseBaseGeneration(int generation) {
        if (generation >>> Refs.GENERATION_BITS != 0) throw new MalformedException("a generation of " + generation);
        if (generation <= baseGeneration) return;
        if (isOfEarlierEra(baseGeneration, generation)) ofEarlierEras = live.snapshot();
        baseGeneration = generation;
        Arrays.fill(fresh, 0);
    }

    private static boolean isOfEarlierEra(int generation, int other) {
        return generation >>> Refs.COUNT_BITS < other >>> Refs.COUNT_BITS;
    }

    long ofEarlierEras(int word) {
        return ofEarlierEras.word(word);
    }

    /** As {@link #occupy}, for an object that has had this generation elsewhere. */
    void restore(int slot, int generation) {
        occupy(slot >>> 6, 1L << slot);
        if (isOfEarlierEra(generation, baseGeneration)) ofEarlierEras.set(slot);
    }

    /**
     * H9. Every word skips the same number of generations. That is an eighth to a quarter of what is left of the first half of the era's,
     * so no number of foundings can use them up. It varies, so that two clusters that are founded on one backup differ too.
     */
    void skipGenerations(long luck) {
        int least = Math.max(0, LAST_COUNT / 2 - (baseGeneration & LAST_COUNT)) / 8;
        int gap = least + Math.floorMod(luck, least + 1);
        for (int word = 0; word < words.count(); word++) {
            int generation = Tags.generation(tag(word));
            if (generation > baseGeneration) raise(word, Math.min(generation + gap, generation | LAST_COUNT));
        }
        raiseBaseGeneration(baseGeneration + gap);
    }

    /** Makes ready for an object whose reference was given out by a state that has been lost. */
    void reserve(int slot, int generation) {
        int known = words.count();
        extendTo(Math.max(end, slot + 1));
        for (int word = known; word < words.count(); word++) file(word);
        raise(slot >>> 6, Math.max(generation, Tags.generation(tag(slot >>> 6))));
    }

    /** It closes the word, if a class has it open. */
    private void raise(int word, int generation) {
        beforeOpening.accept(word);
        int sizeClass = Tags.sizeClass(tag(word));
        if (openWords[sizeClass] == word) fresh[sizeClass] = 0;
        setTag(word, Tags.of(sizeClass, generation));
        file(word);
    }

    boolean hasOpenWord(int sizeClass) {
        return fresh[sizeClass] != 0;
    }

    int openWord(int sizeClass) {
        return openWords[sizeClass];
    }

    /** Chooses from 1 to {@code most} slots of the {@link #openWord}. The caller must {@link #occupy} them before it asks again. */
    long take(int sizeClass, int most) {
        if (!hasOpenWord(sizeClass)) open(choose(sizeClass), sizeClass);
        long taken = Bitmap.lowest(fresh[sizeClass], most);
        fresh[sizeClass] &= ~taken;
        int word = openWords[sizeClass];
        end = Math.max(end, 64 * word + 64 - Long.numberOfLeadingZeros(taken));
        return taken;
    }

    /** First fit, so that a heap which has shrunk churns in its lowest words, and the others can stay compacted. */
    private int choose(int sizeClass) {
        int word = withRoom[sizeClass].lowest();
        if (word < 0) word = empty.lowest();
        // Without this, each class that was once in use would keep the slots that it had at its peak.
        if (word < 0 && liveCount < MIN_LIVE_TO_GROW * (words.count() - SizeClasses.COUNT)) word = sparse.lowest();
        if (word < 0 && words.count() == MAX_WORDS) word = notFull.lowest();
        if (word >= 0) return word;
        check(words.count() < MAX_WORDS, "nothing is allocated when the slots have run out");
        words.extendTo(words.count() + 1);
        return words.count() - 1;
    }

    private void open(int word, int sizeClass) {
        beforeOpening.accept(word);
        int formerClass = Tags.sizeClass(tag(word));
        withRoom[formerClass].set(word, false);
        // H1: two classes that both had this word open would give out the same slots.
        if (openWords[formerClass] == word) fresh[formerClass] = 0;
        int generation = Math.max(Tags.generation(tag(word)), baseGeneration) + 1;
        check(generation >>> Refs.GENERATION_BITS == 0, "H1: a generation does not wrap round");
        setTag(word, Tags.of(sizeClass, generation));
        openWords[sizeClass] = word;
        fresh[sizeClass] = ~live.word(word);
    }

    private void setTag(int word, int tag) {
        retiredWords += (isRetired(tag) ? 1 : 0) - (isRetired(tag(word)) ? 1 : 0);
        words.putTag(word, tag);
    }

    /** H1. A word whose count has run out is never opened again, so a stale reference cannot come to match. */
    private static boolean isRetired(int tag) {
        return (tag & LAST_COUNT) == LAST_COUNT;
    }

    void occupy(int word, long bits) {
        check((live.word(word) & bits) == 0, "H1: only a free slot is given out");
        if (bits != 0 && live.word(word) == 0) occupiedWords++;
        live.setAll(word, bits);
        liveCount += Long.bitCount(bits);
        file(word);
    }

    void vacate(int word, long bits) {
        live.clearAll(word, bits);
        ofEarlierEras.clearAll(word, bits);
        if (bits != 0 && live.word(word) == 0) occupiedWords--;
        liveCount -= Long.bitCount(bits);
        file(word);
    }

    private void file(int word) {
        int tag = tag(word);
        int free = isRetired(tag) ? 0 : Long.bitCount(~live.word(word));
        withRoom[Tags.sizeClass(tag)].set(word, free >= MIN_FREE);
        empty.set(word, free == 64);
        sparse.set(word, free >= MIN_FREE_TO_CHANGE_CLASS);
        notFull.set(word, free > 0);
    }

    /** For a heap that is being loaded. Each word's tag is then to be restored. */
    void extendTo(int newEnd) {
        if (newEnd < end || newEnd > Refs.MAX_SLOTS) throw new MalformedException("a heap of " + newEnd + " slots");
        end = newEnd;
        words.extendTo(Math.ceilDiv(end, 64));
    }

    void restoreTag(int word, int tag) {
        check(Tags.sizeClass(tag(word)) == SizeClasses.UNSIZED, "a word is given its class once");
        withRoom[SizeClasses.UNSIZED].set(word, false);
        setTag(word, tag);
        file(word);
    }

    /** {@code base:i32 end:i32 classes:i64 (word:i32 fresh:i64)...}, with a pair for each class that has a word open. */
    void writeHead(Writer out) {
        long classes = 0;
        for (int sizeClass = 0; sizeClass < fresh.length; sizeClass++)
            if (fresh[sizeClass] != 0) classes |= 1L << sizeClass;
        out.i32(baseGeneration).i32(end).i64(classes);
        for (int sizeClass = 0; sizeClass < fresh.length; sizeClass++)
            if (fresh[sizeClass] != 0) out.i32(openWords[sizeClass]).i64(fresh[sizeClass]);
    }

    void readHead(Reader in) {
        raiseBaseGeneration(in.i32());
        extendTo(in.i32());
        for (long classes = in.i64(); classes != 0; classes &= classes - 1) {
            int sizeClass = Long.numberOfTrailingZeros(classes);
            int word = in.i32();
            if (!SizeClasses.isValid(sizeClass) || word < 0 || word >= words.count())
                throw new MalformedException("size class " + sizeClass + " has word " + word + " open");
            openWords[sizeClass] = word;
            fresh[sizeClass] = in.i64();
        }
    }
}
