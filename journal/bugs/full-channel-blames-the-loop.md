# full-channel-blames-the-loop: failures beside a full channel were reported as an overload

**Status.** Fixed.

**Found by** trying the release as a new user would.

**How it showed.** Transactions changed an indexed map and sent to a channel whose consumer was away, 1,000 a second. Of 11,500 failures, 8,464 were an `OverloadedException`, which blamed a loop or another shard.

**Cause.** The overload was real. Each transaction ran again after 10, 20, 40 and up to 250 ms, until a quarter before its deadline. So each made ten attempts, with their prepares and aborts.

**Fix.** A pause is at least 2 ms for each transaction of that loop which is waiting for room (`RoomWaits`), and the last attempt is made just at that quarter. All 11,500 then named the channel.
A line with one prober would notice room sooner, but a failure does not say which channel was full, and one stuck channel would hold up the line for the others.

**Test.** `MessagesTest.aCrowdAtAFullChannelSeldomTriesAgainAndIsToldTheCause`.

**Cost.** When room comes, a crowd of waiters finds it over as long as their pauses, and new transactions may take it first.
