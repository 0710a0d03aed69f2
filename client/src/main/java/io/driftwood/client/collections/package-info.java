/**
 * A list, a map and a sorted map that live in the heap and spread over its shards, so that billions of objects can hang
 * from a few named roots. Any number of programs may use one at once, with plain calls or in transactions, and one that
 * dies at any point leaves it whole.
 *
 * <p>Each program keeps the upper levels that it has seen, so an element is one request away. Elements themselves are never
 * cached. {@code BTree} says how maps work.
 */
package io.driftwood.client.collections;
