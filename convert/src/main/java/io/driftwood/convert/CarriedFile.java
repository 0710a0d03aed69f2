package io.driftwood.convert;

import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.TitledFile;
import io.driftwood.storage.FileFormat;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A file that an operator carries between machines. It says what it is, and shows whether it has arrived whole. */
enum CarriedFile {
    SURVEY("survey", FileFormat.VERSION + ", third edition"),
    PLAN("plan", TitledFile.OF_THIS_RELEASE);

    private final String noun;
    private final String format;

    CarriedFile(String noun, String format) {
        this.noun = noun;
        this.format = format;
    }

    private String title() {
        return "A " + noun + " for converting to Driftwood's format " + format;
    }

    void write(Path file, Consumer<Writer> body) throws IOException {
        TitledFile.write(file, title(), body);
    }

    Reader read(Path file) throws IOException {
        if (!FileChecks.isRegularFile(file)) throw new ConversionException("there is no file " + file);
        TitledFile found = TitledFile.read(file);
        if (!found.title().equals(title()))
            throw new ConversionException(file + " is not a whole " + noun + " that this build has made");
        return found.body();
    }
}
