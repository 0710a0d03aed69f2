/**
 * A client that abuses nodes over raw sockets. It is written from wire/README.md, and shares no code with the real
 * one. It never changes an object of the honest loads, so their checks stay exact.
 */
package io.driftwood.torture.hostile;
