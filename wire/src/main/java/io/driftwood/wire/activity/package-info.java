/** What shards and programs say of their conflicts, their busy objects and their memory. No answer of the heap depends on any of it. */
package io.driftwood.wire.activity;
