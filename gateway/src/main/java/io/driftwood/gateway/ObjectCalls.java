package io.driftwood.gateway;

import static java.util.Objects.requireNonNull;

import io.driftwood.admin.json.KnownTypes;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.admin.json.ValueWriter;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.typed.Component;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.HeapTypes.Declared;
import io.driftwood.client.typed.PlainField;
import io.driftwood.client.typed.PlainRecord;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.gateway.HandleTable.Held;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls on scopes, objects and named roots. */
final class ObjectCalls {
    private static final int ROOTS_IN_A_PAGE = 1000;

    private ObjectCalls() {}

    static long scope(RpcCall call) {
        ServedHeap heap = ServedHeap.in(call);
        Scope scope = call.has("deadline")
                ? heap.schema().heap().scope(call.seconds("deadline"))
                : heap.schema().heap().scope();
        return HandleTable.open(call.numbers(), heap.number(), heap, scope).number;
    }

    static void keep(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        call.reply(work.handle(work.scope().raw().keep(handle.ref), handle.target, handle.record));
    }

    static void objectId(RpcCall call) {
        call.replyWith(HandleTable.find(call.numbers(), call.json("handle"))
                .ref
                .objectId()
                .toString());
    }

    static void recordOf(RpcCall call) {
        Work work = Work.of(call);
        call.replyWith(work.recordOf(work.held(call.json("handle"))).name());
    }

    static void get(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        View object = work.read(handle.ref, pathFor(work, handle));
        handle.record = work.table().heap.types().of(object);
        call.reply(out -> work.writer().object(object, HeapType.ANY, out));
    }

    static void getAll(RpcCall call) {
        Work work = Work.of(call);
        List<Held> handles = call.list("handles").stream().map(work::held).toList();
        List<CompletableFuture<View>> reads = handles.stream()
                .map(handle -> work.readAsync(handle.ref, pathFor(work, handle)))
                .toList();
        ValueWriter writer = work.writer();
        call.reply(out -> {
            out.writeStartArray();
            for (CompletableFuture<View> read : reads) writer.object(work.await(read), HeapType.ANY, out);
            out.writeEndArray();
        });
    }

    private static ReadPath pathFor(Work work, Held handle) {
        Declared record = work.knownRecordOf(handle);
        return record == null ? ReadPath.NONE : record.path();
    }

    static void getField(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        PlainField field = fieldOf(work, handle, call.text("field"));
        Object value = field.get(work.tx().raw(), handle.ref);
        call.reply(out -> {
            out.writeStartObject();
            out.writePOJOField("type", ServedHeap.treeOf(field.type()));
            out.writeFieldName("value");
            work.writer().value(field.type(), value, out);
            out.writeEndObject();
        });
    }

    private static PlainField fieldOf(Work work, Held handle, String name) {
        Declared first = work.recordOf(handle);
        HeapTypes types = work.table().heap.types().current();
        Declared record = Objects.requireNonNullElse(types.numbered(first.number()), first);
        if (record.positionOf(name) < 0) {
            types = work.table().heap.types().readAgain();
            record = requireNonNull(types.numbered(record.number()));
        }
        if (record.positionOf(name) >= 0) return new PlainField(types, record, record.positionOf(name));
        throw new BadArgumentException(record.name() + " has no component called " + name + ", only "
                + String.join(
                        ", ", record.components().stream().map(Component::name).toList()));
    }

    static void create(RpcCall call) {
        Work work = Work.of(call);
        PlainRecord value = work.reader().record("value", HeapType.ANY, call.json("value"));
        Place place = placeIn(work, call);
        Draft draft = value.draft();
        call.write(
                () -> {
                    if (!(work.context() instanceof TypedTransaction tx))
                        return work.scope().raw().allocate(place == null ? Place.anywhere() : place, draft);
                    return place == null ? tx.raw().create(draft) : tx.raw().create(place, draft);
                },
                made -> work.handle(made, value.type().name(), value.type()));
    }

    static @Nullable Place placeIn(Work work, RpcCall call) {
        return call.has("near") ? Place.near(work.held(call.json("near")).ref) : null;
    }

