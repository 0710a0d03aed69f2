# partial-write-changes-record: a write of one component changed the record, and dropped the rest

**Status.** Fixed. Release 0.2.0 has it.

**Found by** trying the manual as a new user would.

**How it showed.** A map of `Order` had come to hold `ReeferOrder` too. The manual's own `{"slots":5}`, by `import` or from Python, turned a `ReeferOrder` into an `Order` with no customer.

**Cause.** A value with no `@type` was taken for the record that the map was made for, and one record inherits nothing from another. Java's merge refused such a loss, and the classless one did not.

**Fix.** There is [one merge](../one-set-of-rules.md). A value with no `@type` is of the record that it replaces, nested or not. One that names another record must be whole, or drop no data. A writer that says
which records and components it knows gets Java's rule instead. Since no name now means something else, an export names the record wherever several may be. A tool that meets
an object of a record that it has not heard of reads the declarations again.

**Tests.** `ValueRulesTest`, and three of `ClasslessValuesTest`.

**Cost.** Where several records may be, a value with no `@type` has to read the one that it replaces, and exports and Python's dicts have one more member.
