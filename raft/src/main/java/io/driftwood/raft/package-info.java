/** Replicated groups: Raft, restarts that trust no disk, checkpoints and changes of members (R1 to R4). */
package io.driftwood.raft;
