/**
 * The program's standing with the directory (T3).
 */
package io.driftwood.client.internal.lease;
