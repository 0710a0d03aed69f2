package io.driftwood.node;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A frame in the notation of golden/README.md, to be built or matched. It shares no code with the real encoders, so it
 * does not change when they do.
 */
final class FramePattern {
    private final List<Part> parts;

    private sealed interface Part {}

    /** @param value null for any */
    private record Field(
            String token, String type, @Nullable String value) implements Part {}

    /** @param bracket the opening one */
    private record Nested(char bracket, List<Part> parts) implements Part {}

    private static final class Mismatch extends Exception {
        private static final long serialVersionUID = 1;

        final int offset;

        Mismatch(int offset, String why) {
            super("at byte " + offset + ", " + why, null, false, false);
            this.offset = offset;
        }
    }

    /** How far a frame fitted, and why no further. */
    record Misfit(int offset, String why) {}

    FramePattern(List<String> tokens) {
        parts = parse(tokens.iterator());
    }

    private static List<Part> parse(Iterator<String> tokens) {
        List<Part> parts = new ArrayList<>();
        while (tokens.hasNext()) {
            String token = tokens.next();
            if (token.matches("[})\\]]")) break;
            if (token.matches("\\w*[{(\\[]")) {
                parts.add(new Nested(token.charAt(token.length() - 1), parse(tokens)));
                continue;
            }
            String[] sides = token.split("=", 2);
            String type = sides[0].matches("[A-Z_]+") ? "u8" : sides[0].substring(sides[0].indexOf(':') + 1);
            parts.add(new Field(token, type, sides.length == 2 ? sides[1] : null));
        }
        return parts;
    }

    byte[] build(Map<String, String> variables) {
        ByteBuffer out = ByteBuffer.allocate(64 << 10).order(LITTLE_ENDIAN);
        build(parts, out, variables);
        return Arrays.copyOf(out.array(), out.position());
    }

    private static void build(List<Part> parts, ByteBuffer out, Map<String, String> variables) {
        for (Part part : parts) {
            switch (part) {
                case Field field -> out.put(encode(field, variables));
                case Nested nested -> {
                    int start = out.putInt(0).position();
                    build(nested.parts(), out, variables);
                    out.putInt(start - 4, out.position() - start);
                }
            }
        }
    }

    private static byte[] encode(Field field, Map<String, String> variables) {
        String value = resolve(requireNonNull(field.value(), field.token()), variables);
        byte[] text = value.getBytes(UTF_8);
        ByteBuffer out = ByteBuffer.allocate(8 + text.length).order(LITTLE_ENDIAN);
        switch (field.type()) {
            case "u8" -> out.put((byte) number(value));
            case "u16" -> out.putShort((short) number(value));
            case "i32" -> out.putInt((int) number(value));
            case "i64" -> out.putLong(number(value));
            case "string" -> out.putInt(text.length).put(text);
            case "text" -> out.put(text);
            default -> throw new IllegalArgumentException("no such type: " + field.token());
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    private static String resolve(String value, Map<String, String> variables) {
        if (!value.startsWith("$")) return value;
        String[] terms = value.substring(1).split("\\+", 2);
        String bound = requireNonNull(variables.get(terms[0]), value);
        return terms.length == 1 ? bound : Long.toString(number(bound) + number(terms[1]));
    }

    private static long number(String text) {
        return text.startsWith("0x") ? new BigInteger(text.substring(2), 16).longValue() : Long.parseLong(text);
    }

    /** Null if the frame fits. Then the variables that had no value have the frame's. */
    @Nullable
    Misfit match(byte[] frame, Map<String, String> variables) {
        Map<String, String> bound = new HashMap<>(variables);
        try {
            matchAll(parts, ByteBuffer.wrap(frame).order(LITTLE_ENDIAN), bound);
        } catch (Mismatch e) {
            return new Misfit(e.offset, String.valueOf(e.getMessage()));
        } catch (BufferUnderflowException e) {
            return new Misfit(frame.length, "it ends too soon");
        }
        variables.putAll(bound);
        return null;
    }

    private static void matchAll(List<Part> parts, ByteBuffer in, Map<String, String> variables) throws Mismatch {
        match(parts, in, variables);
        if (in.hasRemaining()) throw new Mismatch(in.position(), in.remaining() + " bytes are left over");
    }

    private static void match(List<Part> parts, ByteBuffer in, Map<String, String> variables) throws Mismatch {
        for (Part part : parts) {
            switch (part) {
                case Field field -> match(field, in, variables);
                case Nested(char bracket, List<Part> item)
                when bracket == '[' -> {
                    for (int left = size(in); left > 0; left--) match(item, in, variables);
                }
                case Nested(char bracket, List<Part> item)
                when bracket == '(' -> {
                    while (in.hasRemaining()) match(item, in, variables);
                }
                case Nested sized -> {
                    int limit = in.limit();
                    int length = size(in);
                    matchAll(sized.parts(), in.limit(in.position() + length), variables);
                    in.limit(limit);
                }
            }
        }
    }

    private static void match(Field field, ByteBuffer in, Map<String, String> variables) throws Mismatch {
        int at = in.position();
        String wanted = field.value();
        String found = switch (field.type()) {
            case "u8" -> Integer.toString(Byte.toUnsignedInt(in.get()));
            case "u16" -> Integer.toString(Short.toUnsignedInt(in.getShort()));
            case "i32" -> Integer.toString(in.getInt());
            case "i64" -> Long.toString(in.getLong());
            case "word" -> Long.toString(onlyBlank(in));
            case "string" -> text(in, size(in));
            case "text" -> text(in, encode(field, variables).length);
            case "..." -> text(in, in.remaining());
            default -> throw new IllegalArgumentException("no such type: " + field.token());
        };
        if (wanted == null) return;
        if (wanted.matches("\\$\\w+")) variables.putIfAbsent(wanted.substring(1), found);
        String[] range = resolve(wanted, variables).split("\\.\\.", 2);
        boolean fits = field.type().matches("string|text")
                ? found.equals(range[0])
                : number(range[0]) <= number(found) && number(found) <= number(range[range.length - 1]);
        if (!fits) throw new Mismatch(at, field.token() + " is " + found);
    }

    /** The reference that a leased word stands for. It is of the group that the frame is from. */
    private static long onlyBlank(ByteBuffer in) throws Mismatch {
        long word = in.getInt();
        long generation = in.getInt();
        long mask = in.getLong();
        if (Long.bitCount(mask) != 1) throw new Mismatch(in.position() - 8, "the mask is " + mask);
        return (long) in.getShort(1) << 50 | (64 * word + Long.numberOfTrailingZeros(mask)) << 24 | generation;
    }

    private static int size(ByteBuffer in) throws Mismatch {
        int size = in.getInt();
        if (size < 0 || size > in.remaining()) throw new Mismatch(in.position() - 4, size + " is no length or count");
        return size;
    }

    private static String text(ByteBuffer in, int length) {
        byte[] bytes = new byte[length];
        in.get(bytes);
        return new String(bytes, UTF_8);
    }
}
