package io.driftwood.platform;

import io.driftwood.wire.MalformedException;

/** A link that does something to its frames and hands them to another, whose peer and state it reports as its own. */
public interface ForwardingLink extends Link {
    /** The link that its frames go to now. */
    Link next();

    @Override
    default Role role() {
        return next().role();
    }

    @Override
    default String token() {
        return next().token();
    }

    @Override
    default int newestVersion() {
        return next().newestVersion();
    }

    @Override
    default String clusterName() {
        return next().clusterName();
    }

    @Override
    default long clusterId() {
        return next().clusterId();
    }

    @Override
    default boolean isLoopback() {
        return next().isLoopback();
    }

    @Override
    default boolean isConnected() {
        return next().isConnected();
    }

    @Override
    default int queuedBytes() {
        return next().queuedBytes();
    }

    @Override
    default void reject(MalformedException why) {
        next().reject(why);
    }
}
