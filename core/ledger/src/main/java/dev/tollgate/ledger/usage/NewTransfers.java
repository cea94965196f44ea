package dev.tollgate.ledger.usage;

import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * What a replacement adds to each link's gigabytes. The query that it replaces has been counted for data that has not moved
 * yet. That is taken off the same link first, and what is left of it off the others.
 */
final class NewTransfers {
    private NewTransfers() {}

    /** @param billedShare of the replacement's price. No bill shows the like for free links, so those go by gigabytes. */
    static Map<Resource, Double> of(Map<Resource, Double> planned, Map<Resource, Double> unmoved, double billedShare) {
        ToDoubleFunction<Resource> free = link -> link.usdPerGb() == 0 ? 1 : 0;
        Map<Resource, Double> grown = new HashMap<>(planned);
        grown.replaceAll((link, gb) -> Math.max(0, gb - unmoved.getOrDefault(link, 0.0)));
        Map<Resource, Double> added =
                spread(billedShare * sum(planned, Resource::usdPerGb), planned, grown, Resource::usdPerGb);
        added.putAll(spread(Math.max(0, sum(planned, free) - sum(unmoved, free)), planned, grown, free));
        return added;
    }

    /** Puts the amount on the links that have a weight: on their growth as far as that goes, and then on the rest. */
    private static Map<Resource, Double> spread(
            double amount,
            Map<Resource, Double> planned,
            Map<Resource, Double> grown,
            ToDoubleFunction<Resource> weight) {
        double growth = sum(grown, weight);
        double ofGrowth = amount < growth ? amount / growth : 1;
        double rest = sum(planned, weight) - growth;
        double ofRest = amount > growth && rest > 0 ? (amount - growth) / rest : 0;
        Map<Resource, Double> parts = new HashMap<>();
        planned.forEach((link, gb) -> {
            if (weight.applyAsDouble(link) > 0) {
                double more = grown.getOrDefault(link, 0.0);
                parts.put(link, ofGrowth * more + ofRest * (gb - more));
            }
        });
        return parts;
    }

    private static double sum(Map<Resource, Double> gbByLink, ToDoubleFunction<Resource> weight) {
        return gbByLink.entrySet().stream()
                .mapToDouble(entry -> entry.getValue() * weight.applyAsDouble(entry.getKey()))
                .sum();
    }
}
