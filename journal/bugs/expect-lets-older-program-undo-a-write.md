# expect-lets-older-program-undo-a-write: `expect` passed though a newer program had written

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent check of the client.

**How it showed.** An older program peeked at a list of records, expected it, and set a longer one. Meanwhile a newer program changed a component that only it has. The older one committed,
and its records put back the value that they had been read with. A record with an `equals` of its own did the same with one version.

**Cause.** `expect` asked the program's `equals`, which sees only what that version has. `compareAndSet` fell back on it too, though only for the JDK's own types, and no loss was shown there.

**Fix.** Both use [`Structure.matches`](../one-set-of-rules.md#comparing). What was read is compared as a whole, and what was constructed only in what it has.

The classless `expect` uses it too. It had failed for 0.1 against `0.1f`, for 1000.0 against a `BigInteger`, and for a zoned time with another offset.

**Tests.** `ExpectedValuesTest`, and `ClasslessValuesTest.anExpectationHoldsForAnyFormOfItsValue`.

**Cost.** Reading a coded value takes a weak reference, of roughly 0.6 to 1.4 µs. An expectation that passed only by a lax `equals` now fails.