    static void declare(RpcCall call) {
        Work work = Work.of(call);
        Declared record = work.reader().recordNamed(call.text("type"));
        Place place = placeIn(work, call);
        Ref made = place == null ? work.tx().raw().declare() : work.tx().raw().declare(place);
        call.reply(work.handle(made, record.name(), record));
    }

    static void define(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        String declared = work.recordOf(handle).name();
        PlainRecord value = work.reader().record("value", declared, call.json("value"));
        if (!value.type().name().equals(declared))
            throw new BadArgumentException("it was declared as a " + declared + ", and not a "
                    + value.type().name());
        call.write(() -> work.tx().raw().define(handle.ref, value.draft()));
    }

    static void set(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        List<PlainField> fields = new ArrayList<>();
        List<@Nullable Object> values = new ArrayList<>();
        Map<?, ?> given = call.given("values", Map.class);
        given.forEach((name, json) -> {
            fields.add(fieldOf(work, handle, (String) name));
            values.add(readerFor(work, handle).value(fields.getLast(), json));
        });
        call.write(() -> work.transact(tx -> {
            // A body may catch a refusal and go on, so none of the fields is set before all have been checked.
            List<Runnable> writes = new ArrayList<>();
            for (PlainField field : fields) writes.add(field.setting(tx, handle.ref, values.get(writes.size())));
            writes.forEach(Runnable::run);
        }));
    }

    private static ValueReader readerFor(Work work, Held object) {
        return work.reader(new PresentHandles(
                work, (writer, out) -> writer.object(work.read(object.ref, pathFor(work, object)), HeapType.ANY, out)));
    }

    static void add(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        KnownTypes known = work.table().heap.types();
        // A program may have widened it since.
        if (!known.isRecent()
                && !fieldOf(work, handle, call.text("field")).type().name().equals("long")) known.readAgain();
        PlainField field = fieldOf(work, handle, call.text("field"));
        long own = switch (field.type().name()) {
            case "long" -> Long.MAX_VALUE;
            case "int" -> Integer.MAX_VALUE;
            case "short" -> Short.MAX_VALUE;
            case "byte" -> Byte.MAX_VALUE;
            default ->
                throw new BadArgumentException(field + " must be a long, an int, a short or a byte to be added to");
        };
        long limit = work.table().heap.isWidened() && field.type().mayBeWider() ? Long.MAX_VALUE : own;
        long least = Math.max(~limit, call.whole("least", ~limit));
        long most = Math.min(limit, call.whole("most", limit));
        long delta = call.whole("delta");
        call.write(() -> work.transact(tx -> field.add(tx, handle.ref, delta, least, most)));
    }

    static void expect(RpcCall call) {
        Work work = Work.of(call);
        Held handle = work.held(call.json("handle"));
        PlainField field = fieldOf(work, handle, call.text("field"));
        Object value = readerFor(work, handle).value(field, call.json("value"));
        call.write(() -> field.expect(work.tx().raw(), handle.ref, value));
    }

    static void getRoot(RpcCall call) {
        Work work = Work.of(call);
        String name = call.text("name");
        Ref found = work.context() instanceof TypedTransaction tx
                ? tx.raw().getRoot(name)
                : work.scope().raw().getRoot(name);
        call.reply(work.handle(found, HeapType.ANY, null));
    }

    static void setRoot(RpcCall call) {
        Work work = Work.of(call);
        String name = call.text("name");
        Ref target = work.refOrNull(call.json("handle"));
        boolean replaces = call.is("replace");
        call.write(() -> {
            if (work.context() instanceof TypedTransaction tx) {
                if (replaces) tx.raw().replaceRoot(name, target);
                else tx.raw().setRoot(name, target);
            } else if (replaces) work.scope().raw().replaceRoot(name, target);
            else work.scope().raw().setRoot(name, target);
        });
    }

    static void listRoots(RpcCall call) {
        call.replyWith(Work.of(call).scope().raw().listRoots(call.text("after"), ROOTS_IN_A_PAGE));
    }
}
