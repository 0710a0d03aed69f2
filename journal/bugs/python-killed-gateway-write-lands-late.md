# python-killed-gateway-write-lands-late: a killed gateway's write landed after a new scope had missed it

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of the clients under faults.

**How it showed.** An add was delayed on the network, and its gateway was killed. The program was told `ExpiredError`, read 0 in a new scope, and added again. The counter became 2.

**Cause.** The dead gateway's program had not expired, so the next one's join carried no fence against it (T5).

**Fix.** The gateway tells Python its program's identity before each program's first scope. The next gateway says that program's farewell before it joins, as the client does for a failed loop. A forked process forgets the identity, since its parent's gateway lives on.
What the dead gateway held is now let go at once, too.

**Tests.** `test_a_dead_gateways_program_has_ended_before_the_next_scope_opens`, which also has it rejoin first.

**Cost.** A later gateway makes one more connection as it starts.
