package io.driftwood.transport;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** When a certificate was issued, and when it ends. */
public record CertificateLife(Instant issued, Instant end) {
    private static final String AUTHORITY = "CN=Driftwood authority ";
    private static final Pattern DATED = Pattern.compile(AUTHORITY + "\\w+ issued (\\d{1,12})");

    /** Driftwood's own certificates are valid from 1970, since clocks may say anything. So their authority's name has the date. */
    public static String authorityName(String id, Instant issued) {
        return AUTHORITY + id + " issued " + issued.getEpochSecond();
    }

    static CertificateLife of(X509Certificate certificate) {
        Matcher dated = DATED.matcher(certificate.getIssuerX500Principal().getName());
        Instant issued = dated.matches()
                ? Instant.ofEpochSecond(Long.parseLong(dated.group(1)))
                : certificate.getNotBefore().toInstant();
        return new CertificateLife(issued, certificate.getNotAfter().toInstant());
    }
}
