package io.driftwood.client;

/**
 * A loss of writes before a salvage has left a change to a map half done, and the call needs that part of the map. It had
 * no effect, and will fail again. Copy what can be read into a new map, or restore a backup.
 */
public final class DamagedException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    public DamagedException(String message) {
        super(message);
    }
}
