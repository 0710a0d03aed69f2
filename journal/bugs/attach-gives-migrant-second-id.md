# attach-gives-migrant-second-id: `held` and `attach` could give a migrated object a second id

**Status.** Fixed in 0.3.0.

**Found by** an independent check of salvages on real processes at `6d3f2db9`.

**How it showed.** An orphan in a ring was listed by the address of its copy. Once attached it had two ids, and a transaction that added 1 by each raised it by 1.

**Cause.** A ring is shown by its first member, and only forwarders were checked for being their object's own id.

**Fix.** A copy that records an id is never listed, and its shard refuses it a ticket, and names the id. The leader makes that check before it logs, so no record changes its meaning. A forwarder that a second move has left is never listed either, but its shard can't tell it from a birthplace's, and would attach it if it were typed by hand.

**Test.** `OrphansTest.norByItsCopyThoughThatComesFirstInItsRing` and `HoldTest.aCopyThatHasItsIdIsGivenNoTicketUnderAnother`.

**Cost.** None.
