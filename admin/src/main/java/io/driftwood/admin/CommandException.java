package io.driftwood.admin;

/** A failure that its message explains to a person, so the command prints no stack trace. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandException(String message) {
        super(message);
    }
}
