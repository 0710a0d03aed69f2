/**
 * Where to send (R7): the cached map, the choice of a shard, where migrated objects went, and the search for each
 * leader. It knows nothing of requests.
 */
package io.driftwood.client.internal.routing;
