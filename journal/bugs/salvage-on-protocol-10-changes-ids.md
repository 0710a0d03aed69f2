# salvage-on-protocol-10-changes-ids: a salvage on protocol 10 changed every object's id

**Status.** Gone in 0.3.0, with protocol 10.

**Found by** an independent check of salvages on real processes at `6d3f2db9`.

**How it showed.** A cluster of 0.1.0 ran on 0.2.0 with its upgrade unfinished, and was salvaged with no loss. `exists` then refused each id that had been kept.

**Cause.** A map of protocol 10 has no room for the former cluster's id.

**Fix.** No code was changed for it. This release speaks 11 and 12, and starts on no cluster whose protocol is 10, so every salvage records that id. On 0.2.0, run `finish-upgrade` first.

**Test.** None of its own, since the case can no longer be set up.

**Cost.** None.
