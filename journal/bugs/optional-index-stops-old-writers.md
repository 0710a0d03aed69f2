# optional-index-stops-old-writers: during an upgrade, an index on an `Optional` stopped the last release's programs

**Status.** Fixed before any release had it.

**Found by** an independent check, which compared what each release's client can take from a stored component.

**How it showed.** Under protocol 10, a new program made a map with `Index.on("note", String.class, "note")`, where that component is an `Optional<String>`. A program of 0.1.0, with the lambda that this path replaces, then got `DeclarationException`: "Order.note has the type Optional<String>, and not String".

**Cause.** A path of one step was always stored as an index on a component, which clients of 0.1.0 keep up from the stored field. They can't look into an `Optional`.

**Fix.** Until the upgrade is finished, such an index is built as a legacy one, like any other path.

**Test.** `IndexUpgradeTest` has such an index, and fails without the fix when the release's own client takes up a map that this one has made.

**Cost.** None.
