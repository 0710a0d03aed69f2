package io.driftwood.transport;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of credentials, which people copy, paste, annotate and append to. */
final class CredentialTexts {
    private static final Logger LOG = LoggerFactory.getLogger(Credentials.class);
    private static final Pattern COMMENT = Pattern.compile("#.*");
    private static final String PADDING = "[\\s\\h\\p{Cf}\"'\\p{Pi}\\p{Pf}]*";
    private static final Pattern MADE_BY_CERTS = Pattern.compile(PADDING + "(\\p{XDigit}{64})" + PADDING);

    /** {@code sha256sum} puts a file's name after the digest. */
    private static final Pattern DIGEST = Pattern.compile(MADE_BY_CERTS.pattern() + "(\\h.*)?");

    private CredentialTexts() {}

    static String read(Path directory, String name) {
        Path file = directory.resolve(name);
        if (Files.notExists(file))
            throw new IllegalArgumentException("cannot read " + file + "; `driftwood certs` makes it");
        return TextFiles.read(file);
    }

    /** A token that {@code certs} has made is found among quotes and comments. Any other is all of the text. */
    static String token(String text) {
        Matcher made = MADE_BY_CERTS.matcher(COMMENT.matcher(text).replaceAll(""));
        return made.matches() ? made.group(1) : text.strip();
    }

    /** @throws IllegalArgumentException if there is none */
    static String readToken(Path directory) {
        String token = token(read(directory, Credentials.TOKEN_FILE));
        if (token.isEmpty())
            throw new IllegalArgumentException(directory.resolve(Credentials.TOKEN_FILE) + " is empty");
        return token;
    }

    /** One bad line shuts out only its own token, so it does not keep a node from starting. */
    static List<String> readDigests(Path directory, String name) {
        List<String> digests = new ArrayList<>();
        List<String> lines = read(directory, name).lines().toList();
        for (int i = 0; i < lines.size(); i++) {
            String line = COMMENT.matcher(lines.get(i)).replaceAll("");
            Matcher digest = DIGEST.matcher(line);
            if (digest.matches()) digests.add(digest.group(1).toLowerCase(Locale.ROOT));
            else if (!line.isBlank())
                LOG.warn(
                        "line {} of {} admits no token, since it is not one digest of 64 hexadecimal digits",
                        i + 1,
                        directory.resolve(name));
        }
        return digests;
    }
}
