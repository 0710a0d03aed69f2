package io.driftwood.transport;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.security.auth.x500.X500Principal;

/**
 * Whom a certificate was issued to, which a renewal leaves the same. All of it must match, since an authority may give every service the
 * same subject, or add a name such as localhost to them all.
 */
record CertificateName(X500Principal subject, Set<String> alternatives) {
    static final CertificateName USUAL = new CertificateName(new X500Principal(Credentials.NODE_SUBJECT), Set.of());

    static CertificateName of(X509Certificate certificate) throws CertificateParsingException {
        Set<String> alternatives = new TreeSet<>();
        Collection<List<?>> all = certificate.getSubjectAlternativeNames();
        // Each is its kind and then a string or bytes. Later JDKs add more after those.
        if (all != null)
            for (List<?> name : all)
                alternatives.add(Arrays.deepToString(name.subList(0, 2).toArray()));
        return new CertificateName(certificate.getSubjectX500Principal(), alternatives);
    }

    @Override
    public String toString() {
        return '"' + subject.getName() + '"' + (alternatives.isEmpty() ? "" : " " + alternatives);
    }
}
