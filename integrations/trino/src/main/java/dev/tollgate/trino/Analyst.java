package dev.tollgate.trino;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The headers of a post by which Trino decides who sent it. With them, the router can ask Trino as that sender. */
final class Analyst {
    private static final String AUTHORIZATION = "Authorization";

    /** Trino's header authenticator may read any header, so only those that are known to say nothing of the sender are dropped. */
    private static final Pattern UNRELATED = Pattern.compile(
            "(?i)x-trino-(?!user$|role$|original-).*|(content-|accept|x-forwarded-|proxy-|trace).*|host|connection|keep-alive"
                    + "|te|trailer|transfer-encoding|upgrade|http2-settings|expect|forwarded|cookie|:.*");

    private static final Pattern NAMES_A_SENDER = Pattern.compile("(?i)x-forwarded-(user|email|groups|access-token)");

    private final Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final boolean hasTicket;

    /** The router's own headers replace the client's, as they will in the gateway. */
    Analyst(Map<String, String> clients, Map<String, String> routers) {
        headers.putAll(clients);
        headers.putAll(routers);
        headers.keySet()
                .removeIf(name -> UNRELATED.matcher(name).matches()
                        && !NAMES_A_SENDER.matcher(name).matches());
        hasTicket = headers.getOrDefault(AUTHORIZATION, "").matches("(?is)negotiate( .*)?");
        if (hasTicket) {
            headers.remove(AUTHORIZATION);
        }
    }

    Map<String, String> headers() {
        return Collections.unmodifiableMap(headers);
    }

    /** Whether the post has a Kerberos ticket. Trino takes one only once, so it is not among the headers. */
    boolean hasTicket() {
        return hasTicket;
    }

    /** A cluster with no authentication refuses a password, and ignores other credentials. A malformed one counts too. */
    boolean hasPassword() {
        String[] words = headers.getOrDefault(AUTHORIZATION, "").split(" ", 2);
        if (words.length < 2 || !words[0].equalsIgnoreCase("Basic")) {
            return false;
        }
        try {
            return !new String(Base64.getDecoder().decode(words[1].strip()), StandardCharsets.ISO_8859_1)
                    .matches("[^:]+:?");
        } catch (IllegalArgumentException malformed) {
            return true;
        }
    }

    /** Only the user and roles, which are no secret. */
    Map<String, String> names() {
        Map<String, String> names = new TreeMap<>(headers);
        names.keySet().removeIf(name -> !name.matches("(?i)x-trino-.*"));
        return names;
    }

    String digest() {
        return Statement.digestOf(headers.entrySet().stream()
                .map(header -> header.getKey() + ":" + header.getValue())
                .collect(Collectors.joining("\n")));
    }
}
