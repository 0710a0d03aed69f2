package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Operator;
import io.driftwood.client.collections.LegacyIndexes;
import io.driftwood.client.collections.StoredKeys;
import io.driftwood.client.typed.Component;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An object for a person, as its shard's leader has it. Looking holds nothing, so garbage can be looked at too. */
public final class ObjectText {
    private static final int MAX_FIELDS = 200;
    private static final int MAX_BYTES = 64;
    private static final int MAX_CHARS = 200;
    private static final long LOCK_PATIENCE_NS = 5_000_000_000L;
    private static final long LOCK_POLL_NS = 2_000_000;

    private ObjectText() {}

    public static String of(Operator operator, Types types, long ref) {
        ClusterStatus status = operator.status();
        var text = new StringBuilder();
        while (true) {
            byte[] image = image(operator, status, ref);
            long header = Bytes.i64(image, 0);
            text.append(Refs.format(ref));
            int type = ObjectLayout.type(header);
            if (type != ObjectLayout.FORWARDER) {
                List<Component> components = types.components(type);
                return text + " is " + kind(types, type) + " of " + Units.bytes(image.length) + ", at "
                        + Leaders.address(status, Refs.shard(ref)) + ".\n"
                        + (components.isEmpty() ? fields(image, header) : named(components, image))
                        + (type == StoredKeys.MAP_TYPE ? legacyIndexes(new ObjectImage(image), header, types) : "");
            }
            text.append(" has migrated.\n");
            ref = Bytes.i64(image, ObjectLayout.refOffset(0));
        }
    }

    /** @throws BadArgumentException if there is no such object, or a transaction keeps it locked or blank */
    static byte[] image(Operator operator, ClusterStatus status, long ref) {
        long deadlineNs = System.nanoTime() + LOCK_PATIENCE_NS;
        while (true) {
            try {
                return imageNow(operator, status, ref);
            } catch (BadArgumentException refusal) {
                if (!isUndecided(refusal) || System.nanoTime() - deadlineNs > 0) throw refusal;
                LockSupport.parkNanos(LOCK_POLL_NS);
            }
        }
    }

    /** @throws BadArgumentException if it is lost */
    static boolean exists(Operator operator, ClusterStatus status, long ref) {
        try {
            imageNow(operator, status, ref);
            return true;
        } catch (BadArgumentException refusal) {
            if (isUndecided(refusal)) return true;
            // A node that has just stopped leading refuses too, and that says nothing of the object.
            if (says(refusal, AdminCommand.NO_SUCH_OBJECT)) return false;
            throw refusal;
        }
    }

    static boolean isLost(BadArgumentException refusal) {
        return says(refusal, AdminCommand.LOST_OBJECT);
    }

    private static boolean isUndecided(BadArgumentException refusal) {
        return says(refusal, AdminCommand.LOCKED_OBJECT) || says(refusal, AdminCommand.BLANK_OBJECT);
    }

    private static boolean says(BadArgumentException refusal, String words) {
        return String.valueOf(refusal.getMessage()).contains(words);
    }

    private static byte[] imageNow(Operator operator, ClusterStatus status, long ref) {
        int shard = Refs.shard(ref);
        return operator.askNode(
                Leaders.address(status, shard), AdminCommand.OBJECT, String.valueOf(shard), Refs.format(ref));
    }

    private static String legacyIndexes(ObjectImage map, long header, Types types) {
        IntFunction<String> line = field -> new String(map.bytes(field), StandardCharsets.UTF_8);
        List<String> indexes = IntStream.range(1, Math.min(ObjectLayout.refs(header), ObjectLayout.blobs(header)))
                .filter(field -> map.ref(field) != Refs.NULL)
                .mapToObj(line)
                .toList();
        if (indexes.isEmpty()) return "";
        List<String> legacy =
                LegacyIndexes.among(line.apply(0), indexes, types.declared().values());
        if (legacy.isEmpty()) return "";
        return "Legacy indexes: " + Table.printable(String.join(", ", legacy))
                + ". A program's own code made their keys.\n"
                + "See \"Indexes of earlier releases\" in docs/coding/indexes.md.\n";
    }

    private static String kind(Types types, int type) {
        return switch (type) {
            case ObjectLayout.CHANNEL -> "a channel (first cell, last cell; length, capacity)";
            case ObjectLayout.CELL -> "a cell of a channel (next cell, message; its attempt and its type)";
            case ObjectLayout.MESSAGE -> "a message in a channel,";
            case ObjectLayout.BEFORE_IMAGE -> "a migration's copy of an object as it was,";
            default -> "an object of type " + Table.printable(types.name(type)) + ",";
        };
    }

    private static Table named(List<Component> components, byte[] image) {
        var table = new Table("FIELD", "VALUE");
        for (Component component : components) table.row(component.name(), value(component, new ObjectImage(image)));
        return table;
    }

    private static Object value(Component component, ObjectImage object) {
        if (!object.has(component)) return "(added since this object was written)";
        if (component.longField() != Component.NONE) return component.valueOf(object.number(component.longField()));
        long ref = object.ref(component.refField());
        if (component.bytesField() == Component.NONE) return Refs.format(ref);
        String value = contents(component, object);
        return ref == Refs.NULL ? value : value + ", with its handles in " + Refs.format(ref);
    }

    private static String contents(Component component, ObjectImage object) {
        int field = component.bytesField();
        Object value = object.contents(component);
        if (value instanceof byte[] bytes) return blob(bytes, false);
        if (value != null && component.type().equals("String")) return blob(object.bytes(field), true);
        String text = text(value);
        return text.length() > MAX_CHARS
                ? text.substring(0, MAX_CHARS) + "... (" + Units.bytes(object.bytes(field).length) + ")"
                : text;
    }

    private static String text(@Nullable Object plain) {
        if (plain instanceof List<?> list)
            return list.stream().map(ObjectText::text).toList().toString();
        return plain instanceof byte[] bytes ? "0x" + HexFormat.of().formatHex(bytes) : String.valueOf(plain);
    }

    private static Table fields(byte[] image, long header) {
        var table = new Table("FIELD", "VALUE");
        rows(
                table,
                "ref",
                ObjectLayout.refs(header),
                field -> Refs.format(Bytes.i64(image, ObjectLayout.refOffset(field))));
        rows(
                table,
                "long",
                ObjectLayout.longs(header),
                field -> Bytes.i64(image, ObjectLayout.longOffset(header, field)));
        rows(table, "bytes", ObjectLayout.blobs(header), field -> blob(new ObjectImage(image).bytes(field), false));
        return table;
    }

    private static void rows(Table table, String kind, int count, IntFunction<Object> value) {
        for (int field = 0; field < Math.min(count, MAX_FIELDS); field++)
            table.row(kind + " " + field, value.apply(field));
        if (count > MAX_FIELDS) table.row(kind + " ...", "and " + Units.count(count - MAX_FIELDS) + " more");
    }

    private static String blob(byte[] bytes, boolean isText) {
        int length = bytes.length;
        int shown = Math.min(length, MAX_BYTES);
        String text = new String(bytes, 0, shown, StandardCharsets.UTF_8);
        String value = isText || text.matches("\\p{Print}*")
                ? '"' + text + '"'
                : "0x" + HexFormat.of().formatHex(bytes, 0, shown);
        return shown < length ? value + "... (" + Units.bytes(length) + ")" : value;
    }
}
