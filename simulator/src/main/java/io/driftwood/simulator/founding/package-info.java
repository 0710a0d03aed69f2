/**
 * Founds a cluster on what a run's disks held at one or several moments, crashes it in every phase, and checks the result.
 *
 * <ol>
 *   <li>{@link io.driftwood.simulator.founding.Moments} copies every disk now and then during the storm, mostly while a transaction
 *       or a move is half done.
 *   <li>When the run is over, {@link io.driftwood.simulator.founding.FoundingScene} gives each node its disk from the latest of some
 *       moments, or from an older one, or none, and makes a plan.
 *   <li>{@link io.driftwood.simulator.founding.FoundingFaults} crashes nodes until the new cluster opens. Some seeds stop it half
 *       way, lose another node, and found a third cluster on the second.
 *   <li>{@link io.driftwood.simulator.founding.FoundingCheck} compares the shards as they open with the shards as they were given.
 *   <li>{@link io.driftwood.simulator.founding.FoundingAudit} is a program that reads everything, allocates, and reads it again.
 *       The usual oracle then sees that cycles free all the garbage and nothing else.
 * </ol>
 */
package io.driftwood.simulator.founding;
