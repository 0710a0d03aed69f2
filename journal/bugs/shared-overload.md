# shared-overload: several programs that together flood a shard's disks are not shed

**Status.** Fixed.

**Found by** a tester, on three real nodes whose disks were limited to 5 MB a second. The tests' slow disks had taken a fixed time for each write, however large. It is the same before `a04b9640`.

**How it showed.** One shard could do 450 writes of 10 KB a second, and six clients offered it 1,000 together. After some 10 s few were refused early any more. From 0 to 250 a second were done, and 700 to 950 failed at their
deadline of 5 s, as refused or unknown. Some still failed 10 s after the flood had ended. So it went in seven runs of seven, with 6 or 16 clients and writes of 10 or 2 KB.
One client that offered as much was shed well. Three kept up the rate, but their calls waited 3 s.

**Cause.** This is by reading `AdmissionQueue`, and is not proved. A program sends all that waits once it has refused nothing for 2 s, or once no write has been answered for 500 ms, which one batch of the others' writes can take.
When it queues again, its whole backlog counts as the burst, and an overload must double that. But deadlines cap the backlog, so past half of that cap it is never an overload again.
Meanwhile the others' queue is taken for a slow disk, which widens the window.

**Fix.** [Shards grant credit](../credit.md), so the queue stays in the programs, and each has only its own to judge.

**While it was open,** this said of a fix: None. The tester tried leaving out the rule of 500 ms for writes, which only delayed the collapse. Nothing else was tried.
As in [risen-rate](risen-rate.md), a program can't tell the others' queue from a slow cluster. A bound on the calls that each program has in flight should avoid it, but that has not been tested.

**Tests.** `SharedOverloadTest.soAreSeveralThatDoTogether` failed, and now passes. In the simulator, six programs offer 550 writes a second to a shard that can do about 275. Of the 5,500 in the last 10 s of 50, at least 2,200 should be done.
In ten seeds, 0 to 216 were, none was refused at once, and the rest failed late. The test beside it has one program offer the same, and passes: in six seeds, about 2,700 were done and none failed late.

**Cost.** See [credit](../credit.md#what-it-costs).
