package io.driftwood.transport;

import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds when the certificates in PEM texts end. Like Netty, it passes over whatever is between them. */
final class Pem {
    private static final Pattern CERTIFICATE = Pattern.compile("BEGIN\\s[^-]*CERTIFICATE[^-]*-+([^-]+)-+END");

    private static final Pattern BLOCK = Pattern.compile("BEGIN\\s[^-]*-+[^-]+-+END\\s[^-]*-+");

    private Pem() {}

    /** Of the authorities, only that of this chain counts: an old one is left in the file while certificates are changed. */
    static Map<String, CertificateLife> expiries(String chainPem, String authoritiesPem) throws CertificateException {
        List<X509Certificate> chain = certificates(chainPem);
        Map<String, CertificateLife> lives = new HashMap<>();
        chain.stream()
                .map(CertificateLife::of)
                .min(Comparator.comparing(CertificateLife::end))
                .ifPresent(life -> lives.put("node", life));
        authorities(authoritiesPem).stream()
                .filter(authority -> isBehind(authority, chain))
                .map(CertificateLife::of)
                .max(Comparator.comparing(CertificateLife::end))
                .ifPresent(life -> lives.put("authority", life));
        return Map.copyOf(lives);
    }

    /** All but the end entities' certificates that another in the text has issued. Those are there only for their names. */
    static List<X509Certificate> authorities(String pem) throws CertificateException {
        List<X509Certificate> all = certificates(pem);
        return all.stream()
                .filter(each -> !isEndEntity(each)
                        || all.stream().noneMatch(other -> !other.equals(each) && isBehind(other, List.of(each))))
                .toList();
    }

    static boolean isEndEntity(X509Certificate certificate) {
        return certificate.getBasicConstraints() < 0;
    }

    static boolean isBehind(X509Certificate authority, List<X509Certificate> chain) {
        return chain.stream()
                .anyMatch(each -> each.equals(authority)
                        || each.getIssuerX500Principal().equals(authority.getSubjectX500Principal()));
    }

    /** Whether it has a block, and has ended each that it has begun. */
    static boolean isWhole(String pem) {
        String between = BLOCK.matcher(pem).replaceAll("");
        return between.length() < pem.length() && !between.contains("--BEGIN");
    }

    static List<X509Certificate> certificates(String pem) throws CertificateException {
        List<X509Certificate> all = new ArrayList<>();
        for (Matcher found = CERTIFICATE.matcher(pem); found.find(); ) {
            var encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(found.group(1)));
            all.add((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded));
        }
        return all;
    }
}
