package io.driftwood.client;

/**
 * A call that is several writes was stopped by a refusal or an error, and some of them may have been made. Only calls that can safely
 * be repeated throw it: a list's {@code setAll} in a scope, and the building or dropping of an index. Call it again, once any error that it names is mended.
 */
public final class PartlyDoneException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public PartlyDoneException(String message) {
        super(message, true);
    }

    public PartlyDoneException(String message, Throwable cause) {
        this(message);
        initCause(cause);
    }
}
