# kotlin-cannot-name-a-field: `Field.of(Account::balance)` threw in Kotlin

**Status.** Fixed.

**Found by** an independent check with Kotlin's compiler, with a control.

**Cause.** Kotlin compiles a reference to a property as a lambda of its own, and not as a reference to the accessor.

**Fix.** `Field.of` reads the class and the name from the property that the lambda captures. A field can also be named by a string, in any language. See [Declared types](../declared-types.md#kotlin).

**Tests.** `KotlinTest`, which runs the real compiler.

**Cost.** The tests depend on that compiler.
