package dev.tollgate.audit;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fault that the tester caused, by a recording client's clock. Exactly one of site, link and cut is given.
 *
 * @param site a site at which no process ran
 * @param link a direction of a link, {@code A>B}, that carried nothing
 * @param cut sites that could reach each other, but no other site
 * @param from a time after the fault had taken effect
 * @param to a time before its repair began
 * @param client the record whose clock is meant; null if there is only one clock
 */
public record Outage(
        @Nullable String site,
        @Nullable String link,
        @Nullable List<String> cut,
        Instant from,
        Instant to,
        @Nullable String client) {
    public Outage {
        if (Stream.of(site, link, cut).filter(Objects::nonNull).count() != 1) {
            throw new InvalidInputException("", "An outage needs exactly one of site, link and cut.");
        }
        if (from == null || to == null || to.isBefore(from)) {
            throw new InvalidInputException("to", "An outage needs from and to, in that order, as RFC 3339 times.");
        }
    }

    public static Outage ofSite(String site, Instant from, Instant to) {
        return new Outage(site, null, null, from, to, null);
    }

    public static Outage ofLink(String link, Instant from, Instant to) {
        return new Outage(null, link, null, from, to, null);
    }

    public static Outage ofCut(List<String> sites, Instant from, Instant to) {
        return new Outage(null, null, List.copyOf(sites), from, to, null);
    }

    boolean covers(long startUs, long endUs) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, from) <= startUs
                && endUs <= ChronoUnit.MICROS.between(Instant.EPOCH, to);
    }

    /** A misspelt name would match no placement, and so pass every audit. */
    void checkNames(Estate estate) {
        for (String name : names()) {
            if (estate.resourceIndex(name) == Estate.NONE || name.contains(">") != (link != null)) {
                throw new InvalidInputException(
                        "outages", "'" + name + "' is not a " + (link != null ? "link" : "site") + " of this cluster.");
            }
        }
    }

    /** Whether a cell with replicas at these sites can have had no proof of life for all that a placement uses. */
    boolean hides(Collection<String> used, List<String> replicaSites) {
        if (cut == null) {
            return used.contains(names().get(0));
        }
        boolean decidedInside = 2 * replicaSites.stream().filter(cut::contains).count() > replicaSites.size();
        return used.stream().anyMatch(name -> !name.contains(">") && cut.contains(name) != decidedInside);
    }

    String describe() {
        return cut != null ? "the cut of " + cut : "the outage of " + names().get(0);
    }

    private List<String> names() {
        return cut != null ? cut : List.of(site != null ? site : requireNonNull(link));
    }
}
