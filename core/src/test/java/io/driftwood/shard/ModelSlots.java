package io.driftwood.shard;

import io.driftwood.wire.RefWord;
import io.driftwood.wire.SizeClasses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** H6: which references a shard gives out next. They follow from its history, which is what makes them easy to guess. */
final class ModelSlots {
    private record Word(int sizeClass, int generation) {}

    private final List<Word> words = new ArrayList<>();

    /** What each size class has left to give out of the word that it last opened. */
    private final Map<Integer, RefWord> open = new TreeMap<>();

    ModelSlots copy() {
        var copy = new ModelSlots();
        copy.words.addAll(words);
        copy.open.putAll(open);
        return copy;
    }

    RefWord take(int sizeClass, int most, BitSet live) {
        RefWord from = open.get(sizeClass);
        if (from == null || from.mask() == 0) from = openWord(sizeClass, live);
        long taken = 0;
        for (int i = 0; i < most; i++) taken |= Long.lowestOneBit(from.mask() & ~taken);
        open.put(sizeClass, new RefWord(from.word(), from.generation(), from.mask() & ~taken));
        return new RefWord(from.word(), from.generation(), taken);
    }

    private RefWord openWord(int sizeClass, BitSet live) {
        long[] used = Arrays.copyOf(live.toLongArray(), words.size() + 1);
        boolean hasSpare = live.cardinality() < 56 * (words.size() - SizeClasses.COUNT);
        int word = first(List.of(
                each -> words.get(each).sizeClass == sizeClass && Long.bitCount(used[each]) <= 58,
                each -> used[each] == 0,
                each -> hasSpare && Long.bitCount(used[each]) <= 48));
        if (word == words.size()) words.add(new Word(sizeClass, 0));
        words.set(word, new Word(sizeClass, words.get(word).generation + 1));
        open.values().removeIf(other -> other.word() == word);
        return new RefWord(word, words.get(word).generation, ~used[word]);
    }

    /** The lowest word that meets the first rule which any does, or else a new one. */
    private int first(List<IntPredicate> rules) {
        for (IntPredicate rule : rules)
            for (int word = 0; word < words.size(); word++) if (rule.test(word)) return word;
        return words.size();
    }
}
