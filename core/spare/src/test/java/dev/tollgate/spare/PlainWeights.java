package dev.tollgate.spare;

import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The plain way to divide by weight. {@link WantTree} must give the same. */
final class PlainWeights {
    private PlainWeights() {}

    /** Weighted max-min fairness at each level: what a tenant does not want of its part goes to its siblings first. */
    static Map<String, Double> byWeight(double amount, Map<String, Double> wants, TenantTree tree) {
        Demand root = new Demand(new Weight("", true, 1));
        wants.forEach((tenant, wanted) -> {
            Demand level = root;
            for (Weight step : tree.weightsOf(tenant)) {
                level = level.children.computeIfAbsent(step, Demand::new);
                level.wanted += wanted;
            }
        });
        Map<String, Double> parts = new HashMap<>();
        root.divide(amount, parts);
        return parts;
    }

    private static final class Demand {
        final Weight step;
        final Map<Weight, Demand> children = new LinkedHashMap<>();
        double wanted;

        Demand(Weight step) {
            this.step = step;
        }

        void divide(double amount, Map<String, Double> parts) {
            if (!step.group()) {
                parts.put(step.tenant(), amount);
                return;
            }
            List<Demand> modestFirst = new ArrayList<>(children.values());
            modestFirst.sort(Comparator.comparingDouble(child -> child.wanted / child.step.weight()));
            double left = amount;
            double weightLeft = modestFirst.stream()
                    .mapToDouble(child -> child.step.weight())
                    .sum();
            for (Demand child : modestFirst) {
                double part = Math.min(child.wanted, left * Math.min(1, child.step.weight() / weightLeft));
                child.divide(part, parts);
                left -= part;
                weightLeft -= child.step.weight();
            }
        }
    }
}
