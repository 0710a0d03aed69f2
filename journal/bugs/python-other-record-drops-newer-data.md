# python-other-record-drops-newer-data: Python replaced one record of a sealed interface with another, and what its class lacked was gone

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the fix for [partial-write-changes-record](partial-write-changes-record.md).

**How it showed.** A `Bulk` took the place of a `Boxes` whose `hazard` Python's class lacked. The older Java program is refused there.

**Cause.** The gateway could not know which records and components the program had classes for.

**Fix.** An instance is sent with what the map's class or union, or its field's annotation, covers. Where nothing is annotated, as for a dict or in `set`, a whole value replaces any other, as an import's does.

**Tests.** `test_an_instance_replaces_another_record_only_if_the_program_knows_all_of_that`.

**Cost.** A map's value is sent with its class's names.
