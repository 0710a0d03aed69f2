/**
 * Times each public call by itself, for {@code driftwood calls}.
 *
 * <ol>
 *   <li>{@code CallData} makes objects and collections of a given size, each when a call first needs it.
 *   <li>{@code CallTable} has a row for each call, which makes it once and checks its answer. To time another call, add a row.
 *   <li>{@code CallTimer} has some callers repeat a row, blocking and with futures, and counts the requests that the program sends.
 * </ol>
 */
package io.driftwood.bench.calls;
