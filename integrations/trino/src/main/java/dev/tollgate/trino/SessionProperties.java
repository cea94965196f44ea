package dev.tollgate.trino;

import dev.tollgate.trino.plugin.Handshake;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's {@code X-Trino-Session} headers, joined by commas. Empty if it sent none. */
record SessionProperties(String header) {
    static final String NO_PUSHDOWNS = new SessionProperties("").withoutPushdowns();

    /** As in Trino, the last of a name counts. */
    @Nullable
    String get(String name) {
        String value = null;
        for (String pair : header.split(",", -1)) {
            String[] parts = pair.split("=", 2);
            if (parts.length == 2 && parts[0].strip().equals(name)) {
                value = URLDecoder.decode(parts[1].strip(), StandardCharsets.UTF_8);
            }
        }
        return value;
    }

    SessionProperties without(String name) {
        return new SessionProperties(Stream.of(header.split(",", -1))
                .filter(pair -> !pair.split("=", 2)[0].strip().equals(name))
                .collect(Collectors.joining(",")));
    }

    /** A client's own choice stands, and the cluster's rules deny the statement if that is not safe. */
    String withoutPushdowns() {
        Stream<String> unset =
                Handshake.PUSHDOWNS.stream().filter(name -> get(name) == null).map(name -> name + "=false");
        return Stream.concat(header.isBlank() ? Stream.empty() : Stream.of(header), unset)
                .collect(Collectors.joining(","));
    }
}
