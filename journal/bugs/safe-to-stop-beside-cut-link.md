# safe-to-stop-beside-cut-link: safe-to-stop passed for a leader whose followers could not hear each other

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The link between a shard's two followers was cut. `status` listed no problem, `safe-to-stop` passed for the leader, and the stop took the shard down.

**Cause.** The check counted the voters that followed the present leader. Two followers send each other nothing, so nobody knew that they could not elect one of themselves.

**Fix.** Twice a second each node tries its direct link to every node with which it shares a group, and reports those that have missed three answers. A link is down if both ends say so, or if either is reached by a detour. One end's word alone would blame a link for each pause and restart of the other. `status` names the link, and `safe-to-stop` needs a majority of which all hear each other. The proposed rule, that some voter reaches a majority, was not taken: that voter's log may be too short for it to be elected.

`/ready` is unchanged. It promises that every group has three voters, which is true beside a cut link.

**Tests.** `StatusUnderCutsTest.aLeaderIsNotSafeToStopWhileItsFollowersCannotHearEachOther` fails without the fix.

**Cost.** One new message, and four small frames a second from a node to each partner. A cut is known about two seconds after it begins. Until an upgrade to protocol 10 is finished, only a link that has a detour is known to be down.
