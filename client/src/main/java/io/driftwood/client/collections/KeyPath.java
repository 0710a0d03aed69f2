package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.StoredValue;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The way from a record to its keys in an index, as FoundationDB's Record Layer has key expressions. Its text is a stored format.
 *
 * <pre>
 * path   = branch ("|" branch)*
 * branch = name "[]"* ("." branch)?  or  "(" path ("," path)* ")"
 * </pre>
 *
 * A name is the heap's for a component, with a backslash before any dot in it.
 */
sealed interface KeyPath {
    /** Gives none for a null on the way, and may give one twice. */
    void addKeys(StoredRecord record, KeyShape shape, Consumer<byte[]> keys);

    static KeyPath parse(String text) {
        Parser parser = new Parser(text);
        KeyPath path = parser.path();
        if (parser.at < text.length()) throw parser.expected("'[]', '.', '|' or the end");
        return path;
    }

    static KeyPath to(String component) {
        return new Step(component, 0, null);
    }

    /** Null unless the key is simply one of the record's own components. */
    default @Nullable String component() {
        return this instanceof Step step && step.fanOuts == 0 && step.rest == null ? step.name : null;
    }

    /** @param fanOuts how many collections, one inside the other, it goes through the elements of */
    record Step(String name, int fanOuts, @Nullable KeyPath rest) implements KeyPath {
        @Override
        public void addKeys(StoredRecord record, KeyShape shape, Consumer<byte[]> keys) {
            addKeys(record.get(name), fanOuts, shape, keys);
        }

        private void addKeys(StoredValue value, int depth, KeyShape shape, Consumer<byte[]> keys) {
            if (depth > 0) {
                for (StoredValue element : value.elements()) addKeys(element, depth - 1, shape, keys);
            } else if (rest == null) {
                byte[] key = shape.keyOf(value);
                if (key != null) keys.accept(key);
            } else {
                StoredRecord nested = value.record();
                if (nested != null) rest.addKeys(nested, shape, keys);
            }
        }

        @Override
        public String toString() {
            return name.replace(".", "\\.") + "[]".repeat(fanOuts) + (rest == null ? "" : "." + rest);
        }
    }

    record Union(List<KeyPath> branches) implements KeyPath {
        @Override
        public void addKeys(StoredRecord record, KeyShape shape, Consumer<byte[]> keys) {
            for (KeyPath branch : branches) branch.addKeys(record, shape, keys);
        }

        @Override
        public String toString() {
            return branches.stream().map(KeyPath::toString).collect(Collectors.joining("|"));
        }
    }

    /** A key that is a record, with a path for each of its components. If those give several keys, it has every combination. */
    record Tuple(List<KeyPath> parts) implements KeyPath {
        @Override
        public void addKeys(StoredRecord record, KeyShape shape, Consumer<byte[]> keys) {
            if (shape.parts().size() != parts.size())
                throw new DeclarationException("the key of " + this + " must be a record of " + parts.size()
                        + " components, and not " + shape.kind());
            List<byte[]> starts = List.of(new byte[0]);
            List<Set<byte[]>> choices = new ArrayList<>();
            for (KeyPath part : parts) {
                Set<byte[]> own = new TreeSet<>(Keys.ORDER);
                part.addKeys(record, shape.parts().get(choices.size()), own::add);
                choices.add(own);
            }
            if (choices.stream().anyMatch(Set::isEmpty)) return;
            for (Set<byte[]> ends : choices) {
                long count = (long) starts.size() * ends.size();
                if (count > Limit.INDEX_KEYS.max()) throw new BadArgumentException(Limit.INDEX_KEYS.exceededBy(count));
                starts = starts.stream()
                        .flatMap(start -> ends.stream().map(end -> KeyShape.join(List.of(start, end))))
                        .toList();
            }
            starts.forEach(keys);
        }

        @Override
        public String toString() {
            return parts.stream().map(KeyPath::toString).collect(Collectors.joining(",", "(", ")"));
        }
    }

    final class Parser {
        private static final Pattern NAME = Pattern.compile("(?:[\\p{javaJavaIdentifierPart}/-]|\\\\\\.)++");

        private final String text;
        private int at;

        private Parser(String text) {
            this.text = text;
        }

        private KeyPath path() {
            List<KeyPath> branches = new ArrayList<>();
            do branches.add(branch());
            while (take("|"));
            return branches.size() == 1 ? branches.get(0) : new Union(branches);
        }

        private KeyPath branch() {
            if (take("(")) {
                List<KeyPath> parts = new ArrayList<>();
                do parts.add(path());
                while (take(","));
                if (!take(")")) throw expected("',' or ')'");
                return new Tuple(parts);
            }
            Matcher name = NAME.matcher(text).region(at, text.length());
            if (!name.lookingAt()) throw expected("a component's name or '('");
            at = name.end();
            int fanOuts = 0;
            while (take("[]")) fanOuts++;
            return new Step(name.group().replace("\\.", "."), fanOuts, take(".") ? branch() : null);
        }

        /** Spaces may stand around a sign. */
        private boolean take(String sign) {
            skipSpaces();
            if (!text.startsWith(sign, at)) return false;
            at += sign.length();
            skipSpaces();
            return true;
        }

        private void skipSpaces() {
            while (at < text.length() && Character.isWhitespace(text.charAt(at))) at++;
        }

        private DeclarationException expected(String what) {
            return new DeclarationException("the path '" + text + "' needs " + what + " at character " + (at + 1)
                    + ". A path has no calls, and looks like port, booking.port, legs[].from|legs[].to or (port,side)");
        }
    }
}
