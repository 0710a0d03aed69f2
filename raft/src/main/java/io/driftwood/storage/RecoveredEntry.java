package io.driftwood.storage;

/** An entry that recovery found. Its {@code length} bytes stay on disk, for {@link GroupLog#read}. */
public record RecoveredEntry(long index, long term, int kind, long handle, int length) {}
