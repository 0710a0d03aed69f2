package io.driftwood.shard;

/** What the requests of a frame may do. */
enum FrameKind {
    /** I2: nobody has confirmed that this member still leads, so they may see only what can never change. */
    IMMUTABLE_READ,
    READ,
    WRITE
}
