# old-program: an older program's write erased the fields that a newer one had added

**Status.** Fixed.

**Found by** a review that tried a rolling deploy, as a user would.

**How it showed.** A newer program added a string and a handle to a record, and stored one in a map. An older program called `update` on that key. The write was confirmed,
both fields were gone, and the object that the handle had pointed to was freed.

**Cause.** A record that is read has only the components that its class has, and `put` made the new object from that alone. Nested records and widened numbers were written back in the same way.

**Fix.** A write is merged with the value that it replaces, or refused. [The design](../older-writers.md) has the rules, and what is left to the program.

**Tests.** `OlderWritersTest`. The simulator's runs of collections have older programs too, and catch the planted bugs `newer-value-replaced-unread` and `nested-fields-dropped`.

**Cost.** None for flat records. A write over a nested record or a `float` first reads it.
