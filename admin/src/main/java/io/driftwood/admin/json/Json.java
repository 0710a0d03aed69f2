package io.driftwood.admin.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.driftwood.wire.Limit;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;

/** Jackson, set up to lose no digit. */
public final class Json {
    /** The member that says which record an object is. No component can have this name. */
    public static final String TYPE = "@type";

    public static final JsonFactory FACTORY = JsonFactory.builder()
            // Members' names are data here, and regular ones crowd the table that Jackson keeps of them. Without that
            // table it would read through a Reader, which takes bad UTF-8 for U+FFFD.
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(3 * Limit.OBJECT_BYTES.max())
                    // The heap's own limits refuse these, and can say where they are.
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** It gives maps, lists, strings, booleans, numbers and nulls. */
    public static final ObjectReader TREES = new ObjectMapper(FACTORY)
            .registerModule(new SimpleModule().addDeserializer(Number.class, new ExactNumbers()))
            .readerFor(Object.class);

    /** Something that can be written as JSON. */
    public interface Writing {
        void to(JsonGenerator out) throws IOException;
    }

    private Json() {}

    /** Whether a word is a record's whole name, or an ending of that. */
    public static boolean isNameOf(String word, String record) {
        return record.equals(word) || record.endsWith("." + word) || record.endsWith("$" + word);
    }

    /** Jackson goes on to name its own settings, and the source. */
    public static String reasonFor(JsonProcessingException failure) {
        return failure.getOriginalMessage()
                .replaceFirst("(?s)( \\((start marker|for \\w+ starting) at|: enable `| \\(not recognized as).*", "");
    }

    public static String text(Writing value) {
        var text = new StringWriter();
        try (JsonGenerator out = FACTORY.createGenerator(text)) {
            value.to(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    /** A fraction is a decimal, since only its place can say whether it is a double. But no decimal is minus zero, or not a number. */
    private static final class ExactNumbers extends JsonDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (in.hasToken(JsonToken.VALUE_NUMBER_INT)) return in.getNumberValue();
            if (in.isNaN()) return in.getDoubleValue();
            try {
                BigDecimal exact = in.getDecimalValue();
                return exact.signum() == 0 && in.getText().startsWith("-") ? (Number) Double.valueOf(-0.0) : exact;
            } catch (NumberFormatException | ArithmeticException e) {
                throw new JsonParseException(in, "a number's exponent is too large", e);
            }
        }
    }
}
