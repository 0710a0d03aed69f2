package io.driftwood.storage;

import io.driftwood.wire.Invariants;
import org.jspecify.annotations.Nullable;

/** A durable checkpoint. Its file is kept while its owner (its writer's caller, then its group) or a reader needs it. */
public final class StoredCheckpoint {
    private final CheckpointStore store;
    private final int group;
    private final CheckpointFile file;
    private int users = 1;
    private boolean claimed;
    private boolean isSuperseded;
    private boolean isCut;
    private @Nullable String damage;

    StoredCheckpoint(CheckpointStore store, int group, CheckpointFile file) {
        this.store = store;
        this.group = group;
        this.file = file;
    }

    /** The last entry that it includes. */
    public long index() {
        return file.index();
    }

    public long term() {
        return file.term();
    }

    public byte[] metadata() {
        return file.metadata();
    }

    public long bytes() {
        return file.bytes();
    }

    /** What it would take if none of it could be packed, as may be so of the next. */
    public long unpackedBytes() {
        return file.unpackedBytes();
    }

    public int chunks() {
        return file.chunks();
    }

    /** Starts reading from the first chunk. The reader goes on working after a newer checkpoint replaces this one. */
    public CheckpointReader read() {
        return readFrom(0, 0);
    }

    /** The same, from a later chunk, and the {@link CheckpointReader#position} that a reader had before it. A wrong one shows as damage. */
    public CheckpointReader readFrom(int chunk, long position) {
        return new CheckpointReader(store, retain(), chunk, position);
    }

    StoredCheckpoint retain() {
        Invariants.check(users > 0, "a checkpoint is read before it is replaced or discarded");
        users++;
        return this;
    }

    /** It tells this file from any other, even one of the same state, which may be divided into other chunks. */
    public long salt() {
        return file.salt();
    }

    /** S10. Its file has not read back as it was written, so its group must write another. */
    public void damaged(String why) {
        damage = why;
    }

    public @Nullable String damage() {
        return damage;
    }

    /** Gives up a checkpoint that no group has taken. It does nothing to one that a group has. */
    public void discard() {
        if (claimed) return;
        claimed = true;
        release();
    }

    CheckpointFile file() {
        return file;
    }

    void claim() {
        Invariants.check(!claimed, "a checkpoint is made current once, and not after it was discarded");
        claimed = true;
    }

    /** Its group will release it soon. */
    void superseded() {
        isSuperseded = true;
        store.disk.mark(file.name(), isCut ? MeteredDisk.Use.CUT : MeteredDisk.Use.SUPERSEDED);
    }

    /** Whether it is one of the {@link KeptCuts}. */
    void setCut(boolean kept) {
        isCut = kept;
        if (isSuperseded) superseded();
    }

    void release() {
        if (--users == 0) store.files.giveBack(file.name(), group);
    }
}
