package io.driftwood.client.internal.roots;

import org.jspecify.annotations.Nullable;

/** Some references that the program holds, and lets go of together. {@link RootTable} lists them all. */
public abstract class RootHolder {
    @Nullable
    RootHolder newer;

    @Nullable
    RootHolder older;

    boolean listed;
    boolean released;

    /** The latest scan that has no more need of it. */
    int passedBy;

    /** The scan that was under way when it was released. */
    int releasedIn;

    abstract int size();

    /** May be NULL. */
    abstract long get(int index);
}
