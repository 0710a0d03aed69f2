package io.driftwood.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Function;

/**
 * UTF-8 that is one to one. The JDK's own conversions put a substitute in place of what they can't convert, so that
 * different strings give the same bytes, and different bytes the same string. A key or a name must not.
 */
public final class Utf8 {
    private Utf8() {}

    /** @param refusal makes what is thrown if the text has half of a surrogate pair */
    public static byte[] encode(String text, Function<String, ? extends RuntimeException> refusal) {
        return checkText(text, refusal).getBytes(StandardCharsets.UTF_8);
    }

    /** Returns it, if it can be encoded. */
    public static String checkText(String text, Function<String, ? extends RuntimeException> refusal) {
        for (int i = 0; i < text.length(); ) {
            int point = text.codePointAt(i);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)
                throw refusal.apply("a string has half of a surrogate pair at index " + i + ", so it is not text");
            i += Character.charCount(point);
        }
        return text;
    }

    /** @throws MalformedException if the bytes are not UTF-8 */
    public static String decode(byte[] bytes) {
        String text = new String(bytes, StandardCharsets.UTF_8);
        boolean maySubstitute = text.indexOf('\uFFFD') >= 0;
        if (maySubstitute && !Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8)))
            throw new MalformedException("a string is not UTF-8");
        return text;
    }
}
