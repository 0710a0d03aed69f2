# client-8: a compare-and-set with a looked-up handle wrote, and returned false

**Status.** Fixed.

**Found by** review.

**How it showed.** `compareAndSetRef(holder, 0, batch.lookUp(table, key), null)` wrote and gave false. Views of looked-up values and of a
transaction's new objects had false ids, and two could share one.

**Cause.** The placeholders that stand for such objects inside a request were given out as if they were ids. A handle from an earlier
look-up also stood for the latest one's value, so a write could go to the wrong object.

**Fix.** A looked-up handle takes its real id from the reply, and is refused after the next look-up. A view resolves a name as `Ref.id`
does, and throws until the commit.

**Tests.** Five cases of `CallEdgesTest`.

**Cost.** The scope now holds a looked-up value. Inside a transaction `View.id` and `getId` throw for a new object, and `View.isNull` tells
whether a field is null.
