package dev.tollgate.trino;

import java.time.Duration;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The router's IDs. Each says how long its lease is, since the next router may have no other way to learn that. */
final class LeaseIds {
    private static final Pattern OWN =
            Pattern.compile("trino-[0-9a-f-]{36}(?:\\.(\\d{1,6}))?(@[\\w.-]{1,63}(:\\d+)?)?");

    private LeaseIds() {}

    /** It still lacks its site. */
    static String fresh(double leaseS) {
        return "trino-" + UUID.randomUUID() + "." + (long) leaseS;
    }

    static boolean isOwn(String traceToken) {
        return OWN.matcher(traceToken).matches();
    }

    /** Zero if the ID does not say. */
    static Duration leaseOf(String id) {
        Matcher own = OWN.matcher(id);
        return Duration.ofSeconds(own.matches() && own.group(1) != null ? Long.parseLong(own.group(1)) : 0);
    }
}
