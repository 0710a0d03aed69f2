
## Slow disks unseated every leader

With syncs of 700 ms on all members, no write was ever acknowledged. Found by a scripted test
(`ReplicationTest.slowDisksStillElectAndLevelUp`). A leader heard only acknowledgements, which wait for the disk, and
stepped down after 600 ms without a majority. It now probes a silent follower, which answers from memory.
