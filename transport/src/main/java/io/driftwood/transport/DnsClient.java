package io.driftwood.transport;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.resolver.dns.DnsNameResolverBuilder;
import io.netty.resolver.dns.NoopAuthoritativeDnsServerCache;
import io.netty.resolver.dns.NoopDnsCache;
import io.netty.resolver.dns.NoopDnsCnameCache;
import io.netty.resolver.dns.SequentialDnsServerAddressStreamProvider;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Asks the servers of one {@link ResolvConf}, by Netty's resolver, and caches nothing. Only the thread of its loop uses it. */
final class DnsClient {
    /** A slow answer is still an answer. A lost question costs no such wait, since {@link KnownName} asks again meanwhile. */
    private static final long QUERY_TIMEOUT_MS = 20_000;

    final ResolvConf conf;

    /** One for each server, which asks that one first. */
    private final List<DnsNameResolver> resolvers = new ArrayList<>();

    private final EventLoop loop;

    DnsClient(EventLoop loop, ResolvConf conf) {
        this.loop = loop;
        this.conf = conf;
    }

    /** @param turn each next one begins with the next server */
    Future<List<InetAddress>> ask(String name, int turn) {
        int first = turn % conf.servers().size();
        while (resolvers.size() <= first) resolvers.add(beginningWith(resolvers.size()));
        return resolvers.get(first).resolveAll(name);
    }

    private DnsNameResolver beginningWith(int first) {
        List<InetSocketAddress> servers = new ArrayList<>(conf.servers());
        Collections.rotate(servers, -first);
        return new DnsNameResolverBuilder(loop)
                .datagramChannelFactory(() -> unpooled(SocketKind.newDatagramChannel()))
                .socketChannelFactory(() -> unpooled(SocketKind.newSocketChannel()))
                .nameServerProvider(new SequentialDnsServerAddressStreamProvider(servers))
                .searchDomains(conf.searchDomains())
                .ndots(conf.ndots())
                .hostsFileEntriesResolver((name, types) -> null)
                .resolveCache(NoopDnsCache.INSTANCE)
                .cnameCache(NoopDnsCnameCache.INSTANCE)
                .authoritativeDnsServerCache(NoopAuthoritativeDnsServerCache.INSTANCE)
                .queryTimeoutMillis(QUERY_TIMEOUT_MS)
                // Some servers never answer a question for an IPv6 address.
                .completeOncePreferredResolved(true)
                .build();
    }

    /** Netty's default pool would keep megabytes that a node's budget does not count. */
    private static <C extends Channel> C unpooled(C channel) {
        channel.config().setAllocator(UnpooledByteBufAllocator.DEFAULT);
        return channel;
    }

    void close() {
        resolvers.forEach(DnsNameResolver::close);
    }
}
