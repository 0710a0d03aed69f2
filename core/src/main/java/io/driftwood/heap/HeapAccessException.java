package io.driftwood.heap;

/**
 * H3: the heap refused an access, before it changed anything. That takes a bug in the caller. It depends only on
 * replicated state, so every member refuses the same.
 */
public final class HeapAccessException extends RuntimeException {
    private static final long serialVersionUID = 1;

    HeapAccessException(String access) {
        super("the heap refused " + access);
    }

    HeapAccessException(String what, int index, int limit) {
        this(what + " " + index + ", which must be below " + limit);
    }
}
