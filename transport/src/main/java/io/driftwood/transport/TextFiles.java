package io.driftwood.transport;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads the files that people edit: settings, seeds and credentials. */
public final class TextFiles {
    private static final String NOT_UTF_8 = "it is not UTF-8 text, but perhaps UTF-16 or Latin-1. Save it as UTF-8";

    private TextFiles() {}

    /**
     * The text without byte order marks, which a file that was appended to another has in its middle too.
     *
     * @throws IllegalArgumentException with a message that names the file and the cause
     */
    public static String read(Path file) {
        try {
            String text = Files.readString(file);
            // UTF-16 that has no mark passes for UTF-8, with a zero beside each letter.
            if (text.indexOf('\0') >= 0) throw unreadable(file, NOT_UTF_8, null);
            return text.replace("\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw unreadable(file, NOT_UTF_8, e);
        } catch (NoSuchFileException e) {
            throw unreadable(file, "there is no such file", e);
        } catch (AccessDeniedException e) {
            throw unreadable(file, "this user has no permission to", e);
        } catch (IOException e) {
            throw unreadable(file, String.valueOf(e.getMessage()), e);
        }
    }

    private static IllegalArgumentException unreadable(Path file, String why, @Nullable IOException cause) {
        return new IllegalArgumentException("cannot read " + file + ": " + why, cause);
    }
}
