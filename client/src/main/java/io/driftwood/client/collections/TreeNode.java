package io.driftwood.client.collections;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.BranchCache.Route;
import io.driftwood.wire.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A node of a {@link BTree}, as it was read. It is a {@link TableLayout table}. */
record TreeNode(Source.Page page, byte[] low, byte[] high) {
    private static final byte[] NO_KEY = {};

    record Entry(byte[] key, Ref value) {}

    static TreeNode of(Source.Page page) {
        return new TreeNode(
                page, page.view().getBytes(0), page.view().getBytes(page.view().refCount() + 1));
    }

    static Draft draft(int type, long tag, byte[] low, List<Entry> entries, byte[] high) {
        Draft draft = Draft.of(type, entries.size(), 1, entries.size() + 2);
        draft.setLong(TableLayout.TAG, tag).setBytes(0, low).setBytes(entries.size() + 1, high);
        for (int i = 0; i < entries.size(); i++)
            draft.setRef(i, entries.get(i).value).setBytes(i + 1, entries.get(i).key);
        return draft;
    }

    /** B2: a node that has left its tree covers no key. */
    static Draft retired(int type) {
        return draft(type, 0, NO_KEY, List.of(), NO_KEY);
    }

    Ref ref() {
        return page.view().ref();
    }

    int level() {
        return low[0];
    }

    long tag() {
        return page.view().getLong(TableLayout.TAG);
    }

    int size() {
        return page.view().refCount();
    }

    byte[] key(int entry) {
        return page.view().getBytes(entry + 1);
    }

    Ref value(int entry) {
        return Objects.requireNonNull(page.view().getRef(entry));
    }

    boolean covers(byte[] key) {
        return !Keys.isBelow(key, low) && Keys.isBelow(key, high);
    }

    /** Of a branch that covers the key. */
    int childFor(byte[] key) {
        int at = size() - 1;
        while (Keys.isBelow(key, key(at))) at--;
        return at;
    }

    /** A branch's child, and the bounds that it gives it. */
    Route route(int entry) {
        return new Route(value(entry), key(entry), entry + 1 < size() ? key(entry + 1) : high);
    }

    /** Whether the route leads here, and allows all that this covers. It must not have been retired. */
    boolean isWithin(Route route) {
        return ref().equals(route.node())
                && !Keys.isBelow(Keys.raised(low), route.low())
                && !Keys.isBelow(route.high(), Keys.raised(high));
    }

    boolean hasBoundsOf(Route route) {
        return Arrays.equals(low, Keys.lowered(route.low())) && Arrays.equals(high, Keys.lowered(route.high()));
    }

    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>(size());
        for (int i = 0; i < size(); i++) entries.add(new Entry(key(i), value(i)));
        return entries;
    }
}
