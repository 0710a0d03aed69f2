# python-bad-dict-key-ends-gateway: one bad key ended the gateway

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** One dict with a key from `os.fsdecode` ended another thread's `receive`, and another scope's `get`.

**Cause.** That of [odd-dict-key-ends-gateway](odd-dict-key-ends-gateway.md).

**Fix.** The same.

**Tests.** The same.

**Cost.** None.
