package io.driftwood.routing;

/** Whether a key is that of a program of this cluster. */
public interface KeyCheck {
    boolean isValid(int program, long key);
}
