/** The released client, which has the wire, the transport and Netty inside it. */
module driftwood.client {
    requires org.slf4j;
    requires static org.jspecify;

    // Netty's.
    requires java.logging;
    requires jdk.unsupported;

    exports io.driftwood.client;
    exports io.driftwood.client.collections;
    exports io.driftwood.client.typed;
    // An operator's status is made of its records.
    exports io.driftwood.wire;
    // And so is a view server's.
    exports io.driftwood.wire.views;

    // The embedded cluster's nodes use these.
    exports io.driftwood.platform to driftwood.embedded;
    exports io.driftwood.routing to driftwood.embedded;
    exports io.driftwood.transport to driftwood.embedded;
    exports io.driftwood.wire.activity to driftwood.embedded;
    exports io.driftwood.wire.message to driftwood.embedded;
    exports io.driftwood.shaded.io.netty.channel.epoll to driftwood.embedded;
}
