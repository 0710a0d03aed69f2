# tester-manual-3: Nodes that waited as copies said that they were healthy, and the manual had gaps

**Status.** Fixed.

**Found by** A tester, who followed the manual by hand.

**How it showed.** With the data of two of the directory's three nodes moved to new disks, both waited for good, and `/health` answered 200.
The manual's unit restarts a node that is sent SIGTERM, as its backup procedure asked. It did not say who owns the data directory, nor that
`restore --without` needs a further step.

**Cause.** The wait that [operations-1](operations-1.md) added counted as starting up, however long it took. The manual had not been
followed with its own unit.

**Fix.** A node that has waited for 5 s is unhealthy. The manual says `systemctl stop`, `StateDirectory=`, `chown`, and the step after
`--without`. Those were checked by reading: there was no systemd to try.

**Tests.** `BackupTest.copiesThatArePutBackByHandWaitAndCanNotBeForced`.

**Cost.** Nothing.
