# withdrawn-certificate-late-hello: a withdrawn certificate still admitted a peer that had set up TLS before

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A peer set up TLS with the old certificate, sent its hello 5 s after the new credentials were in force, and was welcomed as a node.

**Cause.** TLS checks a chain against the authorities that there were when the connection began. The hello asked only whether there was a chain, and the sweep looked only at connections that had been welcomed.

**Fix.** The sweep's check is also made at the hello, and at the answer on the side that dials.

**Tests.** `CredentialReloadTest.aCertificateThatIsWithdrawnBetweenTheHandshakeAndTheHelloAdmitsNobody`. The side that dials has no test of its own.

**Cost.** None.
