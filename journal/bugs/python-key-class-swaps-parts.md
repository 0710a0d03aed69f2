# python-key-class-swaps-parts: a dataclass as a key read, overwrote and removed another key

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** With the fields `to` and `from_`, in that order, the lane from Hull to Kiel was the one from Kiel to Hull.

**Cause.** A key's dataclass was made a tuple in its own order.

**Fix.** The gateway tells the names of a key's parts, and a dataclass goes by those. So does a `NamedTuple` that has a part's name in another place. One with unrelated names is still a plain tuple, as the manual allowed.

**Tests.** `test_the_parts_of_a_key_go_by_their_names` and `test_a_key_with_other_names_must_be_a_tuple`.

**Cost.** A dataclass whose names are not the key's is refused.
