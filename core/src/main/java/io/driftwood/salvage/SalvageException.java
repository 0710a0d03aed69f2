package io.driftwood.salvage;

/** A salvage can go no further until an operator has done what the message says. Running it again is always safe. */
public final class SalvageException extends RuntimeException {
    SalvageException(String message) {
        super(message);
    }
}
