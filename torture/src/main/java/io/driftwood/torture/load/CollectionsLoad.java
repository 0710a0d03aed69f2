package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder.Entry;
import java.util.List;

/**
 * A map and a list that grow while the faults strike. Each key of the map is a register, whose value is an object's id.
 * The list is a counter, since an append returns the size that it found.
 */
final class CollectionsLoad {
    /** Every program turns to the same key for this long, so the map takes half a minute to fill, splitting as it goes. */
    private static final long TURN_US = 50_000;

    private static final int KEYS = 600;
    private static final int PAGE_SIZE = 8;

    private final RecordingSession session;
    private final Schema schema;
    private final HeapMap<String, Object> map;
    private final HeapList<Object> list;

    /** It stays open for as long as the session does. */
    CollectionsLoad(RecordingSession session, Scope held, String root) {
        this.session = session;
        List<Ref> parts = Fixtures.elements(session, held, Fixtures.root(session, held, name(root)));
        schema = session.insist(() -> Schema.declare(session.heap));
        map = session.insist(() -> HeapMap.open(schema, parts.get(0), String.class, Object.class));
        list = session.insist(() -> HeapList.open(schema, parts.get(1), Object.class));
    }

    static String name(String root) {
        return root + "/catalogue";
    }

    /** The object to hang from the root. */
    static Ref create(RecordingSession session, Scope scope) {
        Schema schema = session.insist(() -> Schema.declare(session.heap));
        try (HeapMap<String, Object> map = session.insist(() -> HeapMap.create(schema, String.class, Object.class));
                HeapList<Object> list = session.insist(() -> HeapList.create(schema, Object.class, 0, PAGE_SIZE))) {
            return Fixtures.list(session, scope, List.of(map.ref(), list.ref()));
        }
    }

    void start(double intensity) {
        session.atRate(30 * intensity, scope -> put(scope, hotKey()));
        session.atRate(15 * intensity, scope -> get(scope, hotKey()));
        session.atRate(
                15 * intensity, scope -> get(scope, RecordingSession.random().nextInt(KEYS)));
        session.atRate(4 * intensity, this::append);
        session.atRate(4 * intensity, this::size);
    }

    void audit(Scope scope) {
        for (int next = 0; next < KEYS; next++) {
            int key = next;
            session.insist(() -> get(scope, key));
        }
        session.insist(() -> size(scope));
    }

    private long hotKey() {
        return session.recorder().clock().nowUs() / TURN_US % KEYS;
    }

    private Object get(Scope scope, long number) {
        String key = "key " + number;
        Entry entry = session.begin(LoadNames.MAP, "read", key);
        return session.call(entry, Handle.class, () -> map.handle(schema.in(scope), key), CollectionsLoad::id)
                .map(value -> session.read(scope, value.ref()));
    }

    private void put(Scope scope, long number) {
        String key = "key " + number;
        Handle<Object> value = fresh(scope);
        Entry entry = session.begin(LoadNames.MAP, "swap", key).value(id(value)).announce();
        session.call(entry, Handle.class, () -> map.put(schema.in(scope), key, value), CollectionsLoad::id)
                .ifPresent(old -> session.read(scope, old.ref()));
    }

    private void append(Scope scope) {
        Handle<Object> element = fresh(scope);
        long index = session.number(
                session.begin(LoadNames.LIST, "add", "list").announce(), () -> list.add(schema.in(scope), element));
        Entry entry = session.begin(LoadNames.LIST, "get", "list").value(index);
        session.number(entry, () -> {
            Handle<Object> found = list.handle(schema.in(scope), index);
            if (found == null || !found.equals(element))
                throw new WrongValueException("the list has " + found + " where " + element + " was added");
            return id(element);
        });
    }

    private long size(Scope scope) {
        return session.number(session.begin(LoadNames.LIST, "read", "list"), () -> list.size(schema.in(scope)));
    }

    private Handle<Object> fresh(Scope scope) {
        return Handle.of(Object.class, session.allocate(scope, session.anyShard(), Draft.of()));
    }

    private static long id(Handle<?> handle) {
        return handle.ref().id();
    }
}
