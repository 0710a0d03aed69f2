package io.driftwood.client.typed;

import io.driftwood.client.DriftwoodException;

/** A type cannot be stored, has not been declared, or conflicts with what the heap already knows by its name. */
public final class DeclarationException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public DeclarationException(String message) {
        super(message);
    }
}
