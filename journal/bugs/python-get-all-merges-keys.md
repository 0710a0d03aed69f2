# python-get-all-merges-keys: `get_all` gave two keys in one microsecond as one

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** Two `Instant` keys came back as one entry, with the second's value. A dict that was made of a scan did the same.

**Cause.** Python's times compare by the microsecond.

**Fix.** A time that is a key also compares its nanoseconds. Values don't, since a program may compare one with a copy that it has stored elsewhere. The first attempt left a key with no nanoseconds as a plain `datetime`,
and the test found that a lookup by a value then hit that one, so `get_all` marks all its keys when any collide. Python also takes the two times of a repeated hour for one, whatever is done. `get_all` refuses those if their values differ.

**Tests.** `test_keys_in_one_microsecond_stay_apart` and `test_keys_that_a_dict_would_merge_are_refused`.

**Cost.** Each key is hashed once more.
