package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Table;
import io.driftwood.server.Certificates;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "certs", description = "Makes a cluster's certificates and tokens.")
final class CertsCommand implements Runnable {
    @Parameters(arity = "0..1", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of("credentials");

    @Option(
            names = "--life",
            paramLabel = "TIME",
            description =
                    "How long the certificates are good. A node whose clock is later can talk to nobody. Default: for ever.")
    private Duration life = Certificates.FOR_EVER;

    @Override
    public void run() {
        try {
            Certificates.make(directory, life);
        } catch (IOException e) {
            throw new CommandException("cannot write to " + directory + ": " + e);
        }
        var table = new Table("DIRECTORY", "GIVE IT TO");
        table.row(directory.resolve(Certificates.NODE), "every node, as --credentials");
        table.row(directory.resolve(Certificates.PROGRAM), "programs, when they connect");
        table.row(directory.resolve(Certificates.OPERATOR), "operators' commands, as --credentials");
        System.out.print(table);
    }
}
