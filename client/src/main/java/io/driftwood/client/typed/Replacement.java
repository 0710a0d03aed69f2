package io.driftwood.client.typed;

import io.driftwood.client.WrongTypeException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A record that was read takes the place of another value of its record, and brings its own newer data. A merge lists the outermost of
 * these, and {@link Exchanges} decides whether they may be.
 *
 * @param label what messages call the record
 * @param overwrites whether the stored value has other newer data, at any depth. An empty component counts, since it may have been cleared
 * @param looksSame whether the writer can see no difference between the two
 * @param gone gives something that is equal for values which equal the stored one, with all its newer data
 * @param come the same for the record that was read
 */
record Replacement(
        String label, boolean overwrites, BooleanSupplier looksSame, Supplier<Object> gone, Supplier<Object> come) {
    /** For a part of a value that overwrites newer data, and so may be stored only with a whole record that changes places. */
    static Replacement ofPart(String label) {
        return new Replacement(label, true, () -> true, List::of, List::of);
    }

    /**
     * Whether the parts of a record that was read would lose newer data, each by itself. They may all the same, if the whole changes places.
     *
     * @param merge says whether they lack something, and lists their own replacements
     */
    static boolean partsOverwrite(Predicate<List<Replacement>> merge) {
        List<Replacement> within = new ArrayList<>();
        try {
            return merge.test(within) || within.stream().anyMatch(Replacement::overwrites);
        } catch (WrongTypeException wouldLose) {
            return true;
        }
    }

    WrongTypeException refusal() {
        return new WrongTypeException(
                "this " + label + " was read with other newer data than the value it replaces has. To keep what is"
                        + " stored, read it again, or store a new record. If it is meant to go, remove the value first");
    }
}
