package dev.tollgate.pricing;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.placement.FixedCurve;
import dev.tollgate.placement.Policy;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The policies that a user can name. */
public final class Policies {
    public static final String DEFAULT = "tollgate";

    private static final Map<String, Policy> BY_NAME = new LinkedHashMap<>();

    // The others show what the default, and each of its mechanisms, is worth. None is the default, since none does
    // better
    // overall: on the workload day, cheapest refuses 7.99% of the value, and the default 0.92%. Choose one in a replay,
    // to
    // compare. See journal/prices.md.
    static {
        BY_NAME.put(DEFAULT, LearnedPricing.policy());
        BY_NAME.put("local", FixedPricing.local());
        BY_NAME.put("cheapest", FixedPricing.cheapest());
        BY_NAME.put("balance", FixedPricing.following(new FixedCurve(0.2, 1, false)));
        BY_NAME.put("fixed", FixedPricing.following(new FixedCurve(0.2, 1, true)));
        for (Mechanism mechanism : Mechanism.values()) {
            String name = mechanism.name().toLowerCase(Locale.ROOT).replace('_', '-');
            BY_NAME.put("no-" + name, LearnedPricing.without(mechanism));
        }
    }

    private Policies() {}

    public static List<String> names() {
        return List.copyOf(BY_NAME.keySet());
    }

    public static Policy named(String name) {
        Policy policy = BY_NAME.get(name);
        if (policy == null) {
            throw new InvalidInputException(
                    "policy", "'" + name + "' is not known. Choose one of " + String.join(", ", names()) + ".");
        }
        return policy;
    }
}
