package io.driftwood.system.processes;

import static java.nio.file.StandardOpenOption.APPEND;

import io.driftwood.client.Driftwood;
import io.driftwood.server.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The manual's steps for replacing the tokens, the certificate and the authority, with nothing restarted. */
class CredentialChangeTest extends ClusterCase {
    private static final List<String> TRUSTED = List.of(
            "node/ca.pem",
            "program/ca.pem",
            "operator/ca.pem",
            "node/program-tokens.sha256",
            "node/operator-tokens.sha256");

    @Test
    void everythingIsReplacedUnderLoadAndNoCallFails() throws IOException {
        start(plan(3).tls(true));
        Certificates.make(fresh(""), Certificates.FOR_EVER);
        String oldAuthority = Files.readString(inUse("program/ca.pem"));
        String oldToken = Files.readString(inUse("operator/token"));
        String newAuthority = Files.readString(fresh("program/ca.pem"));
        String newToken = Files.readString(fresh("operator/token"));
        Driftwood program = closing(
                Driftwood.connect(cluster().options().connectTimeout(PATIENCE).deadline(PATIENCE)));
        AckedObjects load = closing(new AckedObjects(program)).failingNoCall().start();

        copy(TRUSTED, APPEND);
        awaitEveryNode("", oldAuthority, newToken);
        load.awaitProgress();

        copy(List.of("program/token", "operator/token", "node/node.pem"));
        cluster()
                .await(
                        "complain",
                        PATIENCE,
                        status -> status.problems().toString().contains("Nodes 1, 2, 3: The files of credentials"));
        awaitEveryNode("", oldAuthority, oldToken);
        copy(List.of("node/node.key"));
        awaitEveryNode("", newAuthority, oldToken);
        load.awaitProgress();

        copy(TRUSTED);
        awaitEveryNode("the token is not an operator's", newAuthority, oldToken);
        awaitEveryNode("TLS failed", oldAuthority, newToken);
        cluster().awaitSettled(PATIENCE);
        cluster().await("become well", PATIENCE, status -> status.problems().isEmpty());
        load.awaitProgress();
        load.verify(program);
    }

    private void copy(List<String> files, OpenOption... how) throws IOException {
        for (String file : files) Files.writeString(inUse(file), Files.readString(fresh(file)), how);
    }

    private Path inUse(String file) {
        return directory().resolve("cluster/credentials").resolve(file);
    }

    private Path fresh(String file) {
        return directory().resolve("fresh").resolve(file);
    }
}
