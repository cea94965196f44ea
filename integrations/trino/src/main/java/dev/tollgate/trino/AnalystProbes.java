package dev.tollgate.trino;

import dev.tollgate.trino.plugin.Handshake;
import io.vertx.core.Future;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Statements that the router sends with an analyst's credentials, and none of its own. They read no row. */
final class AnalystProbes {
    /** It is no SQL, so it fails before it queues, and only after Trino has checked who may run it. */
    private static final String SIGN_IN = "-- Tollgate's router checks this user's credentials.";

    /** Trino analyzes a statement while it queues, so a denial need not wait for the analyst's resource group. */
    private static final Duration PATIENCE_IN_QUEUE = Duration.ofSeconds(2);

    /** A firewall may keep the router from the gateway's backend, and each try would then delay a statement. */
    private static final Duration BACKEND_REST = Duration.ofMinutes(1);

    private record Posted(Probes at, CoordinatorHttp.Reply reply) {
        boolean taken() {
            return reply.status() == 200;
        }
    }

    /** The cluster may take from the gateway, over plain HTTP, what it refused over HTTPS. */
    private static final class CannotTell extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final CoordinatorHttp http;
    private final Supplier<@Nullable String> backend;
    private final boolean encrypted;
    private final boolean keepsSecrets;
    private volatile long backendDueNanos = System.nanoTime();

    AnalystProbes(URI url, CoordinatorHttp anonymous, Supplier<@Nullable String> backend) {
        http = anonymous;
        this.backend = backend;
        encrypted = "https".equalsIgnoreCase(url.getScheme());
        keepsSecrets = encrypted || String.valueOf(url.getHost()).matches("localhost|127(\\.\\d+){3}|\\[::1]");
    }

    Future<Boolean> refuses(Analyst analyst) {
        if (!keepsSecrets) {
            return Future.succeededFuture(false);
        }
        return post(SIGN_IN, analyst, Map.of())
                .compose(posted -> posted.taken()
                        ? posted.at
                                .follow(posted.reply, state -> Probes.PATIENCE)
                                .map(end -> end.error().startsWith("Access Denied"))
                        : Future.succeededFuture(isRefusal(posted.reply, analyst)))
                .recover(fault ->
                        fault instanceof CannotTell ? Future.succeededFuture(false) : Future.failedFuture(fault));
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
                .compose(posted -> posted.at.follow(
                        posted.reply, state -> state.equals("QUEUED") ? PATIENCE_IN_QUEUE : Probes.PATIENCE));
    }

    private static boolean isRefusal(CoordinatorHttp.Reply reply, Analyst analyst) {
        if (reply.status() >= 500) {
            throw new RoutingRefusal("it answers HTTP " + reply.status());
        }
        return !(analyst.hasTicket() && reply.challenges().stream().anyMatch(Analyst::isKerberos));
    }

    /** Trino signs in by whether the analyst reached the gateway over HTTPS, which the router is not told. So it tries both. */
    private Future<Posted> post(String sql, Analyst analyst, Map<String, String> session) {
        Map<String, String> headers = both(session, keepsSecrets ? analyst.headers() : analyst.names());
        return post(http, sql, headers).compose(first -> {
            if (first.taken() || (encrypted && analyst.hasPassword())) {
                return Future.succeededFuture(first);
            }
            return encrypted
                    ? postInTheClear(sql, both(session, analyst.names()), first)
                    : post(http, sql, both(headers, Map.of("X-Forwarded-Proto", "https")));
        });
    }

    /** No header makes an HTTPS port act as a plain one, so this takes the gateway's own way to the cluster. */
    private Future<Posted> postInTheClear(String sql, Map<String, String> headers, Posted refusal) {
        String url = backend.get();
        if (url == null || System.nanoTime() - backendDueNanos < 0) {
            return Future.failedFuture(new CannotTell());
        }
        if (!url.startsWith("http:")) {
            return Future.succeededFuture(refusal);
        }
        return post(http.at(URI.create(url)), sql, headers)
                .map(second -> second.taken() ? second : refusal)
                .recover(outOfReach -> {
                    backendDueNanos = System.nanoTime() + BACKEND_REST.toNanos();
                    return Future.failedFuture(new CannotTell());
                });
    }

    private static Future<Posted> post(CoordinatorHttp to, String sql, Map<String, String> headers) {
        Probes probes = new Probes(to);
        return probes.post(sql, headers).map(reply -> new Posted(probes, reply));
    }

    private static Map<String, String> both(Map<String, String> headers, Map<String, String> more) {
        Map<String, String> all = new HashMap<>(headers);
        all.putAll(more);
        return all;
    }
}
