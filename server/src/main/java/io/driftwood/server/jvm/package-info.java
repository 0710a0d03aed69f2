/**
 * All tuning of the JVM and of Linux's scheduler, and the measuring of the JVM's pauses. None of it can change an answer:
 * it only keeps the node's loop from stalling. The JVM's flags are in this module's {@code node.options}.
 */
package io.driftwood.server.jvm;
