package io.driftwood.gateway;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.PlainMap;
import io.driftwood.client.collections.PlainRange;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.PlainRecord;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call on a map that is open. */
final class CallOnMap {
    private final RpcCall call;
    private final Work work;
    private final Opened opened;
    private final PlainMap map;
    private final HeapMap<Object, Classless> entries;

    private record Opened(
            ServedHeap heap, PlainMap map, @Nullable String name) implements Numbering.Closing {
        @Override
        public void close() {
            map.close();
        }

        static Opened in(RpcCall call, String parameter) {
            return call.numbered(parameter, Opened.class, "the map");
        }
    }

    CallOnMap(RpcCall call) {
        opened = Opened.in(call, "map");
        this.call = call;
        work = Work.of(call);
        map = opened.map;
        entries = map.entries;
        if (opened.heap != work.table().heap)
            throw new BadArgumentException("the map and the scope are not of the same heap or view");
    }

    /** It gives null if there is no such root. */
    static void open(RpcCall call) {
        ServedHeap heap = ServedHeap.in(call);
        PlainMap map = call.has("handle")
                ? PlainMap.open(heap.schema(), HandleTable.find(call.numbers(), call.json("handle")).ref)
                : PlainMap.open(heap.schema(), call.text("name"));
        call.replyWith(
                map == null
                        ? null
                        : Map.of(
                                "map",
                                        call.numbers()
                                                .add(
                                                        heap.number(),
                                                        new Opened(
                                                                heap,
                                                                map,
                                                                call.has("handle") ? null : call.text("name"))),
                                "keyType", ServedHeap.treeOf(map.keyType()),
                                "valueType", map.valueType));
    }

    private Object key() {
        return work.reader().key(map.keyType(), call.json("key"));
    }

    void get() {
        Classless found = entries.get(work.context(), key());
        call.reply(out -> value(work.writer(), map, found, out));
    }

    private static void value(ValueWriter writer, PlainMap map, @Nullable Classless value, JsonGenerator out)
            throws IOException {
        if (value instanceof Classless.Found found) writer.object(found.view(), map.valueType, out);
        else out.writeNull();
    }

    void getAll() {
        ValueReader reader = work.reader();
        List<Object> keys = call.list("keys").stream()
                .map(key -> reader.key(map.keyType(), key))
                .toList();
        Map<Object, Classless> found = entries.getAll(work.context(), keys);
        ValueWriter writer = work.writer();
        call.reply(out -> {
            out.writeStartArray();
            for (Object key : keys) value(writer, map, found.get(key), out);
            out.writeEndArray();
        });
    }

    void handle() {
        call.reply(work.handle(entries.handle(work.context(), key()), map.valueType, null));
    }

    void put() {
        Object key = key();
        boolean onlyIfAbsent = call.is("ifAbsent");
        if (HandleTable.isHandle(call.json("value"))) {
            Handle<Classless> value = Handle.of(Classless.class, work.pointingTo(call.json("value"), map.valueType));
            displacing(() -> onlyIfAbsent
                    ? entries.putIfAbsent(work.context(), key, value)
                    : entries.put(work.context(), key, value));
            return;
        }
        Classless value = record("value", key, call.json("value"));
        displacing(() -> onlyIfAbsent
                ? entries.putIfAbsent(work.context(), key, value)
                : entries.put(work.context(), key, value));
    }

    private PlainRecord record(String what, Object key, @Nullable Object json) {
        var handles =
                new PresentHandles(work, (writer, out) -> value(writer, map, entries.get(work.context(), key), out));
        PlainRecord value = work.reader(handles).record(what, map.valueType, json);
        map.checkIndexesTake(work.context(), null, value);
        return value;
    }

    void remove() {
        displacing(() -> entries.remove(work.context(), key()));
    }

    private void displacing(Supplier<@Nullable Object> write) {
        call.write(write, old -> work.handle(old, map.valueType, null));
    }

