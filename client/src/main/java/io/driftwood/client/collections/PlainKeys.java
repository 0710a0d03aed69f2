package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.KeyIds;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapType.Form;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The keys of a map or an index as plain values, by the heap's words for their type. A record is the list of its parts. */
record PlainKeys(HeapType type, KeyCodec<Object> codec) {
    /** @param declared a {@link KeyCodec#declaration} */
    static PlainKeys of(String declared) {
        KeyShape shape = KeyShape.of(declared);
        HeapType type = typeOf(shape);
        String meaning = declared.substring(shape.kind().length()).replaceFirst("^ as ", "");
        return new PlainKeys(type, codecOf(type, shape.kind(), meaning));
    }

    private static HeapType typeOf(KeyShape shape) {
        String kind = shape.kind();
        if (kind.equals("enum")) return HeapType.of(Form.ENUM, shape.typeName());
        if (kind.equals("Handle")) return HeapType.of(Form.HANDLE, HeapType.ANY);
        if (!kind.startsWith("(")) return HeapType.of(Form.SIMPLE, kind);
        List<KeyShape> parts = shape.typeName().isEmpty() ? unnamedParts(kind) : shape.parts();
        return new HeapType(
                Form.KEY_RECORD,
                shape.typeName(),
                parts.stream().map(PlainKeys::typeOf).toList(),
                parts.stream().map(KeyShape::component).toList());
    }

    /** Converted data remembers only the kinds, so they go by number. */
    private static List<KeyShape> unnamedParts(String kinds) {
        List<String> words = Stream.of(kinds.split("[(), ]+"))
                .filter(word -> !word.isEmpty())
                .toList();
        return IntStream.range(0, words.size())
                .mapToObj(at -> new KeyShape(Integer.toString(at + 1), words.get(at), "", null, List.of()))
                .toList();
    }

    private static KeyCodec<Object> codecOf(HeapType type, String name, String meaning) {
        if (type.form() == Form.KEY_RECORD) {
            List<KeyCodec<Object>> parts =
                    type.arguments().stream().map(part -> codecOf(part, "", "")).toList();
            return new KeyCodec<>(
                    Object.class, name, meaning, (key, out) -> write(parts, key, out), in -> read(parts, in));
        }
        HeapType stored = type.form() == Form.SIMPLE
                ? type
                : HeapType.of(Form.SIMPLE, type.form() == Form.ENUM ? "String" : "Long");
        KeyCodec<?> simple = KeyCodec.named(stored.name()).orElseThrow();
        return new KeyCodec<>(
                Object.class,
                name,
                meaning,
                (key, out) -> write(simple, stored.toJava(key instanceof Ref ref ? KeyIds.of(ref) : key), out),
                in -> stored.toPlain(simple.reader().apply(in)));
    }

    private static <K> void write(KeyCodec<K> simple, Object key, Writer out) {
        simple.writer().accept(simple.type().cast(key), out);
    }

    /** A bound may have only the first of them. */
    private static void write(List<KeyCodec<Object>> parts, Object key, Writer out) {
        List<?> given = (List<?>) key;
        for (int at = 0; at < given.size(); at++) parts.get(at).writer().accept(given.get(at), out);
    }

    private static Object read(List<KeyCodec<Object>> parts, Reader in) {
        List<Object> key = new ArrayList<>(parts.size());
        for (KeyCodec<Object> part : parts) key.add(part.reader().apply(in));
        return key;
    }

    Range<Object> rangeOf(PlainRange given) {
        Range<Object> range = Range.all();
        if (given.prefix() != null) {
            if (!type.equals(HeapType.of(Form.SIMPLE, "String")))
                throw new BadArgumentException("only strings have prefixes, and these keys are " + codec.declaration()
                        + ". For the records that begin with a part, give it as both bounds, at least and at most");
            byte[] start = KeyCodec.prefix(given.prefix());
            range = range.from(new Range.Bound(start, false)).upTo(new Range.Bound(start, true));
        }
        if (given.atLeast() != null) range = range.from(new Range.Bound(codec.encode(given.atLeast()), false));
        if (given.above() != null) range = range.from(new Range.Bound(codec.encode(given.above()), true));
        if (given.atMost() != null) range = range.upTo(new Range.Bound(codec.encode(given.atMost()), true));
        if (given.below() != null) range = range.upTo(new Range.Bound(codec.encode(given.below()), false));
        return given.isDescending() ? range.descending() : range;
    }
}
