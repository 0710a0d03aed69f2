/**
 * All that protocol code may know of the outside world. It is implemented twice: on real sockets and clocks, and in the
 * simulator.
 */
package io.driftwood.platform;
