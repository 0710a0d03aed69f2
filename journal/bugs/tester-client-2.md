# tester-client-2: a typed receive took a message, and then claimed no effect when its client closed or expired

**Status.** Fixed, with [client-1](client-1.md) and [client-4](client-4.md).

**Found by** a tester.

**How it showed.** A busy consumer of records with lists lost messages at `close`, at an eviction, and when its scope closed.

**Cause.** The lists were read by a second call, whose failure was passed on as that of a read.

**Fix.** They are read as part of the receive. `close` waits for that, a closed scope hands the message back, and an expiry says that the receive may have taken effect.

**Tests.** `ChannelsTest.aMessageWhoseScopeCloses...` and `anExpiryBefore...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** None.
