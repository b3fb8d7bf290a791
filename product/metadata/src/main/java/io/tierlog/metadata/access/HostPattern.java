package io.tierlog.metadata.access;

import java.math.BigInteger;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The host of an ACL binding: {@code *}, an IP address, or a CIDR range. No name is resolved. */
public final class HostPattern {
    private static final String WILDCARD = "*";
    private static final Pattern RANGE = Pattern.compile("(?<address>[0-9a-fA-F:.]+)(?:/(?<length>[0-9]{1,3}))?");

    /** The addresses of {@code addressBits} bits that differ from {@code address} only in the last {@code hostBits}. */
    private record AddressRange(BigInteger address, int addressBits, int hostBits) {
        boolean containsAddress(AddressRange other) {
            return addressBits == other.addressBits
                    && address.xor(other.address).bitLength() <= hostBits;
        }
    }

    private HostPattern() {}

    public static boolean isValidPattern(String pattern) {
        return pattern.equals(WILDCARD) || parseRange(pattern) != null;
    }

    /** Returns whether {@code pattern} includes {@code host}, which is a result of {@link InetAddress#getHostAddress}. */
    static boolean matchesHost(String pattern, String host) {
        if (pattern.equals(WILDCARD) || pattern.equals(host)) {
            return true;
        }
        AddressRange range = parseRange(pattern);
        // The zone of a link-local address is not part of any range.
        int zoneIndex = host.indexOf('%');
        AddressRange client = parseRange(zoneIndex < 0 ? host : host.substring(0, zoneIndex));
        return range != null && client != null && range.containsAddress(client);
    }

    private static @Nullable AddressRange parseRange(String text) {
        Matcher matcher = RANGE.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        InetAddress address;
        try {
            address = InetAddress.ofLiteral(matcher.group("address"));
        } catch (IllegalArgumentException _) {
            return null;
        }
        // ofLiteral also accepts ambiguous IPv4 forms, such as 10.1, 010.0.0.1 and ::ffff:10.0.0.1.
        if (address instanceof Inet4Address && !address.getHostAddress().equals(matcher.group("address"))) {
            return null;
        }
        int addressBits = address.getAddress().length * Byte.SIZE;
        int hostBits = matcher.group("length") == null ? 0 : addressBits - Integer.parseInt(matcher.group("length"));
        return hostBits < 0 ? null : new AddressRange(new BigInteger(1, address.getAddress()), addressBits, hostBits);
    }
}
