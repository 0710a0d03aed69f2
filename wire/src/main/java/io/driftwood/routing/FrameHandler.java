package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;

/** Takes a frame that has come through a relay, as it would one that had come direct. */
public interface FrameHandler {
    void handle(MessageType type, int group, Link from, Reader body);
}
