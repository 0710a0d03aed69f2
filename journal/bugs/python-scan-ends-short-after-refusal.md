# python-scan-ends-short-after-refusal: a scan that had been refused then seemed to have ended

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of the clients under faults.

**How it showed.** A loop tried again with the same iterator, and ended normally with 16 of 5,000 keys.

**Cause.** It was a generator, which is empty once it has raised.

**Fix.** Scans, searches, visits, changes and `roots` raise `ClosedError` from then on. The generator is chained to an end that knows whether it was reached, so a row costs no more.

**Tests.** `test_an_iteration_that_has_failed_never_seems_to_have_ended`.

**Cost.** None.
