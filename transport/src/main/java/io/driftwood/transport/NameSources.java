package io.driftwood.transport;

import io.netty.resolver.HostsFileEntriesProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where names are looked up, in this order. The files are read again for each look-up.
 *
 * @param resolvConf says which DNS servers to ask, or is null if none may be
 * @param jvm the JVM's own resolver, which blocks, and gives nothing for a name that it does not know
 */
record NameSources(Path hostsFile, @Nullable Path resolvConf, Function<String, List<InetAddress>> jvm) {
    /** A JVM that has been given a hosts file of its own asks no DNS, so neither do we. */
    static NameSources ofThisJvm() {
        String ownHosts = System.getProperty("jdk.net.hosts.file");
        return ownHosts != null
                ? new NameSources(Path.of(ownHosts), null, NameSources::askJvm)
                : new NameSources(Path.of("/etc/hosts"), Path.of("/etc/resolv.conf"), NameSources::askJvm);
    }

    private static List<InetAddress> askJvm(String name) {
        try {
            return List.of(InetAddress.getAllByName(name));
        } catch (UnknownHostException unknown) {
            return List.of();
        }
    }

    List<InetAddress> inHostsFile(String name) {
        HostsFileEntriesProvider hosts;
        try {
            hosts = HostsFileEntriesProvider.parser().parse(hostsFile.toFile(), StandardCharsets.ISO_8859_1);
        } catch (IOException unreadable) {
            return List.of();
        }
        String key = name.toLowerCase(Locale.ROOT);
        var families = NetUtil.isIpV6AddressesPreferred()
                ? Stream.of(hosts.ipv6Entries(), hosts.ipv4Entries())
                : Stream.of(hosts.ipv4Entries(), hosts.ipv6Entries());
        return families.flatMap(entries -> entries.getOrDefault(key, List.of()).stream())
                .toList();
    }
}
