package io.driftwood.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One reading back of one file, a piece at a time, for the {@link Scrubber}. It does not keep the file from being reused. */
interface FileCheck {
    String file();

    /** Whether there is more to read, and the file is still in the use that it had. Nothing that was read counts otherwise. */
    boolean isWanted();

    /** Where the next piece begins, on a block. */
    long offset();

    /** The least that the next piece must hold. */
    int minBytes();

    /** Takes that piece, and says what is wrong with it, or null. */
    @Nullable
    String take(ByteBuffer piece);

    /** Sees to it that what the file should hold is written again. */
    void mend(String why);
}
