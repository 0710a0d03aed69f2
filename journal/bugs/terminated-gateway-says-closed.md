# terminated-gateway-says-closed: a gateway that got SIGTERM told Python that the heap had been closed

**Status.** Fixed in 0.3.0.

**Found by** an independent check, on real processes.

**How it showed.** After `kill PID`, a write in flight raised `ClosedError` and not `OutcomeUnknownError`, though it took effect. Other calls raised it too, until the process had gone.

**Cause.** The client's shutdown hook closed it while the pipes were still served, so its `ClosedException` was passed on.

**Fix.** Once the JVM is exiting, the gateway closes its output in place of reporting a failure. Python takes that for its death. The hook stays, since it sends the acknowledgements that are owed, and leaves the cluster. A second hook that silenced the pipes would race with that one, and with those of open views.

The first version still wrote the failure, to an output that it took for closed. A second `close` returns before the first has ended, so an independent check saw `ClosedError` in 2 of about 225 signals. No test of ours is likely to meet that race.

**Test.** `test_a_write_that_a_dead_gateway_had_is_unknown_and_its_numbers_name_nothing`, with SIGTERM.

**Cost.** None.