    void putAll() {
        List<?> keys = call.list("keys");
        List<?> values = call.list("values");
        if (keys.size() != values.size()) throw new BadArgumentException("there must be a value for each key");
        Map<Object, Classless> given = new LinkedHashMap<>();
        for (int at = 0; at < keys.size(); at++) {
            Object key = work.reader().key(map.keyType(), keys.get(at));
            given.put(key, record(String.valueOf(keys.get(at)), key, values.get(at)));
        }
        call.write(() -> entries.putAll(work.context(), given));
    }

    void size() {
        call.replyWith(entries.size(work.context()));
    }

    void expect() {
        Handle<Classless> value = Handle.ofNullable(Classless.class, work.refOrNull(call.json("handle")));
        call.write(() -> entries.expect(work.tx(), key(), value));
    }

    void scan() {
        stream(map.stream(work.context(), rangeOf(map.keyType())));
    }

    void find() {
        stream(map.find(work.context(), index(), this::rangeOf));
    }

    /** A view's map can be searched by any that the cluster's map of that name has now. */
    private String index() {
        String index = call.text("index");
        ServedHeap cluster = opened.heap.cluster();
        if (cluster == null || opened.name == null || map.hasIndex(index)) return index;
        try (PlainMap later = PlainMap.open(cluster.schema(), opened.name)) {
            if (later != null) map.learnIndex(later, index);
        }
        return index;
    }

    /** Of its keys, as a search would have it now. */
    void indexType() {
        var type = new AtomicReference<HeapType>();
        map.find(work.context(), index(), keys -> {
                    type.set(keys);
                    return PlainRange.ALL;
                })
                .close();
        call.replyWith(ServedHeap.treeOf(requireNonNull(type.get())));
    }

    private PlainRange rangeOf(HeapType keys) {
        ValueReader reader = work.reader();
        return new PlainRange(
                reader.bound(keys, call.json("atLeast")),
                reader.bound(keys, call.json("above")),
                reader.bound(keys, call.json("atMost")),
                reader.bound(keys, call.json("below")),
                call.has("prefix") ? call.text("prefix") : null,
                call.is("descending"));
    }

    private void stream(Stream<HeapEntry<Object, Classless>> found) {
        if (call.whole("limit", 0) < 0) throw new BadArgumentException("a limit cannot be negative");
        ValueWriter writer = work.writer();
        RowPages.pull(
                call,
                work.table().number,
                found.limit(call.whole("limit", Long.MAX_VALUE)).iterator(),
                (entry, out) -> entry(writer, map, entry, out));
    }

    private static void entry(ValueWriter writer, PlainMap map, HeapEntry<Object, Classless> entry, JsonGenerator out)
            throws IOException {
        out.writeStartArray();
        writer.value(map.keyType(), entry.key(), out);
        writer.handles().write(entry.handle().ref(), map.valueType, out);
        value(writer, map, entry.value(), out);
        out.writeEndArray();
    }

    /** All of a map of any size. */
    static void visit(RpcCall call) {
        Opened opened = Opened.in(call, "map");
        RowPages.push(
                call,
                call.whole("map"),
                page -> opened.map.entries.forEach(
                        entry -> page.row(out -> entry(page.writerFor(opened.heap), opened.map, entry, out))));
    }

    static void changes(RpcCall call) {
        Opened now = Opened.in(call, "map");
        Opened then = call.has("since") ? Opened.in(call, "since") : now;
        if (now.heap.view() == null || then.heap.view() == null)
            throw new BadArgumentException("only two views can be compared, and not the cluster");
        then.heap.view().checkIsOf(now.heap.schema().heap());
        RowPages.push(
                call,
                call.whole("map"),
                page -> now.map.changesSince(
                        call.has("since") ? then.map : null,
                        change -> page.row(out -> {
                            out.writeStartArray();
                            page.writerFor(now.heap).value(now.map.keyType(), change.key(), out);
                            value(page.writerFor(then.heap), then.map, change.before(), out);
                            value(page.writerFor(now.heap), now.map, change.after(), out);
                            out.writeEndArray();
                        })));
    }
}
