# security-1: strangers with no credentials ended secured nodes

**Status.** Fixed.

**Found by** review.

**How it showed.** Each stranger sent one ClientHello of 16 KB, and waited. With `--memory 1g` nodes ran out of Java heap within a minute.

**Cause.** A handshake was charged 48 KiB, but the JDK parses a list of tiny items into some 65 times its bytes, and keeps that.

**Fix.** A handshake is charged for what TLS can make of its bytes, whichever list or certificate they are in. The fixed charge covers 1,536
bytes. All beyond that is charged 96 times over, before TLS sees it, against 8 MiB for all strangers. Past that the largest is closed, so a
few large hellos keep no honest peer out.

**Tests.** `StrangerMemoryTest`.

**Cost.** A secured node has about 400 handshakes under way at once, where it had 1,365. So a flood of strangers delays new connections for
longer.
