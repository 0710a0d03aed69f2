package io.driftwood.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where a machine keeps {@link Anchor}s: in memory that outlasts a process, and that no snapshot of a disk includes. */
public interface AnchorStore {
    /** Of a machine that keeps none. */
    AnchorStore NONE = new AnchorStore() {
        @Override
        public SortedMap<String, byte[]> idle() {
            return new TreeMap<>();
        }

        @Override
        public Page put(String name, byte[] bytes, List<String> replaced) {
            return new Page(ByteBuffer.wrap(bytes));
        }
    };

    /** An anchor's own memory, so that a store there needs no call to the system. Any thread may use it. */
    final class Page {
        /** Makes new memory that has these bytes. */
        public interface Renewal {
            ByteBuffer from(byte[] bytes) throws IOException;
        }

        private ByteBuffer memory;

        public Page(ByteBuffer memory) {
            this.memory = memory;
        }

        public synchronized void putLong(int at, long value) {
            memory.putLong(at, value);
        }

        synchronized void putInt(int at, int value) {
            memory.putInt(at, value);
        }

        synchronized int getInt(int at) {
            return memory.getInt(at);
        }

        /** No store falls between the copy and the change of memory. */
        public synchronized void move(Renewal renewal) throws IOException {
            byte[] bytes = new byte[memory.capacity()];
            memory.get(0, bytes);
            memory = renewal.from(bytes);
        }
    }

    /** The anchors that no running node holds, by name. They are of any cluster. It blocks, and throws if it can't tell. */
    SortedMap<String, byte[]> idle();

    /** Adds an anchor, which this node holds until it stops, and then removes those that it replaces. It blocks, but never fails. */
    Page put(String name, byte[] bytes, List<String> replaced);
}
