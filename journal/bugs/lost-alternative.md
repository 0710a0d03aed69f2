# lost-alternative: after a loss, a record inside another could be read by the fields of another version

**Status.** Fixed.

**Found by** an [independent check](../founding-checked.md), in asking what a deleted test of lost constants had stood for.

**How it showed.** A program added `Fee(kilos)` to the sealed interface `Charge`, and stored 24 kilos in a `Bill` on a healthy shard. A salvage lost that declaration.
A later program added `Fee(cents)`, with no complaint, and read `Fee[cents=24]`.

**Cause.** Two rules guard against lost declarations: a type's number is never given again, and an older record gains no field until somebody vouches for it. A nested record
falls between them. It is stored by name, inside an object whose own declaration is whole and gains nothing.

**Fix.** A sealed interface from before the loss gains no record until somebody vouches for it. Nor does a record from before it become one of several. Those are the only ways
in which a new record gets into an older one without a new field. An enum's constants need no such rule, since a name is all that they are.

**Tests.** `TypesAfterALossTest.norIsARecordOfASealedInterface` and `norIsAConstant`, and `TypeLinesTest`.

**Cost.** None on any call. The rule also holds for an interface that is only ever pointed to, where it is not needed.
