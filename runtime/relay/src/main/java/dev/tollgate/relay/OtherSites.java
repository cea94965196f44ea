package dev.tollgate.relay;

import dev.tollgate.relay.hop.LineQuestion;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * What one replacement has been charged at its other sites, by the word of the relays there. Each relay charges a read before it
 * asks, so of two reads at once, at least one learns of the other. No figure is kept, since a charge can be given back.
 */
final class OtherSites {
    private final List<Other> others;

    /** The worth of each site's slack, which is its own and takes nothing from the others. */
    OtherSites(Map<String, Double> slackUsdBySite) {
        others = slackUsdBySite.entrySet().stream()
                .map(site -> new Other(site.getKey(), site.getValue()))
                .toList();
    }

    int count() {
        return others.size();
    }

    /** It never fails. A site that does not answer in time counts as nothing. */
    Future<Double> ask(Function<String, Future<LineQuestion.Spent>> relays, long longestWaitMs) {
        List<Future<Double>> answers =
                others.stream().map(other -> other.ask(relays, longestWaitMs)).toList();
        return Future.all(answers)
                .map(all -> answers.stream().mapToDouble(Future::result).sum());
    }

    private static final class Other {
        private final String site;
        private final double slackUsd;

        /** No read waits for a silent site again until it has answered. Meanwhile it is asked one question at a time. */
        private volatile boolean silent;

        private Future<?> latest = Future.succeededFuture();

        Other(String site, double slackUsd) {
            this.site = site;
            this.slackUsd = slackUsd;
        }

        synchronized Future<Double> ask(Function<String, Future<LineQuestion.Spent>> relays, long longestWaitMs) {
            boolean waits = !silent;
            if (!waits && !latest.isComplete()) {
                return Future.succeededFuture(0.0);
            }
            Future<Double> usd = relays.apply(site).map(spent -> {
                silent = false;
                return Math.max(0, spent.ownUsd() - slackUsd);
            });
            latest = usd;
            return !waits
                    ? Future.succeededFuture(0.0)
                    : usd.timeout(longestWaitMs, TimeUnit.MILLISECONDS).otherwise(fault -> {
                        silent |= !usd.isComplete();
                        return 0.0;
                    });
        }
    }
}
