package io.driftwood.transport;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Lists of addresses as people write them, in a setting, a variable or an argument. */
public final class AddressLists {
    /** Quotes are among these because an environment file keeps them, and no address has one. */
    private static final Pattern SEPARATORS = Pattern.compile("[\\s\\h\\p{Cf},;\"'\\p{Pi}\\p{Pf}\\u201E]+");

    private static final Pattern HOST =
            Pattern.compile("[\\p{L}\\p{N}._-]+|[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,}(%.+)?");

    private AddressLists() {}

    /**
     * Takes addresses between commas, semicolons, spaces or lines, and perhaps all in square brackets.
     *
     * @throws IllegalArgumentException if one is not an address
     */
    public static List<Address> parse(String text) {
        String list = text.strip();
        // An IPv6 address begins with a bracket too, but ends with its port.
        if (list.startsWith("[") && list.endsWith("]")) list = list.substring(1, list.length() - 1);
        return Stream.of(SEPARATORS.split(list, -1))
                .filter(word -> !word.isEmpty())
                .map(AddressLists::checked)
                .toList();
    }

    /** @throws IllegalArgumentException unless that is just one address */
    public static Address parseOne(String text) {
        List<Address> all = parse(text);
        if (all.size() != 1) throw new IllegalArgumentException("'" + text + "' is not one address, as host:port");
        return all.get(0);
    }

    /** A host that no resolver could ever find would otherwise pass for one that is down. */
    private static Address checked(String word) {
        Address address = Address.parse(word);
        if (!HOST.matcher(address.host()).matches())
            throw new IllegalArgumentException("'" + word + "' is not an address of the form host:port, since '"
                    + address.host() + "' is no host's name or number");
        return address;
    }
}
