# python-fails-under-gevent: under gevent, `connect` said that the gateway had ended

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** After `monkey.patch_all()`, no connection could be made.

**Cause.** gevent's pipes don't block, and an empty read was taken for the gateway's death.

**Fix.** A pipe that would block is waited for with `selectors`, which gevent patches. The test makes the pipes non-blocking as gevent does. The case that showed it has since been run under gevent itself, and passes.

**Tests.** `test_pipes_that_do_not_block_are_waited_for`.

**Cost.** None.
