package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The order of the line. Within a tenant the highest value goes first, and then the oldest. Of the tenants, the one goes
 * first that offers most value for the work that it would then have running. Its offer grows with each round of turns in
 * which it has had none, so no tenant starves.
 */
final class FairOrder {
    static final Comparator<Attempt> WITHIN_A_TENANT = Comparator.<Attempt>comparingDouble(attempt -> -attempt.value)
            .thenComparingLong(attempt -> attempt.arrivedAt);

    private static final class Tenant {
        int queries;
        double lastTurn;
    }

    private final RunningQueries running;
    /** Those with a query that has waited and is still undecided. */
    private final Map<String, Tenant> tenants = new HashMap<>();
    /** A round is as many turns as there are such tenants. */
    private double rounds;

    FairOrder(RunningQueries running) {
        this.running = running;
    }

    void join(Attempt attempt) {
        Tenant tenant = tenants.computeIfAbsent(attempt.query.tenant(), name -> new Tenant());
        if (tenant.queries++ == 0) {
            tenant.lastTurn = rounds;
        }
    }

    void hadTurn(Attempt attempt) {
        Tenant tenant = tenants.get(attempt.query.tenant());
        if (tenant != null) {
            rounds += 1.0 / tenants.size();
            tenant.lastTurn = rounds;
        }
    }

    void leave(Attempt attempt) {
        tenants.computeIfPresent(attempt.query.tenant(), (name, tenant) -> --tenant.queries == 0 ? null : tenant);
    }

    /** How many would wait if every tenant had as many in the line as this one's. */
    int crowdLike(Attempt attempt) {
        Tenant tenant = tenants.get(attempt.query.tenant());
        return tenant == null ? 0 : tenant.queries * tenants.size();
    }

    boolean goesBefore(Attempt one, Attempt other) {
        int order = one.query.tenant().equals(other.query.tenant()) ? 0 : Double.compare(offer(other), offer(one));
        return (order != 0 ? order : WITHIN_A_TENANT.compare(one, other)) < 0;
    }

    private double offer(Attempt attempt) {
        Tenant tenant = tenants.get(attempt.query.tenant());
        double roundsMissed = tenant == null ? 0 : rounds - tenant.lastTurn;
        return attempt.value * (1 + roundsMissed) / running.workWith(attempt);
    }
}
