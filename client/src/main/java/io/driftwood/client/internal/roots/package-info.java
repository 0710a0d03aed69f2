/**
 * What the program holds (T1), and what it tells the collectors of that: a report for each global mark (G2), and
 * updates for each shard's local collection (L2).
 */
package io.driftwood.client.internal.roots;
