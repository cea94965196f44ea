package dev.tollgate.admission.liveness;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Message;
import dev.tollgate.spare.sites.CellReservations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Cuts what a {@link Hub} is asked for into short tours, which cross each link once and bring each site its reports. */
final class Trails {
    /** Each trail costs two messages more than its links, but waits for every agent on it that is slow. */
    private static final int MOST_LINKS = 3;

    private static final class Site {
        final String name;
        final List<Site> uncrossed = new ArrayList<>();
        final List<CellReservations> reports = new ArrayList<>();
        int uncrossedInto;
        boolean visited;

        Site(String name) {
            this.name = name;
        }

        /** At least so many trails must still begin here. */
        int surplus() {
            return uncrossed.size() - uncrossedInto;
        }
    }

    private final Map<String, Site> sites = new LinkedHashMap<>();

    void add(Message.Stop stop) {
        Site site = sites.computeIfAbsent(stop.site(), Site::new);
        site.reports.addAll(requireNonNullElse(stop.reservations(), List.of()));
        for (String neighbour : stop.neighbours()) {
            Site end = sites.computeIfAbsent(neighbour, Site::new);
            if (!site.uncrossed.contains(end)) {
                site.uncrossed.add(end);
                end.uncrossedInto++;
            }
        }
    }

    /** Call it once. A trail that begins at the hub needs no message to get there. */
    List<List<Message.Stop>> from(String hub) {
        List<List<Message.Stop>> trails = new ArrayList<>();
        Site home = sites.get(hub);
        while (home != null && !home.uncrossed.isEmpty()) {
            trails.add(walkFrom(home));
        }
        while (true) {
            Site first = null;
            for (Site site : sites.values()) {
                boolean needsATrail = !site.uncrossed.isEmpty() || (!site.visited && site.uncrossedInto == 0);
                if (needsATrail && (first == null || site.surplus() > first.surplus())) {
                    first = site;
                }
            }
            if (first == null) {
                return trails;
            }
            trails.add(walkFrom(first));
        }
    }

    private static List<Message.Stop> walkFrom(Site first) {
        List<Message.Stop> trail = new ArrayList<>();
        for (Site site = first; ; site = crossFrom(site, trail.size() == MOST_LINKS)) {
            trail.add(new Message.Stop(
                    site.name, List.of(), site.visited || site.reports.isEmpty() ? null : site.reports));
            site.visited = true;
            if (site.uncrossed.isEmpty() || trail.size() > MOST_LINKS) {
                return trail;
            }
        }
    }

    /** Dead ends are kept for a trail's last link. */
    private static Site crossFrom(Site site, boolean isLast) {
        Site best = site.uncrossed.get(0);
        for (Site end : site.uncrossed) {
            if (isLast ? end.uncrossed.size() < best.uncrossed.size() : end.uncrossed.size() > best.uncrossed.size()) {
                best = end;
            }
        }
        site.uncrossed.remove(best);
        best.uncrossedInto--;
        return best;
    }
}
