# tester-nodes-2: a leader whose disk was slower than its load never handed over

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Each write of the leader's disk took 0.9 s, under 4 MB/s. Nearly every write to its shard ended as unknown, for as long as that lasted.

**Cause.** A leader proposes only while less than 16 MB wait for its own log. That same bound kept the log from ever being 10 s behind, so S11 never fired.

**Fix.** A member is unwilling to lead while half of that waits, and the oldest has for a second. So it hands over to one that is willing, usually before any call has had to wait.
The node is not said to be in trouble, and is not replaced, since every disk may be as slow. A disk that does over 16 MB/s is never that far behind, and its shards go at its pace.

**Tests.** `StuckDisksTest.soDoesOneWhoseDiskIsOnlySlowerThanItsLoad`. The tester's script exits with 0: no call failed, and the slowest took 57 ms.

**Cost.** If every disk is too slow for the load, leaders may change. Not measured.
