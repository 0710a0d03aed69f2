/**
 * The platform on real sockets. An {@link io.driftwood.transport.EventLoop} is one thread that drives one actor; the
 * rest of the package is its links, their framing, and the hello and TLS that decide who gets in. Three classes
 * open with an algorithm of their own: {@code DialedLink} for reaching an address, {@code NameService} for looking up a name, and
 * {@code CallbackQueue} for running an application's code on a client's loop.
 */
package io.driftwood.transport;
