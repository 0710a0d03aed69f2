package io.driftwood.backup;

/** A backup could not be taken, for a reason that the message gives an operator. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BackupException(String why) {
        super(why);
    }
}
