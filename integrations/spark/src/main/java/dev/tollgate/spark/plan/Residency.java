package dev.tollgate.spark.plan;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where some rows may go: to the sites that all the folders which they came from allow, and all those around these. */
public record Residency(List<Folder> sources) {
    public static final Residency ANYWHERE = new Residency(List.of());

    public Residency {
        sources = sources.stream()
                .flatMap(Folder::holders)
                .filter(folder -> folder.allowedSites() != null)
                .map(folder -> folder.within(null))
                .distinct()
                .sorted(Comparator.comparing(Folder::name))
                .toList();
    }

    public static Residency of(Folder folder) {
        return new Residency(List.of(folder));
    }

    public static Residency all(Stream<Residency> parts) {
        return new Residency(parts.flatMap(part -> part.sources.stream()).toList());
    }

    public Residency and(Residency other) {
        return all(Stream.of(this, other));
    }

    /** That of sums, counts and the like of these rows. */
    public Residency ofAggregates() {
        return new Residency(
                sources.stream().filter(folder -> !folder.aggregatesMayLeave()).toList());
    }

    public boolean isAnywhere() {
        return sources.isEmpty();
    }

    public boolean allows(String site) {
        return allowsAll(List.of(site));
    }

    public boolean allowsAll(Collection<String> sites) {
        return sources.stream().allMatch(folder -> allowed(folder).containsAll(sites));
    }

    /** Null for all. */
    public @Nullable List<String> sites() {
        return isAnywhere()
                ? null
                : allowed(sources.get(0)).stream().filter(this::allows).toList();
    }

    boolean isNowhere() {
        return List.of().equals(sites());
    }

    /** Whether rows that are read back from that folder could go no further than these. */
    public boolean isKeptBy(Folder destination) {
        Residency there = of(destination);
        return isKeptBy(there) && ofAggregates().isKeptBy(there.ofAggregates());
    }

    private boolean isKeptBy(Residency other) {
        List<String> allowed = other.sites();
        return isAnywhere() || (allowed != null && allowsAll(allowed));
    }

    /** A sentence, with which a refusal begins. */
    @Override
    public String toString() {
        return isAnywhere()
                ? "The rows may go anywhere."
                : sources.stream()
                        .map(folder -> folder.name() + " may reach only " + folder.allowedSites())
                        .collect(Collectors.joining(", and those of ", "The rows of ", "."));
    }

    private static List<String> allowed(Folder folder) {
        return requireNonNull(folder.allowedSites());
    }
}
