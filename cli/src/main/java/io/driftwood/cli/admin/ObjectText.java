package io.driftwood.cli.admin;

import io.driftwood.client.Operator;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Image;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Verb;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.function.IntFunction;

/** An object for a person, as its shard's leader has it. Looking holds nothing, so garbage can be looked at too. */
public final class ObjectText {
    private static final int MAX_FIELDS = 200;
    private static final int MAX_BYTES = 64;

    private ObjectText() {}

    public static String of(Operator operator, long ref) {
        ClusterStatus status = operator.status();
        var text = new StringBuilder();
        while (true) {
            String leader = Leaders.address(status, Refs.shard(ref));
            byte[] image = operator.askNodeAsync(leader, Verb.OBJECT, String.valueOf(Refs.shard(ref)), Refs.format(ref))
                    .join();
            long header = Bytes.i64(image, 0);
            text.append(Refs.format(ref));
            if (Image.type(header) != Image.FORWARDER)
                return text + " is " + kind(Image.type(header)) + " of " + Units.bytes(image.length) + ", at " + leader
                        + ".\n" + fields(image, header);
            text.append(" has migrated.\n");
            ref = Bytes.i64(image, Image.refOffset(0));
        }
    }

    private static String kind(int type) {
        return switch (type) {
            case Image.BLANK -> "a reserved blank";
            case Image.CHANNEL -> "a channel (first cell, last cell; length, capacity)";
            case Image.CELL -> "a cell of a channel (next cell, message)";
            default -> "an object of type " + type + ",";
        };
    }

    private static Table fields(byte[] image, long header) {
        var table = new Table("FIELD", "VALUE");
        rows(table, "ref", Image.refs(header), field -> Refs.format(Bytes.i64(image, Image.refOffset(field))));
        rows(table, "long", Image.longs(header), field -> Bytes.i64(image, Image.longOffset(header, field)));
        rows(table, "bytes", Image.blobs(header), field -> blob(image, field));
        return table;
    }

    private static void rows(Table table, String kind, int count, IntFunction<Object> value) {
        for (int field = 0; field < Math.min(count, MAX_FIELDS); field++)
            table.row(kind + " " + field, value.apply(field));
        if (count > MAX_FIELDS) table.row(kind + " ...", "and " + Units.count(count - MAX_FIELDS) + " more");
    }

    private static String blob(byte[] image, int field) {
        int start = Image.blobOffset(image, 0, field);
        int length = Image.blobOffset(image, 0, field + 1) - start;
        int shown = Math.min(length, MAX_BYTES);
        String text = new String(image, start, shown, StandardCharsets.ISO_8859_1);
        String value = text.matches("\\p{Print}*")
                ? '"' + text + '"'
                : "0x" + HexFormat.of().formatHex(image, start, start + shown);
        return shown < length ? value + "... (" + Units.bytes(length) + ")" : value;
    }
}
