# converted-blank-unreadable: a blank of format 2 could not be read after the conversion

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** An object pointed to one that was reserved and never filled. The release read both. After the conversion, a read of the blank waited out its deadline.

**Cause.** Since format 3 a blank is an object whose delivery is on its way, and a read waits for that. In format 2 programs reserved and filled blanks themselves.

**Fix.** A blank of format 2 becomes an object of type 0 with no fields. They are not counted for the operator, since most are from a client's stock, and are garbage.

**Tests.** `ConvertTest`'s two conversions of the first release, through `YardCheck.checkBlankIsAnEmptyObject`.

**Cost.** None.
