package dev.tollgate.server.http;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.Tokens;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides who may make a request: a holder of a token, or on loopback any program that is not a foreign web page. */
public final class Authenticator {
    /** What an endpoint asks of its caller. */
    enum Access {
        OPEN(null),
        ANY_TOKEN(null),
        QUERIES(Tokens.Grant.QUERIES),
        EVENTS(Tokens.Grant.EVENTS),
        ADMIN(Tokens.Grant.ADMIN);

        private final Tokens.@Nullable Grant grant;

        Access(Tokens.@Nullable Grant grant) {
            this.grant = grant;
        }
    }

    private static final String BEARER = "Bearer ";

    private final boolean needsTokens;
    private volatile Map<String, Tokens.Token> byHash = Map.of();

    /** A gate that needs tokens lets nobody in until it is given some. */
    public Authenticator(boolean needsTokens) {
        this.needsTokens = needsTokens;
    }

    public void useTokens(Tokens file) {
        byHash = file.tokens().stream().collect(Collectors.toMap(Tokens.Token::sha256, Function.identity()));
    }

    Caller admit(HttpServerRequest request, RequestTarget target, Access access) {
        if (!needsTokens) {
            checkHost(target.authority());
        }
        if (access == Access.OPEN) {
            return Caller.ANYONE;
        }
        checkOrigin(request);
        return needsTokens ? bearer(request.getHeader("Authorization"), access.grant) : Caller.ANYONE;
    }

    /** A page can point its own host name at loopback, and then counts as the same origin. */
    private static void checkHost(@Nullable HostAndPort authority) {
        if (authority != null && !Address.isLoopback(authority.host())) {
            throw new HttpRefusal(403, "Host", "does not name this machine. Call the node as 127.0.0.1 or localhost.");
        }
    }

    private static void checkOrigin(HttpServerRequest request) {
        String origin = request.getHeader("Origin");
        String fetchSite = request.getHeader("Sec-Fetch-Site");
        boolean foreign =
                (origin != null && !origin.equalsIgnoreCase(request.scheme() + "://" + request.getHeader("Host")))
                        || (fetchSite != null && !fetchSite.equals("same-origin") && !fetchSite.equals("none"));
        if (foreign) {
            throw new HttpRefusal(
                    403, "Origin", "is another site. Only this node's own page may call it from a browser.");
        }
    }

    private Caller bearer(@Nullable String header, Tokens.@Nullable Grant grant) {
        Tokens.Token token = header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? byHash.get(Tokens.hash(header.substring(BEARER.length()).strip()))
                : null;
        if (token == null) {
            throw new HttpRefusal(401, "Authorization", "holds no valid token. Send 'Authorization: Bearer TOKEN'.");
        }
        if (grant != null && !token.grants().contains(grant)) {
            String name = grant.name().toLowerCase(Locale.ROOT);
            throw new HttpRefusal(403, "Authorization", "lacks the grant '" + name + "'. Use a token that has it.");
        }
        String tenant = Objects.requireNonNullElse(token.tenant(), "");
        return new Caller(
                tenant,
                true,
                token.grants().contains(Tokens.Grant.EVENTS),
                Tokens.isTenantName(tenant) ? tenant : "token " + token.name());
    }
}
