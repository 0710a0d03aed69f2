/**
 * A step of the build, which does beforehand what the JVM would do on a node's loop. Each lambda, record method, pattern
 * switch and joining of strings is linked when it first runs, and that takes 3 to 5 ms. journal/prelinking.md has more.
 */
package io.driftwood.build;
