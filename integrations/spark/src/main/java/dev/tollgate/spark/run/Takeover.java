package dev.tollgate.spark.run;

import dev.tollgate.client.Reservation;
import dev.tollgate.spark.executors.Executors;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Starts a later stage in the room that its statement holds, without a wait behind other queries. */
final class Takeover {
    /** The transfers of a stage that found no room for itself plan for this many times as long. Relays add what is spare. */
    private static final double STRETCH = 4;

    private final Statement statement;
    private final Executors.Pins pins;
    private final Admission admission;
    private final Room room;

    Takeover(Statement statement, Executors.Pins pins) {
        this.statement = statement;
        this.pins = pins;
        admission = statement.admission;
        room = statement.room;
    }

    /** Null if the room will not do, as when it has no core at a site that the stage needs. */
    @Nullable
    Stage start(Demand demand, Request request) {
        Map<String, Double> wanted = demand.coresBySite();
        Set<String> sites = new HashSet<>(wanted.keySet());
        sites.addAll(request.room().keySet());
        sites.add(statement.application.settings.home());
        Map<String, Double> held = room.shrunkTo(sites);
        boolean covered = !held.isEmpty() && held.keySet().containsAll(wanted.keySet());
        // A new floor would gain nothing if the old one runs as many tasks.
        boolean enough = covered
                && admission.sharesCores()
                && wanted.entrySet().stream()
                        .allMatch(
                                site -> Math.ceil(site.getValue()) <= Math.ceil(held.getOrDefault(site.getKey(), 0.0)));
        Stage own = enough ? null : replacing(demand, request.atItsData());
        if (own != null || !covered) {
            return own;
        }
        Stage within = replacing(demand, request.withoutCores(held.keySet(), 1).withRoom(held));
        return within == null && demand.crossesSites() ? beside(demand, request, held) : within;
    }

    private @Nullable Stage replacing(Demand demand, Request request) {
        Reservation answer = admission.replace(room.reservation(), request);
        if (answer == null) {
            return null;
        }
        Stage stage = new Stage(statement, pins, demand, answer, null);
        room.pass(stage);
        return stage;
    }

    /** A replacement that adds a link pays the price of its cores again. A query for the transfers alone does not. */
    private @Nullable Stage beside(Demand demand, Request request, Map<String, Double> held) {
        Request transfers = request.withoutCores(held.keySet(), STRETCH);
        Lease cores = room.keep(held, transfers.durationS());
        Reservation answer = cores == null ? null : admission.transfers(transfers);
        if (answer == null) {
            return null;
        }
        Stage stage = new Stage(statement, pins, demand, answer, cores);
        room.beside(stage);
        return stage;
    }
}
