package dev.tollgate.spare;

import dev.tollgate.model.TenantTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the manual says of spare, worked out afresh for each offer. {@link Spare} must give the same. */
final class PlainSpare {
    static final class Query {
        final String tenant;
        final long need;
        final double floor;
        final double rank;
        double speed;

        Query(String tenant, long need, double floor, double rank) {
            this.tenant = tenant;
            this.need = need;
            this.floor = floor;
            this.rank = rank;
            speed = floor;
        }

        double used() {
            return (speed - floor) * need;
        }
    }

    final List<Query> queries = new ArrayList<>();
    TenantTree tree = TenantTree.EMPTY;
    Map<String, Long> idle = Map.of();
    long spare;

    void join(Query query) {
        queries.add(query);
        queries.sort(Comparator.comparingDouble(one -> one.rank));
    }

    double used() {
        return queries.stream().mapToDouble(Query::used).sum();
    }

    Map<String, Double> parts() {
        Map<String, Double> wants = new HashMap<>();
        queries.forEach(query -> wants.merge(query.tenant, (1 - query.floor) * query.need, Double::sum));
        Map<String, Double> lent = IdleGuarantees.lend(idle, wants, spare, tree);
        lent.forEach((name, amount) -> wants.merge(name, -amount, Double::sum));
        long rest = Math.max(0, spare - Math.round(IdleGuarantees.sum(lent)));
        Map<String, Double> parts = PlainWeights.byWeight((double) rest, wants, tree);
        parts.replaceAll((name, byWeight) ->
                lent.getOrDefault(name, 0.0) + (tree.hasWeights() ? byWeight : FairPart.of(rest, wants.size())));
        return parts;
    }

    /** The rest of its tenant's part, or what better ranks and the parts of other tenants leave. */
    double offer(Query asker) {
        if (used() + (1 - asker.speed) * asker.need <= spare) {
            return 1;
        }
        Map<String, Double> partsLeft = parts();
        double byRank = (double) spare;
        double byRight = 0;
        boolean ahead = true;
        for (Query query : queries) {
            double partLeft = partsLeft.getOrDefault(query.tenant, 0.0);
            byRight = query == asker ? partLeft : byRight;
            ahead &= query != asker;
            double covered = Math.min(query.used(), partLeft);
            byRank -= ahead ? query.used() : query.tenant.equals(asker.tenant) ? 0 : covered;
            partsLeft.put(query.tenant, partLeft - covered);
        }
        return Math.min(1, asker.floor + Math.max(byRight, Math.max(0, byRank)) / asker.need);
    }
}
