# mutable-sibling-spoils-index: other records of a sealed interface entered an accessor's index

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program opened an indexed map as a mutable sibling of the indexed record, put a value, and changed it in place. Removals and searches then threw. An immutable sibling made searches throw too.

**Cause.** Any record with a component of the right name kept the index up, and only a program that declared an index was asked for `@Immutable`.

**Fix.** A map with an index refuses a mutable object, by the object's own flag. One that an earlier release let in can be removed. A search leaves out records of other types than its accessor's. Remembering the accessor's record was weighed, but existing indexes have none, and the last release would go on adding siblings. So an index on a component holds every record that has it, and a record that lacks it is still refused: were it to gain the component later, its old objects would be missing from the index.

**Tests.** All three tests of `IndexedSiblingsTest` fail without the fix. The case that first showed it passes on real processes.

**Cost.** The key that a mutable value had before it was changed stays in the index, and keeps that value alive until the index is dropped.
