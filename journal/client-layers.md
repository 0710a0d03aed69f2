# The client's layers

**Decision.** The program's side of the protocol is five layers: routing, rpc, roots, channels and the lease. Each part is given the parts
that it uses, and a lower layer reaches a higher one only through a small interface of its own.

## The problem

Every part held the whole `Program` and took what it wanted from its fields. So 23 of 34 classes formed one cycle, and a constructor said
nothing of what a class used. Most of that was only habit, and went away once each part was handed what it needed. Four
dependencies really do point upward.

| a lower layer must | now by |
|---|---|
| hold a request's references from its submission (T1), and announce those that leave their shard (L2) | `RequestListener` |
| carry marks and root updates in a session's packets, and show a report each reply (G2) | `SessionListener`, one for each of the two |
| keep the sends to a channel in order (T2) | `Request.Sequencer` |
| ping a shard while searching for its leader | `LeaderLocator.Pinger` |

## Options

These were weighed by reasoning, and only the last was built.

- **Put roots below rpc.** A request could then go on being a link in the list of roots. But a report needs the sessions, so the collector's
  part would lie on both sides of rpc.
- **One listener for each session,** for both marks and root updates. That joins the two into a cycle of six classes, and they have nothing else in common.
- **Two listeners, and a wrapper for each request in the list of roots.** It costs one small object for a request, and one more for a send.
  Its effect on speed was not measured by itself.

Sessions and the dispatcher do need each other at run time, so one is told of the other after both are made (`deliverTo`). Some constructors
take five or six arguments. A context object would hide that, but that is the old `Program` under another name.

## How we know that nothing changed

A simulation depends only on its seed, so a change that keeps behaviour must keep every count. Two harmless differences were made to the old code first:
two constructors draw their random numbers in the other order, and reserving no longer opens a shard's session a moment early. Then 2,000 seeds gave
the same report from both, in every count, and three seeds gave the same trace, frame for frame (55,952 lines).
