# python-bytes-become-text: `b"abc"` was stored in a `String` as "YWJj"

**Status.** Fixed. No release had it.

**Found by** an independent trial of the Python package with values of the wrong type.

**How it showed.** Bytes that were given for a `String` were stored as their Base64, and a `str` for a `byte[]` was decoded if it could be. Neither raised an error.
The same trial found that a string of over 20 million characters ended the gateway, with all of the program's scopes, and left that write unknown.

**Cause.** On the pipe, bytes were a JSON string like any other, so the gateway could not tell the two apart. And a request that is past Jackson's own limits can't be parsed, so no call can be told.

**Fix.** Bytes are sent as `{"@bytes": Base64}`, and the gateway takes them only so. An import is as it was, since a file has only text. Long strings and names are left to the heap's limits.

**Tests.** `test_bytes` and `test_a_value_of_another_type_is_refused`.

**Cost.** None.
