package io.driftwood.torture.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One set of credentials, as {@code driftwood certs} lays it out. Files are named as in {@code node/ca.pem}.
 *
 * @param nodeCommand starts a node, and so has the subcommand {@code node}
 */
public record CredentialFiles(Path directory, List<String> nodeCommand) {
    public static final String NODE = "node";
    public static final String PROGRAM = "program";
    public static final String OPERATOR = "operator";

    public void make() {
        List<Object> command = new ArrayList<>(nodeCommand.subList(0, nodeCommand.indexOf("node")));
        command.addAll(List.of("certs", directory));
        Os.run(command.toArray());
    }

    public String of(String holder) {
        return directory.resolve(holder).toString();
    }

    /** A place for another set, with nothing in it. */
    public CredentialFiles beside(String name) {
        Path other = directory.resolveSibling(directory.getFileName() + "-" + name);
        Os.delete(other);
        return new CredentialFiles(other, nodeCommand);
    }

    public void copyTo(CredentialFiles other) {
        Os.run("cp", "-a", directory, other.directory);
    }

    public String read(String file) {
        try {
            return Files.readString(directory.resolve(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each file becomes the same file of these sets, one after another. */
    public void take(List<String> files, CredentialFiles... sources) {
        for (String file : files) {
            StringBuilder text = new StringBuilder();
            for (CredentialFiles source : sources) text.append(source.read(file));
            try {
                Files.writeString(directory.resolve(file), text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
