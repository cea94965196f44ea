package dev.tollgate.trino;

import io.vertx.core.Future;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Statements that the router sends with an analyst's credentials, and none of its own. They read no row. */
final class AnalystProbes {
    /** It is no SQL, so it fails before it queues, and only after Trino has checked who may run it. */
    private static final String SIGN_IN = "-- Tollgate's router checks this user's credentials.";

    /** Trino analyzes a statement while it queues, so a denial need not wait for the analyst's resource group. */
    private static final Duration PATIENCE_IN_QUEUE = Duration.ofSeconds(2);

    private final Probes probes;
    private final boolean encrypted;
    private final boolean keepsSecrets;

    AnalystProbes(URI url, CoordinatorHttp anonymous) {
        probes = new Probes(anonymous);
        encrypted = "https".equalsIgnoreCase(url.getScheme());
        keepsSecrets = encrypted || String.valueOf(url.getHost()).matches("localhost|127(\\.\\d+){3}|\\[::1]");
    }

    Future<Boolean> refuses(Analyst analyst) {
        if (wouldExpose(analyst)) {
            return Future.succeededFuture(false);
        }
        return post(SIGN_IN, analyst.headers())
                .compose(reply -> reply.status() == 200
                        ? probes.follow(reply, state -> Probes.PATIENCE)
                                .map(end -> end.error().startsWith("Access Denied"))
                        : Future.succeededFuture(isRefusal(reply, analyst)));
    }

    /** Fails unless the read finished, or Tollgate's rules denied it. */
    Future<Boolean> deniesReading(String name, Analyst analyst) {
        if (wouldExpose(analyst)) {
            return Future.failedFuture("The credentials would not be encrypted.");
        }
        return post(Probes.readOf(name), with(analyst.headers(), Router.SESSION, SessionProperties.NO_PUSHDOWNS))
                .compose(reply ->
                        probes.follow(reply, state -> state.equals("QUEUED") ? PATIENCE_IN_QUEUE : Probes.PATIENCE))
                .expecting(end -> end.error().isEmpty() || end.deniedByRules())
                .map(Probes.Outcome::deniedByRules);
    }

    private boolean wouldExpose(Analyst analyst) {
        return analyst.hasSecret() && !keepsSecrets;
    }

    private static boolean isRefusal(CoordinatorHttp.Reply reply, Analyst analyst) {
        if (reply.status() >= 500) {
            throw new RoutingRefusal("it answers HTTP " + reply.status());
        }
        return !(analyst.hasTicket() && reply.challenges().stream().anyMatch(Analyst::isKerberos));
    }

    /** Trino signs in by whether the analyst reached the gateway over HTTPS, which the router is not told. So it tries both. */
    private Future<CoordinatorHttp.Reply> post(String sql, Map<String, String> headers) {
        return probes.post(sql, headers)
                .compose(first -> first.status() == 200
                        ? Future.succeededFuture(first)
                        : probes.post(sql, with(headers, "X-Forwarded-Proto", encrypted ? "http" : "https"))
                                .map(second -> second.status() == 200 || !encrypted ? second : first));
    }

    private static Map<String, String> with(Map<String, String> headers, String name, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(name, value);
        return more;
    }
}
