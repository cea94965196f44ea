package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One table or file set that a query reads, and the work on it.
 *
 * @param name empty if it has none
 * @param sites the sites that hold all that it reads
 * @param splittable always false in a group
 * @param allowedSites null for all
 * @param days how many of its table's newest days it reads, or null for all. No decision depends on it.
 * @param resources the {@link NamedResources} that its work holds, in full whatever its speed
 */
public record Input(
        String name,
        List<String> sites,
        double gb,
        double cores,
        double outputGb,
        boolean splittable,
        @Nullable String group,
        @Nullable List<String> allowedSites,
        @Nullable Integer days,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Double> resources) {

    public static final int MAX_DAYS = 100_000;
    private static final double MAX_GB = 1e7;

    public Input {
        Require.text("name", name, Query.MAX_TEXT);
        sites = Require.siteSet("sites", sites);
        gb = Require.between("gb", gb, 0, MAX_GB);
        cores = Require.between("cores", cores, 0, 1e9);
        outputGb = Require.between("output_gb", outputGb, 0, MAX_GB);
        group = group == null || group.isEmpty() ? null : Require.text("group", group, Query.MAX_TEXT);
        splittable = splittable && group == null;
        allowedSites = allowedSites == null ? null : Require.siteSet("allowed_sites", allowedSites);
        if (days != null) {
            Require.between("days", days, 1, MAX_DAYS);
        }
        resources = NamedResources.asked(resources);
    }

    /** With no named resources. */
    public Input(
            String name,
            List<String> sites,
            double gb,
            double cores,
            double outputGb,
            boolean splittable,
            @Nullable String group,
            @Nullable List<String> allowedSites,
            @Nullable Integer days) {
        this(name, sites, gb, cores, outputGb, splittable, group, allowedSites, days, Map.of());
    }

    /** A read of all of a table's days. */
    public Input(
            String name,
            List<String> sites,
            double gb,
            double cores,
            double outputGb,
            boolean splittable,
            @Nullable String group,
            @Nullable List<String> allowedSites) {
        this(name, sites, gb, cores, outputGb, splittable, group, allowedSites, null);
    }

    public Input withSites(List<String> other) {
        return new Input(name, other, gb, cores, outputGb, splittable, group, allowedSites, days, resources);
    }

    public Input withDays(@Nullable Integer other) {
        return new Input(name, sites, gb, cores, outputGb, splittable, group, allowedSites, other, resources);
    }

    public Input withResources(Map<String, Double> other) {
        return new Input(name, sites, gb, cores, outputGb, splittable, group, allowedSites, days, other);
    }

    /** A splittable input with no output, which may go anywhere. */
    public static Input of(List<String> sites, double gb, double cores) {
        return new Input("", sites, gb, cores, 0, true, null, null);
    }

    @JsonCreator
    static Input withDefaults(
            @Nullable String name,
            @Nullable List<String> sites,
            @Nullable Double gb,
            @Nullable Double cores,
            @Nullable Double outputGb,
            @Nullable Boolean splittable,
            @Nullable String group,
            @Nullable List<String> allowedSites,
            @Nullable Integer days,
            @Nullable Map<String, Double> resources) {
        return new Input(
                requireNonNullElse(name, ""),
                Require.present("sites", sites),
                Require.present("gb", gb),
                Require.present("cores", cores),
                requireNonNullElse(outputGb, 0.0),
                requireNonNullElse(splittable, true),
                group,
                allowedSites,
                days,
                requireNonNullElse(resources, Map.of()));
    }
}
