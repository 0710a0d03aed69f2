/**
 * A list and a map that live in the heap and spread over its shards, so that billions of objects can hang from a few
 * named roots. Any number of programs may use one at once. They take no locks and need no atomicity across shards, so a
 * program that dies at any point leaves them whole, and whatever it had half built is garbage.
 *
 * <p>Their upper levels never change once they are linked in, so each program keeps those that it has seen, and an
 * element is then one request away. Elements themselves are never cached.
 */
package io.driftwood.client.collections;
