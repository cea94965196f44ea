package dev.tollgate.trino;

import dev.tollgate.trino.plugin.Handshake;
import io.vertx.core.Future;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Statements that the router sends with an analyst's credentials, and none of its own. They read no row. */
final class AnalystProbes {
    /** It is no SQL, so it fails before it queues, and only after Trino has checked who may run it. */
    private static final String SIGN_IN = "-- Tollgate's router checks this user's credentials.";

    /** Trino analyzes a statement while it queues, so a denial need not wait for the analyst's resource group. */
    private static final Duration PATIENCE_IN_QUEUE = Duration.ofSeconds(2);

    private static final String NEEDS_HTTPS = "The router sends no secret over plain HTTP to another host."
            + " Ask the platform team to give that cluster an https url in router.yaml.";

    private static final String NEEDS_FORWARDING =
            "Ask the platform team to set http-server.process-forwarded=true there.";

    /** A cluster's set-up keeps the router from trying the credentials. The message gives the remedy. */
    static final class CannotTry extends RoutingRefusal {
        private static final long serialVersionUID = 1;

        CannotTry(String remedy) {
            super(remedy);
        }
    }

    private final Probes probes;
    private final boolean encrypted;
    private final boolean keepsSecrets;

    AnalystProbes(URI url, CoordinatorHttp anonymous) {
        probes = new Probes(anonymous);
        encrypted = "https".equalsIgnoreCase(url.getScheme());
        keepsSecrets = encrypted || String.valueOf(url.getHost()).matches("localhost|127(\\.\\d+){3}|\\[::1]");
    }

    /** Only the parser's error shows that Trino let the sender in, and let her act as the user. */
    Future<Boolean> takes(Analyst analyst) {
        if (!keepsSecrets && analyst.hasPassword()) {
            return Future.failedFuture(new CannotTry(NEEDS_HTTPS));
        }
        return post(SIGN_IN, analyst, Map.of()).compose(reply -> {
            if (!encrypted && (reply.status() == 406 || Probes.continuesInTheClear(reply))) {
                throw new CannotTry(NEEDS_FORWARDING);
            }
            if (reply.status() == 401 && !keepsSecrets) {
                throw new CannotTry(NEEDS_HTTPS);
            }
            return reply.status() / 100 == 4
                    ? Future.succeededFuture(false)
                    : probes.follow(reply, state -> Probes.PATIENCE)
                            .map(end -> end.errorName().equals("SYNTAX_ERROR"));
        });
    }

    /** Unlike EXPLAIN, this needs no values for parameters. */
    Future<Boolean> deniesRunning(Statement statement, Analyst analyst) {
        Map<String, String> session = Map.of(
                Router.PREPARED,
                "tollgate=" + URLEncoder.encode(statement.sql(), StandardCharsets.UTF_8),
                "X-Trino-Catalog",
                statement.catalog(),
                "X-Trino-Schema",
                statement.schema());
        return run("DESCRIBE OUTPUT tollgate", analyst, session).map(end -> Handshake.tableKeptBy(end.error()) != null);
    }

    private Future<Probes.Outcome> run(String sql, Analyst analyst, Map<String, String> session) {
        return post(sql, analyst, both(session, Map.of(Router.SESSION, SessionProperties.NO_PUSHDOWNS)))
                .compose(reply ->
                        probes.follow(reply, state -> state.equals("QUEUED") ? PATIENCE_IN_QUEUE : Probes.PATIENCE));
    }

    /**
     * Over plain HTTP, Trino may take any name, even if it would ask the same post for a password over HTTPS. The router is
     * not told which way a post came, so it always asks as if by HTTPS.
     */
    private Future<CoordinatorHttp.Reply> post(String sql, Analyst analyst, Map<String, String> session) {
        Map<String, String> headers = both(session, keepsSecrets ? analyst.headers() : analyst.names());
        return probes.post(sql, encrypted ? headers : both(headers, Map.of("X-Forwarded-Proto", "https")));
    }

    private static Map<String, String> both(Map<String, String> headers, Map<String, String> more) {
        Map<String, String> all = new HashMap<>(headers);
        all.putAll(more);
        return all;
    }
}
