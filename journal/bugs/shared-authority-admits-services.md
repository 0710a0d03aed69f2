# shared-authority-admits-services: any certificate that the authority had signed made a node

**Status.** Fixed.

**Found by** reading the code against other systems' documents, and confirmed by the test.

**How it showed.** With a company's authority in `ca.pem`, any of its other services could join as a node, which is full control. A program also sent its token to any such service that had a seed's address.

**Cause.** The design assumed the authority of `driftwood certs`, which signs one certificate and forgets its key.

**Fix.** A node's certificate must also bear a known name: the usual one, a node's own, or that of an end entity in `ca.pem`. A dialler sends its hello only once it has checked that. Other ways that were weighed:

- *A new file of names.* Credentials that are given as text would have needed a new parameter, and the last release takes the longer `ca.pem` as it is, so users can prepare before they upgrade.
- *Pinning the certificate.* Every renewal would have to reach every program.
- *One name in common.* Authorities that add `localhost` to every certificate would defeat it.

The listed certificates are kept from the trust manager, since the JDK does not check the life of a certificate that it trusts directly.

**Test.** `SharedAuthorityTest`.

**Cost.** Programs of a cluster with its own authority must have `node.pem` appended to their `ca.pem`.
