package io.driftwood.torture.load;

/** An answer failed its own check. */
final class Wrong extends RuntimeException {
    private static final long serialVersionUID = 1;

    Wrong(String what) {
        super(what);
    }
}
