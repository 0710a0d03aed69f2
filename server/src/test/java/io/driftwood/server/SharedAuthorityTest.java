package io.driftwood.server;

import static io.driftwood.platform.Link.Role.NODE;
import static io.driftwood.platform.Link.Role.PROGRAM;
import static io.driftwood.server.AdmissionTest.attempt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.transport.Credentials;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A company's authority signs its other services' certificates too. */
class SharedAuthorityTest {
    private static final X500Name COMPANY = new X500Name("CN=Company authority");
    private static final Duration A_DAY = Duration.ofDays(1);

    private final Path directory;
    private final KeyPair companyKeys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    private final String authority = certificate(COMPANY, "authority.example", companyKeys, A_DAY);
    private int issued;

    SharedAuthorityTest(@TempDir Path directory) throws Exception {
        this.directory = directory;
    }

    @ParameterizedTest
    @CsvSource({"CN=mail,mail.example", "CN=heap,mail.example", "CN=mail,heap.example"})
    void anotherServiceIsNoNode(String subject, String host) throws Exception {
        Path node = issue("CN=heap", "heap.example", A_DAY);
        Path other = issue(subject, host, A_DAY);
        trustAlso(other, node);
        assertRefused(attempt(Credentials.ofNode(node), NODE, Credentials.ofNode(other)));
    }

    @Test
    void aProgramShowsItsTokenOnlyToANode() throws Exception {
        Path node = issue("CN=heap", "heap.example", A_DAY);
        Path other = issue("CN=mail", "mail.example", A_DAY);
        // Had the other service seen the token, it would have answered that the token is wrong.
        Credentials program = Credentials.ofToken(authority + certificateOf(node), "a secret");
        assertRefused(attempt(Credentials.ofNode(other), PROGRAM, program));
    }

    @Test
    void aRenewedCertificateIsAdmittedByItsName() throws Exception {
        Path expired = issue("CN=heap", "heap.example", A_DAY.negated());
        Path first = issue("CN=heap", "heap.example", A_DAY);
        Path renewed = issue("CN=heap", "heap.example", A_DAY);
        assertEquals("NODE", attempt(Credentials.ofNode(first), NODE, Credentials.ofNode(renewed)));
        assertEquals("PROGRAM", attempt(Credentials.ofNode(renewed), PROGRAM, programOf(renewed, expired)));
    }

    @Test
    void beingListedDoesNotExcuseAnExpiry() throws Exception {
        Path expired = issue("CN=heap", "heap.example", A_DAY.negated());
        String outcome = attempt(Credentials.ofNode(expired), PROGRAM, programOf(expired, expired));
        assertTrue(outcome.contains("has expired"), outcome);
    }

    @Test
    void nodesWithNamesOfTheirOwnAreAdmittedOnceListed() throws Exception {
        Path first = issue("CN=heap-1", "heap-1.example", A_DAY);
        Path second = issue("CN=heap-2", "heap-2.example", A_DAY);
        trustAlso(first, second);
        trustAlso(second, first);
        assertEquals("NODE", attempt(Credentials.ofNode(first), NODE, Credentials.ofNode(second)));
    }

    private static void assertRefused(String outcome) {
        assertTrue(outcome.contains("is not known as a node's"), outcome);
    }

    private Credentials programOf(Path node, Path listed) throws Exception {
        return Credentials.ofToken(
                authority + certificateOf(listed), Files.readString(node.resolveSibling("program/token")));
    }

    private void trustAlso(Path node, Path listed) throws Exception {
        Files.writeString(node.resolve(Credentials.AUTHORITY_FILE), authority + certificateOf(listed));
    }

    private static String certificateOf(Path node) throws Exception {
        return Files.readString(node.resolve(Credentials.CERTIFICATE_FILE));
    }

    /** A node's directory, with the company's files in place of those that {@code certs} makes. */
    private Path issue(String subject, String host, Duration life) throws Exception {
        Path set = directory.resolve("set-" + issued);
        Certificates.make(set, A_DAY);
        Path node = set.resolve(Certificates.NODE);
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        Files.writeString(node.resolve(Credentials.AUTHORITY_FILE), authority);
        Files.writeString(
                node.resolve(Credentials.CERTIFICATE_FILE), certificate(new X500Name(subject), host, keys, life));
        Files.writeString(
                node.resolve(Credentials.KEY_FILE),
                pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
        return node;
    }

    private String certificate(X500Name subject, String host, KeyPair keys, Duration life) throws Exception {
        var builder = new JcaX509v3CertificateBuilder(
                        COMPANY,
                        BigInteger.valueOf(++issued),
                        Date.from(Instant.EPOCH),
                        Date.from(Instant.now().plus(life)),
                        subject,
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(subject.equals(COMPANY)))
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, host)));
        var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(companyKeys.getPrivate());
        return pem("CERTIFICATE", builder.build(signer).getEncoded());
    }

    private static String pem(String label, byte[] encoded) throws Exception {
        var text = new StringWriter();
        try (var out = new PemWriter(text)) {
            out.writeObject(new PemObject(label, encoded));
        }
        return text.toString();
    }
}
