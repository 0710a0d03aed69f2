# restart-clears-expiry-alarm: a restart made `status --check` pass on a certificate that was about to expire

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `status --check` failed because the certificate was running out. After the nodes restarted it passed, until half of the remaining time had gone. The last release has it too.

**Cause.** A certificate that is made to last only days is excused for the first half of its life. `certs` dates each from 1970, so the node counted that life from its own start.

**Fix.** It counts from when the certificate was issued. `certs` puts that time in the authority's name, and any other certificate has it as the start of its validity. To move that start in ours would shut out a node whose clock is behind.

**Test.** `CertificateExpiryTest.aNodeThatStartsLateInACertificatesLifeKnowsHowMuchIsGone`.

**Cost.** A certificate from an earlier release's `certs` has no date, so it fails the check for all of its last seven days, however short its life.
