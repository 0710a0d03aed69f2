package io.driftwood.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Through a shell, since only that can give a process bytes that are not text in this JVM's locale. */
class ArgumentsTest {
    private static final String GOTEBORG = "$'G\\xc3\\xb6teborg'";

    @Test
    void anArgumentThatTheLocaleCannotDecodeIsRefused(@TempDir Path directory) throws Exception {
        String java = "\"$JAVA_HOME/bin/java\" -cp \"$CLASSES\" " + Main.class.getName();
        String said = shell(directory, "LC_ALL=C " + java + " get notes " + GOTEBORG);
        assertTrue(said.contains("is not text in this locale's encoding"), said);
    }

    @Test
    void theLauncherReadsAndWritesUtf8WhereThereIsNoLocale(@TempDir Path release) throws Exception {
        Files.copy(Path.of("../driftwood"), release.resolve("driftwood"), StandardCopyOption.COPY_ATTRIBUTES);
        Files.createFile(Files.createDirectory(release.resolve("lib")).resolve("command.options"));
        Files.writeString(release.resolve("Echo.java"), """
                void main(String[] words) {
                    System.out.print(words[0] + words[0].length() + words[1] + System.getProperty("b"));
                }""");
        for (String locale :
                new String[] {"LC_ALL=C", "LC_ALL= LC_CTYPE= LANG=", "LC_ALL= LC_CTYPE= LANG=xx_XX.UTF-8"}) {
            String options = " DRIFTWOOD_JVM_OPTIONS=$'-Da=1\\r\\n-Db=2'";
            assertEquals(
                    "Göteborg8@Echo.java2",
                    shell(release, locale + options + " ./driftwood run Echo.java " + GOTEBORG + " @Echo.java"));
        }
    }

    private static String shell(Path directory, String line) throws IOException {
        var builder = new ProcessBuilder("bash", "-c", line).directory(directory.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("CLASSES", System.getProperty("java.class.path"));
        return new String(
                builder.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    }
}
