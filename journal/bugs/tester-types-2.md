# tester-types-2: after a loss, a lost field was still read as another, with nobody having vouched

**Status.** Fixed.

**Found by** a tester, on real processes, who was trying to break the fix of [tester-forced-2](tester-forced-2.md).

**How it showed.** `Parcel(id)` and `Parcel(id, kilos)` were both lost. Afterwards `Parcel(id, cents)` was declared, and a running program put
back `Parcel(id)`. A parcel of 70 kilos then read as one of 70 cents.

**Cause.** The type's new line was free to gain fields, and a record was applied to every line that the new one extended. So the line that was
put back had gained a field without being changed, and nothing checked that.

**Fix.** One rule, in `TypeLines`: **a record reads and writes an object only if the object's own line lists all the record's fields.**
Declaring adds them to each line of the type that may gain them. A line from before the loss, or one that was put back, may only once some
program has vouched. Until then its objects give such a record the `DeclarationException` that asks for `declareAfterRecovery`. Nor does a line
gain a field where another, which agrees with it so far, has a different one, except by that call.

So versions that conflict, and were let in on either side of the loss, each keep to their own line, and get `WrongTypeException` for the
other's objects. While the lost line is not back, the version that came first is refused as a conflict, even by `declareAfterRecovery`.

**Tests.** `AfterALossTest.aLineThatWasPutBackIsNotReadByFieldsThatItLacks`, which fails without the fix. `TypeLinesTest` declares, puts back
and vouches in random orders.

**Cost.** Until that call, a newer version can't read the objects of a shorter line, even if no field was lost. In a cluster that has had a loss
and two forced recoveries of the roots' shard, every write to a field [reads the object first](tester-client3-4.md), whatever its type.
