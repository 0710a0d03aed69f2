package io.driftwood.client.collections;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A map's keys as text, for tools that have none of a program's classes. All that it knows is the declaration in the
 * map's header, such as {@code HeapMap by (String, Long)}. A record is its simple parts in order, and an enum is its name.
 */
public final class StoredKeys {
    public static final int MAP_TYPE = Parts.MAP;
    public static final int MAP_NODE_TYPE = Parts.MAP_NODE;
    public static final int INDEX_NODE_TYPE = Parts.INDEX_NODE;

    private static final Pattern DECLARATION = Pattern.compile("Heap(Sorted)?Map by (.+?)( as \\S+)?( to \\S+)?");
    private static final Pattern PART = Pattern.compile("[^(), ]+");

    /** {@link UUID#fromString} alone would drop the digits of a group that is too long, and so name another key. */
    private static final String UUID_FORM = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

    private record Part<K>(KeyCodec<K> codec, Function<String, K> parser) {
        static <K> Part<K> of(Class<K> type, Function<String, K> parser) {
            return new Part<>(KeyCodec.of(type), parser);
        }

        void write(String text, Writer out) {
            try {
                codec.write(parser.apply(text), out);
            } catch (IllegalArgumentException | DateTimeException e) {
                throw new IllegalArgumentException("'" + text + "' is not a key of type " + codec.name(), e);
            }
        }

        String read(Reader in) {
            Object key = codec.reader().apply(in);
            if (key instanceof byte[] bytes) return "0x" + HexFormat.of().formatHex(bytes);
            if (key instanceof BigDecimal decimal && Math.abs((long) decimal.scale()) <= KeyCodec.MAX_BYTES)
                return decimal.toPlainString();
            return key instanceof String ? "\"" + key + "\"" : key.toString();
        }
    }

    private static final Map<String, Part<?>> PARTS = Stream.<Part<?>>of(
                    Part.of(String.class, text -> text),
                    Part.of(byte[].class, text -> HexFormat.of().parseHex(text.replaceFirst("^0x", ""))),
                    Part.of(Long.class, Long::valueOf),
                    Part.of(Integer.class, Integer::valueOf),
                    Part.of(Short.class, Short::valueOf),
                    Part.of(Byte.class, Byte::valueOf),
                    Part.of(Double.class, Double::valueOf),
                    Part.of(Float.class, Float::valueOf),
                    Part.of(BigDecimal.class, BigDecimal::new),
                    Part.of(BigInteger.class, BigInteger::new),
                    Part.of(Boolean.class, text -> Boolean.valueOf(matching(text, "true|false"))),
                    Part.of(Character.class, text -> matching(text, "(?s).").charAt(0)),
                    Part.of(UUID.class, text -> UUID.fromString(matching(text, UUID_FORM))),
                    Part.of(Instant.class, Instant::parse),
                    Part.of(Duration.class, Duration::parse),
                    Part.of(LocalDate.class, LocalDate::parse),
                    Part.of(LocalTime.class, LocalTime::parse),
                    Part.of(LocalDateTime.class, LocalDateTime::parse))
            .collect(Collectors.toMap(part -> part.codec().name(), part -> part));

    private final String type;
    private final List<Part<?>> parts;
    private final Spread spread;

    /** @throws IllegalArgumentException if that is not a map's declaration */
    public StoredKeys(String declaration) {
        this(matched(declaration));
    }

    private StoredKeys(Matcher declaration) {
        this(declaration.group(1) == null ? Spread.BY_HASH : Spread.IN_RUNS, declaration.group(2));
    }

    StoredKeys(Spread spread, String type) {
        this.spread = spread;
        this.type = type;
        parts = PART.matcher(type)
                .results()
                .<Part<?>>map(name -> part(name.group()))
                .toList();
    }

    private static Matcher matched(String declaration) {
        Matcher matcher = DECLARATION.matcher(declaration);
        if (!matcher.matches()) throw new IllegalArgumentException("it is not a map");
        return matcher;
    }

    private static Part<?> part(String name) {
        Part<?> part = PARTS.get(name.equals("enum") ? "String" : name);
        if (part == null) throw new IllegalArgumentException("no key is of type " + name);
        return part;
    }

    private static String matching(String text, String pattern) {
        if (!text.matches(pattern)) throw new IllegalArgumentException(text);
        return text;
    }

    /** The key that a leaf has as these bytes. */
    public String text(byte[] stored) {
        Reader in = new Reader().wrap(stored, spread.keyAt(), stored.length - spread.keyAt());
        String text = parts.stream().map(part -> part.read(in)).collect(Collectors.joining(", "));
        return type.startsWith("(") ? "(" + text + ")" : text;
    }

    /**
     * The bytes that a leaf would have for a key. The first is its level, which is 0.
     *
     * @param words one for each simple part of the key
     * @param treeRoot the id of the header's first reference
     */
    public byte[] bytes(List<String> words, long treeRoot) {
        if (words.size() != parts.size())
            throw new IllegalArgumentException("its key is " + type + ", so give one word for each part");
        Writer out = new Writer();
        out.reserve(spread.keyAt());
        for (int i = 0; i < parts.size(); i++) parts.get(i).write(words.get(i), out);
        byte[] bytes = out.toArray();
        if (spread == Spread.BY_HASH) ByteBuffer.wrap(bytes).putInt(1, Spread.hash(bytes, treeRoot));
        return bytes;
    }
}
