package io.driftwood.system;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.driftwood.wire.Coded;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Finds every coded enum, and every record that writes itself, and compares its bytes with those in golden/. */
class GoldenBytesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/test-classes/") && !location.contains("-tests.jar"))
            .importPackages("io.driftwood");

    /** Only tools/golden sets it. */
    private static final String MODE = System.getProperty("golden", "");

    @Test
    void noCodeHasChanged() throws IOException {
        List<Specimen> enums = new ArrayList<>();
        for (JavaClass type : CLASSES)
            if (type.isEnum() && type.isAssignableTo(Coded.class)) enums.add(Specimen.ofEnum(type.reflect()));
        check("codes.txt", enums);
    }

    @Test
    void noRecordIsWrittenDifferently() throws IOException, ReflectiveOperationException {
        List<Specimen> records = new ArrayList<>();
        for (JavaClass type : CLASSES) {
            Specimen specimen = type.isRecord() ? Specimen.ofRecord(type.reflect()) : null;
            if (specimen != null) records.add(specimen);
        }
        check("records.txt", records);
    }

    @Test
    void theProtocolsDocumentGivesEveryCode() throws IOException {
        String document = Files.readString(Path.of("..", "wire", "README.md"));
        List<String> missing = Stream.<Coded[]>of(MessageType.values(), Op.values(), Outcome.values())
                .flatMap(Stream::of)
                .map(constant -> "| " + constant.code() + " | `" + constant + "` |")
                .filter(row -> !document.contains(row))
                .toList();
        assertEquals(List.of(), missing);
    }

    private static void check(String name, List<Specimen> specimens) throws IOException {
        Path file = Path.of("..", "golden", name);
        String text = specimens.stream().map(Specimen::format).sorted().collect(joining("\n"));
        if (!MODE.equals("format-changed")) {
            List<Specimen> unclaimed = new ArrayList<>(specimens);
            String changed = Stream.of(Files.readString(file).split("\n\n", -1))
                    .map(Specimen::parse)
                    .filter(pinned -> !claim(pinned, specimens, unclaimed))
                    .map(Specimen::format)
                    .collect(joining());
            assertTrue(
                    changed.isEmpty(),
                    "A format has changed. If that was meant, see golden/README.md. Nothing is now written as:\n"
                            + changed);
        }
        if (!MODE.isEmpty()) Files.writeString(file, text);
        assertTrue(
                Files.readString(file).equals(text),
                "No pinned bytes have changed, but golden/" + name + " lacks a new name: run tools/golden");
    }

    /** A type that still has its name must answer for itself. One that is gone may have been renamed. */
    private static boolean claim(Specimen pinned, List<Specimen> all, List<Specimen> unclaimed) {
        boolean isNamed = all.stream().anyMatch(other -> other.name().equals(pinned.name()));
        return unclaimed.stream()
                .filter(other -> (!isNamed || other.name().equals(pinned.name())) && pinned.isKeptBy(other))
                .findFirst()
                .map(unclaimed::remove)
                .orElse(false);
    }
}
