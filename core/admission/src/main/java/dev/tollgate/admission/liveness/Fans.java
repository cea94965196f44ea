package dev.tollgate.admission.liveness;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Message;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a {@link Hub} is asked for into one probe for each site, which then crosses all its links at once. Their far
 * ends are {@link Gatherer}s. So a round takes three hops, and waits for a slow agent only where it needs that agent.
 */
final class Fans {
    private static final class Site {
        final List<String> neighbours = new ArrayList<>();
        final List<CellReservations> reports = new ArrayList<>();
        boolean isStop;
        int linksInto;

        Message.@Nullable Reader reader;

        /** One that crosses a link is proven at the link's far end. */
        int awaited() {
            return linksInto + (isStop && neighbours.isEmpty() ? 1 : 0);
        }
    }

    private final Map<String, Site> sites = new LinkedHashMap<>();

    /** The reader, if any, hears from that site directly. */
    void add(Message.Stop stop, Message.@Nullable Reader reader) {
        Site site = site(stop.site());
        site.isStop = true;
        site.reader = reader == null ? site.reader : reader;
        site.reports.addAll(requireNonNullElse(stop.reservations(), List.of()));
        for (String neighbour : stop.neighbours()) {
            if (!site.neighbours.contains(neighbour)) {
                site.neighbours.add(neighbour);
                site(neighbour).linksInto++;
            }
        }
    }

    void send(String hub, long run, long round, BiConsumer<String, Message.Probe> toSite) {
        sites.forEach((name, site) -> {
            if (site.isStop) {
                List<String> ends = site.neighbours.isEmpty() ? List.of(name) : site.neighbours;
                List<Message.Spoke> spokes = new ArrayList<>(ends.size());
                ends.forEach(end -> spokes.add(new Message.Spoke(end, site(end).awaited(), site(end).reader)));
                toSite.accept(
                        name,
                        Message.Probe.fanning(
                                hub, run, round, site.reports.isEmpty() ? null : site.reports, null, spokes));
            }
        });
    }

    private Site site(String name) {
        return sites.computeIfAbsent(name, unused -> new Site());
    }
}
