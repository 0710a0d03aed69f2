# commit-waits-for-its-own-room: a commit waited behind a send that needed its messages' room

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A send waited at a full channel for two. A transaction of the same program received both messages and sent one back. It hung until the send's deadline, and the send threw `ChannelFullException`.

**Cause.** A commit stays behind its program's earlier sends. That send waited for the commit, since a leased message had been made to keep its room.

**Fix.** That rule is undone, so [channel-outgrows-capacity](channel-outgrows-capacity.md) is open again.

**Tests.** `MessagesTest.aCommitDoesNotWaitBehindASendForTheRoomOfItsOwnMessages`.

**Cost.** Messages that come back can take a channel past its capacity.
