package dev.tollgate.formats;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a query from {@link PlainJson}. Its defaults and its checks are the model's own. */
public final class PlainQueries {
    private static final Input DEFAULTS = Input.of(List.of("any"), 0, 0);

    private PlainQueries() {}

    public static Query read(PlainJson in, @Nullable String idIfAbsent) {
        String id = idIfAbsent;
        // What is required starts as a value that the model refuses.
        Query.Builder query = Query.builder("", Double.NaN, List.of());
        int object = in.object();
        for (String field; (field = in.field(object)) != null; ) {
            switch (field) {
                case "id" -> id = in.text();
                case "duration_s" -> query.durationS(in.number());
                case "value" -> query.value(in.number());
                case "tenant" -> query.tenant(in.text());
                case "labels" -> query.labels(in.map(PlainJson::text));
                case "result_site" -> query.resultSite(in.text());
                case "max_wait_s" -> query.maxWaitS(in.number());
                case "max_usd" -> query.maxUsd(in.number());
                case "lease_s" -> query.leaseS(in.number());
                case "compute_sites" -> query.computeSites(in.list(PlainJson::text));
                case "single_site" -> query.singleSite(in.flag());
                case "inputs" -> query.inputs(in.list(PlainQueries::input));
                case "replaces" -> query.replaces(in.text());
                case "finish_within_s" -> query.finishWithinS(in.number());
                case "can_slow" -> query.canSlow(in.flag());
                case "preemptible" -> query.preemptible(in.flag());
                default -> throw PlainJson.notPlain();
            }
        }
        return query.id(id == null ? "" : id).build();
    }

    private static Input input(PlainJson in) {
        String name = DEFAULTS.name();
        List<String> sites = List.of();
        double gb = Double.NaN;
        double cores = Double.NaN;
        double outputGb = DEFAULTS.outputGb();
        boolean splittable = DEFAULTS.splittable();
        String group = DEFAULTS.group();
        List<String> allowedSites = DEFAULTS.allowedSites();
        Integer days = DEFAULTS.days();
        Map<String, Double> resources = DEFAULTS.resources();
        int object = in.object();
        for (String field; (field = in.field(object)) != null; ) {
            switch (field) {
                case "name" -> name = in.text();
                case "sites" -> sites = in.list(PlainJson::text);
                case "gb" -> gb = in.number();
                case "cores" -> cores = in.number();
                case "output_gb" -> outputGb = in.number();
                case "splittable" -> splittable = in.flag();
                case "group" -> group = in.text();
                case "allowed_sites" -> allowedSites = in.list(PlainJson::text);
                case "days" -> days = in.whole();
                case "resources" -> resources = in.map(PlainJson::number);
                default -> throw PlainJson.notPlain();
            }
        }
        return new Input(name, sites, gb, cores, outputGb, splittable, group, allowedSites, days, resources);
    }
}
