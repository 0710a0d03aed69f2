package io.driftwood.simulator;

import java.util.Locale;

/** What the programs of a run use. The cluster and the kinds of fault are the same for both. */
public enum Subject {
    /** Untyped objects, channels and tickets, through calls that give futures. */
    OBJECTS,
    /** Typed objects, maps, indexes and lists, through blocking calls. */
    COLLECTIONS;

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Subject of(String word) {
        for (Subject subject : values()) if (subject.word().equals(word)) return subject;
        throw new IllegalArgumentException("the simulator runs `objects` or `collections`, not `" + word + "`");
    }
}
