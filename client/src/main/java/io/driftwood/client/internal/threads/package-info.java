/**
 * Where the application's threads meet a client's loop: posting work to it, blocking until it answers, and hearing from the JVM.
 * It is the only part of {@code client.internal} that is not protocol code, and no other part uses it.
 */
package io.driftwood.client.internal.threads;
