package dev.tollgate.server.http;

import dev.tollgate.model.InvalidInputException;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.HostAndPort;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a request is aimed at, as section 3.2 of RFC 9112 reads it.
 *
 * @param authority null only for HTTP/1.0, which may name none
 */
record RequestTarget(@Nullable HostAndPort authority, String path, Map<String, List<String>> parameters) {
    private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([^/?]*)/?(.*)");

    static RequestTarget of(HttpServerRequest request) {
        List<String> hosts = request.headers().getAll(HttpHeaders.HOST);
        if (hosts.size() > 1 || (hosts.isEmpty() && request.version() != HttpVersion.HTTP_1_0)) {
            throw new InvalidInputException("Host", "is missing or repeated. Send it exactly once.");
        }
        HostAndPort host = hosts.isEmpty() ? null : authority(hosts.get(0));
        Matcher absolute = request.uri().startsWith("/") ? null : ABSOLUTE.matcher(request.uri());
        return absolute != null && absolute.matches()
                ? decode(authority(absolute.group(1)), "/" + absolute.group(2))
                : decode(host, request.uri());
    }

    private static HostAndPort authority(String text) {
        HostAndPort parsed;
        try {
            parsed = text.isEmpty() ? null : HostAndPort.parseAuthority(text, -1);
        } catch (RuntimeException malformed) {
            parsed = null;
        }
        if (parsed == null) {
            throw new InvalidInputException("Host", "is malformed. Give HOST or HOST:PORT.");
        }
        return parsed;
    }

    private static RequestTarget decode(@Nullable HostAndPort authority, String originForm) {
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(originForm);
            return new RequestTarget(authority, decoder.path(), decoder.parameters());
        } catch (IllegalArgumentException fault) {
            throw new InvalidInputException("", "The URL has a stray %. Follow each with two hexadecimal digits.");
        }
    }
}
