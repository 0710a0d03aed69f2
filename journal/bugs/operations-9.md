# operations-9: the directory's majority could stay on one host

**Status.** Fixed.

**Found by** review.

**How it showed.** With three nodes on each of three hosts, three of the directory's five stayed on the first. `status` named no problem,
and losing that host lost the directory.

**Cause.** `Balancer.separate` stopped once a group was on three hosts, and moved a member only to a host that had none. `status` left the
directory out.

**Fix.** A member moves to any host that has fewer of its group. The directory has five members only if no host need have three of them, and
otherwise three. `status` names a host without which it has no majority.

**Tests.** `HostsTest`, which has the only case.

**Cost.** A cluster in which one host has most of the nodes has a directory of three.
