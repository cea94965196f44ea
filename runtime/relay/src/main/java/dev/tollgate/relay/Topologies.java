package dev.tollgate.relay;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TopologyView;
import dev.tollgate.relay.link.LinkRates;
import io.vertx.core.Vertx;

/** Follows the topology and the links' reservations while anything is read here. Neither is waited for, so reads go on while the cluster is silent. */
final class Topologies {

    private static final double BYTES_PER_KBIT = 125;

    private final Poll topology;
    private final Poll reservations;
    private final LinkRates rates;
    private final double scale;
    private volatile Estate estate;

    /** Only its place in the order of versions counts. */
    private volatile LinkRates.Rate adopted = new LinkRates.Rate(0, 0);

    Topologies(Vertx vertx, Records records, Estate founding, LinkRates rates, double scale) {
        topology = new Poll(token ->
                records.topology(token).compose(view -> vertx.executeBlocking(() -> adopt(view), false)));
        reservations = new Poll(token -> {
            double askedS = System.nanoTime() / 1e9;
            return records.capacity(token).onSuccess(view -> noteReserved(view, askedS));
        });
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
    void refresh(String authorization) {
        topology.askIfDue(authorization);
        reservations.askIfDue(authorization);
    }

    /** Of a link whose owner nobody has heard, the last figure stands. */
    private void noteReserved(CapacityView view, double askedS) {
        for (CapacityView.ResourceView resource : view.resources()) {
            if (resource.name().contains(">") && resource.figures() != CapacityView.Figures.UNKNOWN) {
                rates.learn(
                        resource.name(),
                        new LinkRates.Reserved(
                                bytesPerS(resource.reserved(), scale),
                                askedS - requireNonNullElse(resource.ageS(), 0.0)));
            }
        }
    }

    Estate adopt(TopologyView view) {
        Integer amender = view.latest() ? amenderOf(view) : null;
        LinkRates.Rate offered = new LinkRates.Rate(view.version(), 0, amender, null);
        if (offered.supersedes(adopted)) {
            estate = view.estateAtOwnLevel();
            adopted = offered;
            for (String name : view.resources()) {
                Resource resource = estate.resource(estate.resourceIndex(name));
                if (resource.kind() == Resource.Kind.LINK) {
                    rates.learn(
                            name,
                            new LinkRates.Rate(
                                    view.version(),
                                    bytesPerS(estate.capacityForSpare(estate.resourceIndex(name)), scale),
                                    amender,
                                    resource.rttMs() / 1000));
                }
            }
        }
        return estate;
    }

    private static int amenderOf(TopologyView view) {
        return (int) view.cells().stream()
                .takeWhile(cell -> view.fencedCells().contains(cell.name()))
                .count();
    }
}
