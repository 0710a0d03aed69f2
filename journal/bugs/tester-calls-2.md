# tester-calls-2: a mix of plain sends and transactions on one channel stalled

**Status.** Fixed.

**Found by** a tester.

**How it showed.** At 4,000 sends a second, half of each kind, calls took 5 s and a fifth were refused, with no fault.

**Cause.** The fix of [client-5](client-5.md) had a commit wait for the earlier sends to end, and the later ones for the commit. So each change of kind cost a round trip, and these added up.

**Fix.** A commit begins once the earlier sends have left, within the sender's window, which doubles with each round trip. Its deciding write counts as in flight (`OrderedCommit`). If an earlier send is turned down, it goes again ahead of the commit, or is refused if the commit got in, as with a later plain send. To let later sends pass a waiting commit would have been simpler, but would have given up an order that programs have.

**Tests.** `ChannelsTest.aMixOfPlainSends...` fails without it. `aTransactionThatIsTurnedDown...` and `aSendThatATransactionHasOvertaken...` check the order. The tests of client-5 are as they were.

**Cost.** A send that is turned down can now be refused because a later transaction got in. A mix can still wait a round trip or two while the window opens.
