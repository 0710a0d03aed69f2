package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.transport.SeedList;
import io.driftwood.transport.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's file of settings. Its lines are those of Java's properties. That format has no quotes and no comments after a
 * value, and people write both, so each {@link Setting} is then read as it was meant, or refused.
 */
final class ConfigFile {
    private final Path file;
    private final Consumer<String> warnings;
    private final Map<String, List<Setting>> settings = new LinkedHashMap<>();

    ConfigFile(Path file, Consumer<String> warnings) {
        this.file = file;
        this.warnings = warnings;
        String text = TextFiles.read(file);
        // A comment's backslashes are no escapes, and one at its end must not swallow the next line.
        text = text.replaceAll("(?m)^\\h*(#|;|//).*", "")
                .replaceAll(
                        "(?m)((?!\\h?;\\h*(?:\\S+:\\d|\\\\$))(?:\\h(?:#|;|//|!)|[#;]\\h)[^\\\\\\r\\n]*)\\\\.*", "$1");
        // Properties itself would keep only the last line of each name.
        var lines = new Properties() {
            @Override
            public synchronized @Nullable Object put(Object key, Object value) {
                Setting setting = Setting.of((String) key, (String) value);
                if (!setting.name().isEmpty() || !setting.literal().isEmpty())
                    settings.computeIfAbsent(setting.name(), _ -> new ArrayList<>())
                            .add(setting);
                return null;
            }
        };
        try {
            lines.load(new StringReader(text.replaceAll("(?m)^([^=:\\h\\r\\n]*)\\h+", "$1 ")));
        } catch (IllegalArgumentException e) {
            throw new CommandException(file + " has a \\u that begins no escape. Write \\\\ for a backslash");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Set<String> names() {
        return settings.keySet();
    }

    /** Hands over the setting's value, and names the line if it is unclear or the taker refuses it. */
    void give(String name, Consumer<String> taker) {
        List<Setting> lines = settings.getOrDefault(name, List.of());
        try {
            taker.accept(value(lines));
        } catch (IllegalArgumentException e) {
            throw new CommandException(file + " has " + lines.getLast() + ": " + e.getMessage());
        }
    }

    private String value(List<Setting> lines) {
        Setting last = lines.getLast();
        if (last.name().equals("seeds") && lines.size() > 1 && lines.stream().allMatch(ConfigFile::isOneSeed))
            return String.join(",", lines.stream().map(Setting::value).toList());
        if (lines.stream().distinct().count() > 1)
            warnings.accept(file + " sets " + last.name() + " more than once, and the last line counts: " + last);
        return switch (last.name()) {
            case "data" -> DataDirectory.meantBy(lines, warnings).toString();
            case "credentials" ->
                !last.literal().isEmpty() && FileChecks.Unchecked.isDirectory(Path.of(last.literal()))
                        ? last.literal()
                        : required(last);
            case "insecure" -> String.valueOf(isOn(last.value()));
            default -> required(last);
        };
    }

    private static boolean isOneSeed(Setting line) {
        try {
            return SeedList.parse(line.value()).addresses().size() == 1;
        } catch (IllegalArgumentException e) {
            return false; // If it is the line that counts, it is refused there.
        }
    }

    private static String required(Setting setting) {
        String value = setting.value();
        if (value.isEmpty()) throw new IllegalArgumentException("it has no value. Give one, or remove the line");
        return value;
    }

    private static boolean isOn(String value) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on", "1" -> true;
            case "false", "no", "off", "0", "" -> false;
            default -> throw new IllegalArgumentException("write true or false");
        };
    }
}
