package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/**
 * One try of one request, in a scope's {@link Scope#trace trace}. Times are those of {@link System#nanoTime}.
 *
 * @param shard 0 for a wait for blanks, which may be on several
 * @param queuedNs when the client's loop had it ready to go
 * @param sentNs when it first left, with others for its shard
 * @param answeredNs when the shard's leader answered
 * @param endNs when that answer counted: a read's once a follower has confirmed it, and a write's after earlier writes'
 * @param sendings more than 1 if its frame seemed to be lost, or the leader changed
 * @param refusal the shard's answer, such as {@code LOCKED}, if that try had no effect
 */
public record Span(
        Kind kind,
        int shard,
        long queuedNs,
        long sentNs,
        long answeredNs,
        long endNs,
        int sendings,
        @Nullable String refusal) {
    public enum Kind {
        READ,
        /** A read that needed no confirmation. */
        IMMUTABLE_READ,
        WRITE,
        /** A commit's wait for references to give its new objects. */
        BLANKS
    }
}
