package dev.tollgate.trino;

import java.time.Duration;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The router's IDs. Each says how long its lease is, since the next router may have no other way to learn that. Each also
 * says whose it is, since a router of other Trino clusters may use the same Tollgate.
 */
final class LeaseIds {
    private static final int TAG_LENGTH = 8;
    private static final Pattern OWN =
            Pattern.compile("trino-[0-9a-f-]{36}(?:\\.(\\d{1,6}))?(@[\\w.-]{1,63}(:\\d+)?)?");

    private final String prefix;

    /** {@code identity} is the same for a router and its successors, and for no router of other clusters. */
    LeaseIds(String identity) {
        prefix = "trino-" + Statement.digestOf(identity).substring(0, TAG_LENGTH);
    }

    /** It still lacks its site. */
    String fresh(double leaseS) {
        return prefix + UUID.randomUUID().toString().substring(TAG_LENGTH) + "." + (long) leaseS;
    }

    static String withoutSite(String id) {
        return id.replaceFirst("@.*", "");
    }

    boolean isOfThisRouter(String id) {
        return id.startsWith(prefix) && isOwn(id);
    }

    /** Whether any router made it. That is enough for a query at one of this router's clusters. */
    static boolean isOwn(String traceToken) {
        return OWN.matcher(traceToken).matches();
    }

    /** Zero if the ID does not say. */
    static Duration leaseOf(String id) {
        Matcher own = OWN.matcher(id);
        return Duration.ofSeconds(own.matches() && own.group(1) != null ? Long.parseLong(own.group(1)) : 0);
    }
}
