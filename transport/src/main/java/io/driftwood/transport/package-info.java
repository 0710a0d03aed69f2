/**
 * The platform on real sockets. An {@link io.driftwood.transport.EventLoop} is one thread that drives one actor; the
 * rest of the package is its links, their framing, and the hello and TLS that decide who gets in.
 */
package io.driftwood.transport;
