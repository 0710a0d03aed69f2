# python-str-enum-is-another-string: a `StrEnum` was stored by its name, and so was another key

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** `Port.HULL` equals `"Hull"`, but `get` missed that key, and `put` made a second, `"HULL"`. An `IntEnum` was refused for a `long`.

**Cause.** A value was written by what it was, and every enum as its name.

**Fix.** It is written by its declared type: the name for an enum, and the value for a `String` or a number. See [Python's values and calls](../python-by-declaration.md).

**Tests.** `test_an_enum_is_its_name_only_where_the_heap_has_an_enum`.

**Cost.** A `set`, `expect` or `find` of a value that is not plain JSON takes one more trip to the gateway, to learn the type.
