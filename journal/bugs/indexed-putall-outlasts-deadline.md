# indexed-putall-outlasts-deadline: a `putAll` with a deadline of 3 s took 4.3

**Status.** Fixed. It broke promise 6. Release 0.1.0 had it only for calls of over 2,048 keys, or of several pages of a list.

**Found by** the outside check, seed 9105 at `c3864c6a`, in `busy_keys`.

**How it showed.** Five calls in a scope ended 145 to 1,260 ms late as a power cut began, each with a `PartlyDoneException`. No answer was wrong. The map has an index for part of that load, and the record does not say whether it had one then.

**Cause.** Since `2b2b98f7`, such a call on a map with an index is one transaction after another, and `IndexedPuts.step` gave each a whole deadline. So an outage that began in the last cost a deadline more.
Each round of 2,048 keys in `getAll` and a plain `putAll` had one too, and so had each page of a list's `setAll`.

**Fix.** The deadline begins where the call does, and no step begins once it has passed. A scope's `getAll` of objects shares one between its reads too. Scans, `size`, `load`, `spread` and index builds have no bound on their size, so they keep one for each step, and promise 6 now says so.

**Tests.** `PutAllDeadlineTest`.

**Cost.** A call that used to succeed slowly now fails, and the changelog says what to do. Among rivals the transactions shrink: 2,000 entries took 22,000 to 28,000 requests beside 4 or 32 writers, against 4,750 alone.
That was 2.4 to 6.9 s against 1.8, on a machine with several runnable threads for each core, so one of the three would have missed the default deadline. 100 entries took 0.1 to 0.3 s.
