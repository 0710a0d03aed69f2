# A review of the bounds on memory and time

**Decision.** Bound a turn by the time that it has taken, at each stage where a client's frames cost anything (M4), and bound what a
shard keeps for each program by a count of its own.
