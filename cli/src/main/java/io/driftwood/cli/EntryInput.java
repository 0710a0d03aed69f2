package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.driftwood.admin.json.Json;
import io.driftwood.client.BadArgumentException;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entries of a file to import. One may take several lines, and they may be inside an array, as other tools leave them. */
final class EntryInput {
    private static final String FORM =
            "an entry is {\"key\": ..., \"value\": {...}}, or {\"key\": ..., \"gone\": true}";

    private final JsonParser parser;
    private final String source;
    private boolean isInArray;
    private int line = 1;

    /** @param value null if the key is to go */
    record Given(@Nullable Object key, @Nullable Object value) {}

    EntryInput(JsonParser parser, String source) {
        this.parser = parser;
        this.source = source;
    }

    /** Where the latest entry begins, or what is there in place of one. */
    String place() {
        return "line " + line + " of " + source;
    }

    /** Null at the end. */
    @Nullable
    Given next() {
        boolean hasBegun = false;
        try {
            JsonToken token = parser.nextToken();
            for (; token == (isInArray ? JsonToken.END_ARRAY : JsonToken.START_ARRAY); token = parser.nextToken())
                isInArray = !isInArray;
            if (token == null) return null;
            line = parser.currentTokenLocation().getLineNr();
            hasBegun = true;
            return givenIn(Json.TREES.readValue(parser));
        } catch (JsonProcessingException e) {
            int reached = parser.currentLocation().getLineNr();
            if (!hasBegun) line = reached;
            throw new BadArgumentException(
                    "it is not JSON" + (reached == line ? "" : " by line " + reached) + ": " + Json.reasonFor(e));
        } catch (IOException e) {
            line = parser.currentLocation().getLineNr();
            throw new BadArgumentException("it can't be read: " + e.getMessage());
        }
    }

    private static Given givenIn(@Nullable Object tree) {
        if (!(tree instanceof Map<?, ?> members)) throw new BadArgumentException(FORM);
        boolean isPut = members.keySet().equals(Set.of("key", "value")) && members.get("value") != null;
        boolean isGone = members.keySet().equals(Set.of("key", "gone")) && Boolean.TRUE.equals(members.get("gone"));
        if (isPut || isGone) return new Given(members.get("key"), members.get("value"));
        throw new BadArgumentException(FORM + ", but this has the members " + members.keySet());
    }
}
