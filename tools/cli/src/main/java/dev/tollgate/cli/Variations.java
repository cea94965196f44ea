package dev.tollgate.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Edits to a query that might change its decision, each under a description. */
final class Variations {
    private static final int MOST_SINGLE_SITES = 6;

    private final Query query;
    private final Map<String, Query> edited = new LinkedHashMap<>();

    private Variations(Query query) {
        this.query = query;
    }

    static Map<String, Query> of(Query query, Decision decision) {
        Variations variations = new Variations(query);
        variations.loosen();
        if (decision instanceof Decision.Rejection rejection) {
            variations.shrinkOrBid(rejection);
        } else {
            variations.constrain();
        }
        return variations.edited;
    }

    private void loosen() {
        Double withinS = query.finishWithinS();
        if (withinS != null) {
            add("finish_within_s 2 times as long", json -> json.put("finish_within_s", 2 * withinS));
            add("can_slow: true", json -> json.remove("can_slow"));
        }
        add("no max_usd", json -> json.remove("max_usd"));
        add("no compute_sites", json -> json.remove("compute_sites"));
        add("single_site: false", json -> json.remove("single_site"));
        addToInputs("no allowed_sites", input -> input.remove("allowed_sites"));
        addToInputs("every input splittable, with no group", input -> input.remove(List.of("group", "splittable")));
    }

    private void shrinkOrBid(Decision.Rejection rejection) {
        if (rejection.valueNeeded() != null) {
            // Prices move between two quotes, so this bids a little over.
            BigDecimal bid =
                    BigDecimal.valueOf(rejection.valueNeeded() * 1.05).round(new MathContext(2, RoundingMode.UP));
            add("value: " + bid.toPlainString(), json -> json.put("value", bid));
        }
        for (int times : new int[] {2, 8}) {
            add(
                    "duration_s " + times + " times as long, for slower transfers",
                    json -> json.put("duration_s", query.durationS() * times));
            addToInputs(
                    "1/" + times + " of the cores",
                    input -> input.put("cores", input.path("cores").asDouble() / times));
            for (String name : namesIn(rejection)) {
                // Rounded up, in case the resource is whole.
                addToInputs("1/" + times + " of the " + name, input -> {
                    double asked = input.path("resources").path(name).asDouble();
                    input.withObjectProperty("resources")
                            .put(name, asked == Math.rint(asked) ? Math.ceil(asked / times) : asked / times);
                });
            }
        }
    }

    private static List<String> namesIn(Decision.Rejection rejection) {
        return rejection.blockedBy().stream()
                .flatMap(blocker -> Stream.ofNullable(NamedResources.nameIn(blocker.resource())))
                .distinct()
                .toList();
    }

    private void constrain() {
        addToInputs("no input leaves its copies", input -> input.set("allowed_sites", input.get("sites")));
        query.inputs().stream()
                .flatMap(input -> input.sites().stream())
                .distinct()
                .limit(MOST_SINGLE_SITES)
                .forEach(site -> add(
                        "all work at " + site,
                        json -> json.putArray("compute_sites").add(site)));
    }

    private void addToInputs(String description, Consumer<ObjectNode> edit) {
        add(description, json -> json.withArray("inputs").forEach(input -> edit.accept((ObjectNode) input)));
    }

    private void add(String description, Consumer<ObjectNode> edit) {
        ObjectNode json = Json.STRICT.valueToTree(query);
        edit.accept(json);
        try {
            Query variant = Json.parse(Json.bytes(json), Query.class);
            if (!variant.equals(query)) {
                edited.put(description, variant);
            }
        } catch (InvalidInputException pastALimit) {
            // An edit that no user could make is no advice.
        }
    }
}
