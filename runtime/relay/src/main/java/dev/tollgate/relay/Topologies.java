package dev.tollgate.relay;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TopologyView;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.function.Function;

/** Follows the topology while anything is read here. It is never waited for, so reads go on while the cluster is silent. */
final class Topologies {
    private static final long REFRESH_MS = 1500;
    private static final double BYTES_PER_KBIT = 125;

    private final Vertx vertx;
    private final Function<String, Future<TopologyView>> ask;
    private final LinkRates rates;
    private final double scale;
    private volatile Estate estate;
    private volatile long version = Long.MIN_VALUE;
    private long nextAskMs = Long.MIN_VALUE;

    Topologies(
            Vertx vertx, Function<String, Future<TopologyView>> ask, Estate founding, LinkRates rates, double scale) {
        this.vertx = vertx;
        this.ask = ask;
        this.rates = rates;
        this.scale = scale;
        estate = founding;
    }

    /** The newest that is known. The founding one may be years old, so no rate is taken from it. */
    Estate estate() {
        return estate;
    }

    /** On the links, where one byte may stand for many. */
    static double bytesPerS(long kbps, double scale) {
        return kbps * BYTES_PER_KBIT / scale;
    }

    /** A relay has no token of its own, so it uses one that the cluster has just accepted. */
    synchronized void refresh(String authorization) {
        if (Monotonic.millis() >= nextAskMs) {
            nextAskMs = Long.MAX_VALUE;
            ask.apply(authorization)
                    .compose(view -> vertx.executeBlocking(() -> adopt(view), false))
                    .onComplete(done -> rest());
        }
    }

    private synchronized void rest() {
        nextAskMs = Monotonic.millis() + REFRESH_MS;
    }

    /** The feature level is left out, since a cluster's may be newer than its relays. */
    private Estate adopt(TopologyView view) {
        if (view.version() > version) {
            estate = new Estate(new ClusterConfig(
                    view.version(),
                    view.topology(),
                    view.cells(),
                    view.resources(),
                    FeatureLevel.LATEST,
                    view.ownership(),
                    null));
            version = view.version();
            for (String name : view.resources()) {
                Resource resource = estate.resource(estate.resourceIndex(name));
                if (resource.kind() == Resource.Kind.LINK) {
                    rates.learn(
                            name,
                            new LinkRates.Rate(
                                    version, bytesPerS(resource.capacity(), scale), resource.rttMs() / 1000));
                }
            }
        }
        return estate;
    }
}
