# load-outlasts-deadline: a load in an outage was refused only after ten deadlines

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With two of three nodes dead, a load of 900 entries took 50 s to fail, with a deadline of 5 s.

**Cause.** It took every refusal to mean that its chunk was too large, and halved it until one entry was left.

**Fix.** It halves a chunk only after a limit, an overload or a lost race. One deadline for all the halves was weighed, but it leaves none for them once the first has used it up.

**Tests.** `LoadInAnOutageTest` fails without the fix. The case that first showed it passes on real processes.

**Cost.** A load no longer outlasts an outage that is longer than its deadline, and a chunk must fit in one deadline if it has no rival.
