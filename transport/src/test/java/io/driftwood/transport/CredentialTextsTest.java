package io.driftwood.transport;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialTextsTest {
    private static final String HEX = Credentials.digest("anything");
    private static final List<String> FORMS = List.of(
            "X",
            "X\r\n",
            "\uFEFFX\n",
            "  X \n\n",
            "\"X\"",
            "\u201CX\u201D",
            "X # planners",
            "# planners\nX\n",
            "X\u00A0");

    @Test
    void aTokenIsFoundHoweverItWasPasted(@TempDir Path directory) throws IOException {
        for (String form : FORMS) {
            Files.writeString(directory.resolve(Credentials.TOKEN_FILE), form.replace("X", HEX));
            assertEquals(HEX, read(directory, "token").token(), form);
        }
    }

    @Test
    void aTokenOfSomeonesOwnMakingIsKeptWhole() {
        assertEquals("\"pass #1\"", CredentialTexts.token("\"pass #1\"\n"));
    }

    @Test
    void aTokenFileThatCannotBeRightIsRefusedWithItsCause(@TempDir Path directory) throws IOException {
        assertRefused(directory, "`driftwood certs` makes it");
        Files.writeString(directory.resolve(Credentials.TOKEN_FILE), "\n");
        assertRefused(directory, "is empty");
        Files.writeString(directory.resolve(Credentials.TOKEN_FILE), HEX, UTF_16);
        assertRefused(directory, "Save it as UTF-8");
    }

    @Test
    void aBadLineThatANodeStartedWithDoesNotKeepATokenFromBeingWithdrawn(@TempDir Path directory) throws IOException {
        String name = Credentials.PROGRAM_DIGESTS_FILE;
        String kept = "; the planners\n" + HEX + "\n";
        Files.writeString(directory.resolve(name), Credentials.digest("leaked") + "\n" + kept);
        CredentialTexts atStart = read(directory, name);

        Files.writeString(directory.resolve(name), kept);
        read(directory, name).checkChangesSince(atStart);
        assertEquals(List.of(HEX), read(directory, name).digests(name));

        Files.writeString(directory.resolve(name), kept.substring(0, 40));
        assertThrows(IllegalArgumentException.class, () -> read(directory, name).checkChangesSince(atStart));
    }

    private static CredentialTexts read(Path directory, String name) {
        return CredentialTexts.read(directory, List.of(name));
    }

    private static void assertRefused(Path directory, String cause) {
        var thrown = assertThrows(
                IllegalArgumentException.class, () -> read(directory, "token").token());
        assertTrue(String.valueOf(thrown.getMessage()).contains(cause), thrown.getMessage());
    }

    @Test
    void aDigestIsFoundHoweverItWasWrittenUnlessItIsCommentedOut(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("digests");
        for (String form : FORMS) {
            Files.writeString(file, form.replace("X", HEX.toUpperCase(Locale.ROOT)));
            assertEquals(List.of(HEX), read(directory, "digests").digests("digests"), form);
        }
        String revoked = Credentials.digest("revoked");
        Files.writeString(file, "# " + revoked + "\n; " + revoked + "\n" + revoked + "0\n" + HEX + "  token\n");
        assertEquals(List.of(HEX), read(directory, "digests").digests("digests"));
    }
}
