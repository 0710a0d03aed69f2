# backup-floods-its-link: no backup could be made of many shards over a modest link

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Three idle nodes held 50 MB in 24 shards, and the command's link carried 20 Mbit/s. All eight attempts ended with "did not answer 'backup' in time", after 415 MB had crossed the link. The last release has it too.

**Cause.** Every shard had a read open at once, each was repeated every 300 ms, and each repeat brought the whole answer again. Once a round of answers took longer than that, the queue grew until one missed its deadline.

**Fix.** There are three parts.

- While its link stays up, a backup's step is repeated only after a quarter of the time that it has left. It can't go without repeats, since a node that is short of memory drops frames.
- `ReadWindow` keeps only as many reads in flight as are answered in about a second. Without it, one answer from each of many shards outlasts the deadline. A fixed number would be too many for a slow link, or too few for a long one.
- A member gives a backup up after 15 s without a read, and a read may now wait longer for its turn. So the command sends such members the new step `keep`, in protocol 10.

Other commands still repeat every 300 ms. `status` and the listings can have large answers too, and were not tried on a slow link.

**Test.** `BackupOverSlowLinkTest`.

**Cost.** A lost frame delays a backup by 2.7 s, where it was 0.3. A copy begins with three reads in flight, and doubles that with each quick round trip. Until an upgrade from protocol 9 is finished, an attempt fails if the link can't carry one answer from every shard in 15 s.
