package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks for. The constructor brings it to one normal form, so {@code equals} compares by meaning.
 *
 * @param computeSites null for all
 * @param replaces the ID of a held query whose room this one takes over, if it is admitted
 */
public record Query(
        String id,
        double durationS,
        double value,
        String tenant,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels,
        @Nullable String resultSite,
        double maxWaitS,
        @Nullable Double maxUsd,
        double leaseS,
        @Nullable List<String> computeSites,
        boolean singleSite,
        List<Input> inputs,
        @Nullable String replaces) {
    public static final int MAX_INPUTS = 256;
    public static final int MAX_LABELS = 64;
    public static final int MAX_TEXT = 1024;
    public static final double MAX_VALUE = 1e12;
    public static final double MAX_LEASE_S = 86_400;
    public static final double DEFAULT_LEASE_S = 30;
    public static final String DEFAULT_TENANT = "default";

    public Query {
        QueryId.check(id);
        Require.between("duration_s", durationS, 0.001, 31_536_000);
        value = Require.between("value", value, 0, MAX_VALUE);
        Require.text("tenant", tenant, MAX_TEXT);
        labels = checkedLabels(labels);
        maxWaitS = Require.between("max_wait_s", maxWaitS, 0, 86_400);
        maxUsd = maxUsd == null ? null : Require.between("max_usd", maxUsd, 0, 1e15);
        Require.between("lease_s", leaseS, 1, MAX_LEASE_S);
        computeSites = computeSites == null ? null : Require.siteSet("compute_sites", computeSites);
        inputs = Require.entries("inputs", inputs, 1, MAX_INPUTS);
        Require.distinctNames("inputs", inputs, Input::name);
        if (resultSite == null && inputs.stream().anyMatch(input -> input.outputGb() > 0)) {
            throw new InvalidInputException(
                    "result_site",
                    "is required, since an input has output_gb above 0. Name the site that gets the output.");
        }
        if (replaces != null && QueryId.check("replaces", replaces).equals(id)) {
            throw new InvalidInputException("replaces", "is the query's own ID. Give the new query a new ID.");
        }
    }

    /** A query that replaces none. */
    public Query(
            String id,
            double durationS,
            double value,
            String tenant,
            Map<String, String> labels,
            @Nullable String resultSite,
            double maxWaitS,
            @Nullable Double maxUsd,
            double leaseS,
            @Nullable List<String> computeSites,
            boolean singleSite,
            List<Input> inputs) {
        this(
                id,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                null);
    }

    /** A query with every other field at its default. */
    public static Query of(String id, double durationS, List<Input> inputs) {
        return withDefaults(id, durationS, null, null, null, null, null, null, null, null, null, inputs, null);
    }

    @JsonCreator
    static Query withDefaults(
            @Nullable String id,
            @Nullable Double durationS,
            @Nullable Double value,
            @Nullable String tenant,
            @Nullable Map<String, String> labels,
            @Nullable String resultSite,
            @Nullable Double maxWaitS,
            @Nullable Double maxUsd,
            @Nullable Double leaseS,
            @Nullable List<String> computeSites,
            @Nullable Boolean singleSite,
            @Nullable List<Input> inputs,
            @Nullable String replaces) {
        return new Query(
                Require.present("id", id),
                Require.present("duration_s", durationS),
                requireNonNullElse(value, 1.0),
                requireNonNullElse(tenant, DEFAULT_TENANT),
                requireNonNullElse(labels, Map.of()),
                resultSite,
                requireNonNullElse(maxWaitS, 0.0),
                maxUsd,
                requireNonNullElse(leaseS, DEFAULT_LEASE_S),
                computeSites,
                requireNonNullElse(singleSite, false),
                Require.present("inputs", inputs),
                replaces);
    }

    public Query withId(String other) {
        return new Query(
                other,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withValue(double other) {
        return new Query(
                id,
                durationS,
                other,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withTenant(String other) {
        return new Query(
                id,
                durationS,
                value,
                other,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withLabels(Map<String, String> other) {
        return new Query(
                id,
                durationS,
                value,
                tenant,
                other,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withMaxWaitS(double other) {
        return new Query(
                id,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                other,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withMaxUsd(double other) {
        return new Query(
                id,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                other,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withLeaseS(double other) {
        return new Query(
                id,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                other,
                computeSites,
                singleSite,
                inputs,
                replaces);
    }

    public Query withReplaces(@Nullable String other) {
        return new Query(
                id,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                inputs,
                other);
    }

    public Query withInputs(List<Input> other) {
        return new Query(
                id,
                durationS,
                value,
                tenant,
                labels,
                resultSite,
                maxWaitS,
                maxUsd,
                leaseS,
                computeSites,
                singleSite,
                other,
                replaces);
    }

    /**
     * Whether this query asks for what was recorded. One that names no {@link Holder} repeats any holder's. Older releases
     * store no {@code days}, so a record may lack them.
     */
    public boolean repeats(Query recorded) {
        Query wanted = Holder.isNamed(this) ? recorded : Holder.unnamed(recorded);
        return equals(wanted)
                || withInputs(inputs.stream().map(input -> input.withDays(null)).toList())
                        .equals(wanted);
    }

    /** The cores of all the inputs together. */
    public double cores() {
        double cores = 0;
        for (Input input : inputs) {
            cores += input.cores();
        }
        return cores;
    }

    private static Map<String, String> checkedLabels(Map<String, String> labels) {
        if (labels.isEmpty()) {
            return Map.of();
        }
        if (labels.size() > MAX_LABELS) {
            throw new InvalidInputException(
                    "labels", "has " + labels.size() + " entries. Give at most " + MAX_LABELS + ".");
        }
        labels.forEach((key, text) -> {
            String field = "labels." + Require.text("labels", key, MAX_TEXT);
            Require.text(field, Require.present(field, text), MAX_TEXT);
        });
        return Collections.unmodifiableMap(new TreeMap<>(labels));
    }
}
