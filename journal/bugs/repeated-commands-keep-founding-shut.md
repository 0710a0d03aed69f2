# repeated-commands-keep-founding-shut: a salvaged cluster did not open while an operator's commands kept coming

**Status.** Fixed before 0.3.0. No release had it.

**Found by** the simulator, in seed 266 of the suite's share: "the cluster does not repair itself".

**How it showed.** The founding reached OPEN, and stayed there with every group at rest.

**Cause.** [A founding now waits](../keeping-apart.md) until its replicas are apart, and so until the map has each node's site. It asked whether the map was being edited at all.
An operator's commands, which changed nothing, were queued at every look. I first suspected a node whose description never matched the map's.

**Fix.** It waits only for the edits that describe nodes: `MapEditor.isAdmitting`.

**Test.** Seed 266, in `SimulationTest`. A change of schedule will draw it anew, and no scripted case has been written.

**Cost.** None.
