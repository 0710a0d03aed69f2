package io.driftwood.torture.load;

/** An answer failed its own check. */
final class WrongValueException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WrongValueException(String what) {
        super(what);
    }
}
