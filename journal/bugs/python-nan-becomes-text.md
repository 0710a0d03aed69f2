# python-nan-becomes-text: a missing string from pandas was stored as "NaN"

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, which tried the release as a new user would.

**How it showed.** A NaN for a `String` was stored as text, and as a key every NaN was the one key `"NaN"`. So were a `Decimal`, a `UUID`, a date and a very large `int`.

**Cause.** Those travelled as JSON strings, which the gateway could not tell from text. It is the mistake of [python-bytes-become-text](python-bytes-become-text.md), whose fix marked only bytes.

**Fix.** A value is converted only for a type that it can stand for. See [Python's values and calls](../python-by-declaration.md). That also stops a dict from outside, such as `{"@handle": [3, 0]}`, from passing for a handle.

**Tests.** `test_only_a_string_is_taken_for_a_string` and `test_a_dict_is_never_taken_for_a_handle`.

**Cost.** A program that gave a `UUID` or a plain `Enum` for a `String` must now convert it.
