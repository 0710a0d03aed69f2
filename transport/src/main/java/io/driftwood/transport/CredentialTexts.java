package io.driftwood.transport;

import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of credentials as they were read, which people copy, paste, annotate and append to. */
record CredentialTexts(Path directory, List<String> names, List<String> texts) {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialTexts.class);
    private static final Pattern COMMENT = Pattern.compile("#.*");
    private static final String PADDING = "[\\s\\h\\p{Cf}\"'\\p{Pi}\\p{Pf}]*";
    private static final Pattern MADE_BY_CERTS = Pattern.compile(PADDING + "(\\p{XDigit}{64})" + PADDING);

    /** {@code sha256sum} puts a file's name after the digest. */
    private static final Pattern DIGEST = Pattern.compile(MADE_BY_CERTS.pattern() + "(\\h.*)?");

    static CredentialTexts read(Path directory, List<String> names) {
        return new CredentialTexts(
                directory,
                names,
                names.stream().map(name -> read(directory.resolve(name))).toList());
    }

    private static String read(Path file) {
        try {
            return TextFiles.read(file);
        } catch (IllegalArgumentException e) {
            if (!(e.getCause() instanceof NoSuchFileException)) throw e;
            throw new IllegalArgumentException("cannot read " + file + "; `driftwood certs` makes it", e);
        }
    }

    CredentialTexts readAgain() {
        return read(directory, names);
    }

    String text(String name) {
        return texts.get(names.indexOf(name));
    }

    /**
     * A process that starts makes the best of its files. One that runs has better ones to keep.
     *
     * @throws IllegalArgumentException if a file that has changed looks half written
     */
    void checkChangesSince(CredentialTexts earlier) {
        for (String name : names) {
            String text = text(name);
            if (text.equals(earlier.text(name))) continue;
            if (text.isBlank()) throw new IllegalArgumentException(directory.resolve(name) + " is empty");
            if (name.endsWith(".sha256"))
                digests(name, (line, complaint) -> {
                    // One that the process started with is no sign of that, and would keep a withdrawn token in force.
                    if (earlier.text(name).lines().noneMatch(line::equals))
                        throw new IllegalArgumentException(complaint);
                });
            else if (!name.equals(Credentials.TOKEN_FILE) && !Pem.isWhole(text))
                throw new IllegalArgumentException(directory.resolve(name) + " is cut short, or is not in PEM form");
        }
    }

    /** A token that {@code certs} has made is found among quotes and comments. Any other is all of the text. */
    static String token(String text) {
        Matcher made = MADE_BY_CERTS.matcher(COMMENT.matcher(text).replaceAll(""));
        return made.matches() ? made.group(1) : text.strip();
    }

    /** @throws IllegalArgumentException if there is none */
    String token() {
        String token = token(text(Credentials.TOKEN_FILE));
        if (token.isEmpty())
            throw new IllegalArgumentException(directory.resolve(Credentials.TOKEN_FILE) + " is empty");
        return token;
    }

    /** One bad line shuts out only its own token, so it does not keep a node from starting. */
    List<String> digests(String name) {
        return digests(name, (line, complaint) -> LOG.warn("{}", complaint));
    }

    private List<String> digests(String name, BiConsumer<String, String> onBadLine) {
        List<String> digests = new ArrayList<>();
        List<String> lines = text(name).lines().toList();
        for (int i = 0; i < lines.size(); i++) {
            String line = COMMENT.matcher(lines.get(i)).replaceAll("");
            Matcher digest = DIGEST.matcher(line);
            if (digest.matches()) digests.add(digest.group(1).toLowerCase(Locale.ROOT));
            else if (!line.isBlank())
                onBadLine.accept(
                        lines.get(i),
                        "line " + (i + 1) + " of " + directory.resolve(name)
                                + " admits no token, since it is not one digest of 64 hexadecimal digits");
        }
        return digests;
    }

    @Override
    public String toString() {
        return directory.toString(); // never a key or a token
    }
}
