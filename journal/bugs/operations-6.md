# operations-6: a forced map that arrived late replaced the cluster's

**Status.** Fixed.

**Found by** review.

**How it showed.** The node that took `recover 0 --force` lost its network, and forced all the same. The cluster was mended or forced
elsewhere, and grew. When the network returned, every node took the old map and deleted the new shards.

**Cause.** That node saved the map with nobody's consent, under a version above all of the old epoch, and above those of lower authors in
the new one.

**Fix.** All the nodes of the new directory must agree, against the map, term and incarnation that they reported. Then the best survivor
saves the map, and only from there does it spread (`ForcedMapAgreement`). The old epoch can't recover without that member. A forced map is
below any that a directory of its epoch has adopted. See [forced-maps.md](../forced-maps.md).

**Tests.** `ForcedDirectoryFuzzTest`, and `ForcedDirectoryTest`: the two stories of an interrupted recovery, and
`aForcedMapIsVoidOnceAnotherHasBeenAdopted`. On real nodes, both forms of the script that found it showed the bug on the old build, and
passed three times on the new one.

**Cost.** Two more round trips and a sync when the directory is forced, and the command can now be refused. Protocol: `FORCE_REQUEST` and
`FORCE_REPLY`.
