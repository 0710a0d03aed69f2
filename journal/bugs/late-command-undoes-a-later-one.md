# late-command-undoes-a-later-one: a copy of an operator's command that came late undid the next command

**Status.** Fixed.

**Found by** reading.

**How it showed.** In the simulator, an operator unprotected a root and protected it again. A copy of the first command then arrived, and the root was unprotected with nobody told. So its target would have been freed if a program had removed it. `drain`, `undrain` and `maintenance` were undone in the same way.

**Cause.** A client sends a command again until it is answered, since a repeat does no harm. That is so only until the next command. A copy can outlast its sender, in a proxy or on a link that has been cut.

**Fix.** P2. Those commands, every other for the roots, and `evict` carry a fencing token from the leader: its node, its term and a number. `CommandFence` admits none that is lower than the last, or of another term. It answers with a fresh one, which only a sender that still waits will use. This is in `AdminClient`, so it covers a program's `Operator` too.

To have each command name the state that it was meant for, as `discard` does, needs a new record and a new checkpoint. It would also miss a later command that changes nothing, as when an operator protects a root to be sure, after an `unprotect` has timed out. A token that had to equal a count would make commands that are open together refuse each other.

The stamp is part of the command's word, and nothing of it is stored. So it does not wait for the protocol's switch: a node of the last release answers that it knows no such command, and is sent the bare word. An operator needs no map, and so could not ask that for the version.

**Test.** `LateCommandTest`, in which five of six cases failed before.

**Cost.** One more round trip for each such command. The last release's commands, and those that its nodes are sent, have no stamp and are as before.
