# replaced-machine-goes-on: a follower went on applying entries to a state that a copy had replaced

**Status.** Fixed.

**Found by** the simulator, in one seed of 48, once it ran the second thread's steps between the loop's turns.

**How it showed.** "Members disagree", just after a follower had installed a copy. The check was told of entry 96, and looked at the node's machine, which by then was the copy's, at entry 539.

**Cause.** A machine that is closed while the second thread has it is freed only when its slice ends. Until then, for up to 20 ms, it was given further entries. No state was wrong, and nobody read that one.

**Fix.** `AsyncApplier` gives a closed machine no further step (`79a1f68e`).

**Test.** `AsyncApplierTest.aMachineThatIsClosedIsGivenNoMore`, which used to allow the step that had been submitted.

**Cost.** None.
