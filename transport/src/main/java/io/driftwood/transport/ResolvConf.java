package io.driftwood.transport;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What {@code /etc/resolv.conf} says. Netty would read it too, but only some of it again when it changes, and if it lists
 * no server, Netty sends our names to a public one.
 *
 * @param ndots a name with fewer dots is tried in the search domains first
 */
record ResolvConf(List<InetSocketAddress> servers, List<String> searchDomains, int ndots) {
    static final ResolvConf NONE = new ResolvConf(List.of(), List.of(), 1);

    private static final int DNS_PORT = 53;
    private static final Pattern NDOTS = Pattern.compile("\\bndots:([0-9]{1,2})\\b");
    /** As the BSDs write it. */
    private static final Pattern WITH_PORT = Pattern.compile("\\[(.+)]:([0-9]{1,5})");

    static ResolvConf read(@Nullable Path file) {
        try {
            return file == null ? NONE : parse(Files.readString(file, StandardCharsets.ISO_8859_1));
        } catch (IOException unreadable) {
            return NONE;
        }
    }

    static ResolvConf parse(String text) {
        List<InetSocketAddress> servers = new ArrayList<>();
        List<String> domains = List.of();
        int ndots = 1;
        for (String whole : text.lines().toList()) {
            String line = whole.replaceFirst("[#;].*", "").strip();
            List<String> words = List.of(line.split("\\s+", -1));
            if (words.size() < 2) continue;
            switch (words.get(0)) {
                case "nameserver" -> addServer(words.get(1), servers);
                case "search", "domain" ->
                    domains = words.stream()
                            .skip(1)
                            .filter(domain -> !domain.equals("."))
                            .toList();
                case "options" -> {
                    Matcher option = NDOTS.matcher(line);
                    if (option.find()) ndots = Integer.parseInt(option.group(1));
                }
                default -> {}
            }
        }
        return new ResolvConf(List.copyOf(servers), domains, ndots);
    }

    /** Not a record's own {@code equals}, whose class the JDK keeps in a cache, and so keeps from being unloaded. */
    boolean isSameAs(ResolvConf other) {
        return servers.equals(other.servers) && searchDomains.equals(other.searchDomains) && ndots == other.ndots;
    }

    /** Like the C library, it skips one that it cannot read. */
    private static void addServer(String word, List<InetSocketAddress> servers) {
        Matcher withPort = WITH_PORT.matcher(word);
        boolean hasPort = withPort.matches();
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(hasPort ? withPort.group(1) : word);
        int port = hasPort ? Integer.parseInt(withPort.group(2)) : DNS_PORT;
        if (address != null && port <= Address.MAX_PORT) servers.add(new InetSocketAddress(address, port));
    }
}
