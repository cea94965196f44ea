package dev.tollgate.simulation.faults;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Actual;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives queries and tenants deadlines. It has dice of its own, so the rest is drawn as it is without them. */
final class RandomDeadlines {
    /** Within what {@link EveryQueryEnds} allows. A query that could wait longer must be cut short or cancelled. */
    private static final double LONGEST_WAIT_S = 20;

    final FaultDice dice;

    private final double share;
    private final double oddShare;
    private final double defaultMultiple;
    private double defaultShare = 0.4;
    private boolean preempts;

    private RandomDeadlines(FaultDice dice) {
        this.dice = dice;
        share = dice.scale(0.2, 1);
        oddShare = dice.chance(0.2) ? dice.scale(0.05, 0.5) : 0;
        defaultMultiple = dice.chance(oddShare) ? dice.extreme(1, 1000) : dice.scale(1, 5);
    }

    /** Every third seed has them. */
    static @Nullable RandomDeadlines of(long seed) {
        return seed % 3 == 1 ? new RandomDeadlines(new FaultDice(Long.reverse(seed))) : null;
    }

    /** Makes a third of the queries preemptible, and one tenant in the topologies that are drawn from now on. */
    void addPreemption() {
        preempts = true;
    }

    boolean preempts() {
        return preempts;
    }

    /** It goes by the ID, so the rest is drawn as it is without preemption. */
    Query perhapsPreemptible(Query query) {
        int kind = Math.floorMod(query.id().hashCode(), 6);
        return preempts && kind < 2 ? query.withPreemptible(true).withCanSlow(kind == 0) : query;
    }

    /** Later topologies give no tenant a default. */
    void endDefaults() {
        defaultShare = 0;
    }

    List<TenantLimit> addTo(List<TenantLimit> tenants) {
        return tenants.stream()
                .map(tenant -> tenant.toBuilder()
                        .preemptible(isPreemptible(tenant) ? true : null)
                        .defaultDeadline(
                                !tenant.name().equals(RandomEstate.UNLIMITED_TENANT) && dice.chance(defaultShare)
                                        ? defaultMultiple
                                        : null)
                        .build())
                .toList();
    }

    private boolean isPreemptible(TenantLimit tenant) {
        return preempts && defaultShare > 0 && tenant.name().equals(RandomEstate.TENANTS.get(0));
    }

    /** Its wait is short, unless its client {@code mayCancel}. */
    Query addTo(Query plain, boolean mayCancel) {
        double finishWithinS = dice.chance(oddShare)
                ? dice.extreme(plain.durationS(), Query.MAX_FINISH_WITHIN_S)
                : plain.durationS() * dice.scale(1, 10);
        Query query = dice.chance(share) ? plain.withFinishWithinS(finishWithinS) : plain;
        query = perhapsPreemptible(query.withCanSlow(canSlow(query.id())));
        return mayWaitLong(query) && !(mayCancel && dice.chance(0.5)) ? query.withMaxWaitS(dice.scale(0.01, 8)) : query;
    }

    private static @Nullable Boolean canSlow(String id) {
        return switch (Math.floorMod(id.hashCode(), 11)) {
            case 0 -> null;
            case 1 -> false;
            default -> true;
        };
    }

    boolean mayWaitLong(Query query) {
        return query.maxWaitS() == 0
                && requireNonNullElse(query.finishWithinS(), defaultMultiple * query.durationS()) > LONGEST_WAIT_S;
    }

    /** Mostly near the plan, so that floors under 1 are learned. */
    Actual actualOf(Query query) {
        double fullSpeedS = dice.chance(oddShare) ? dice.extreme(0, 1e9) : query.durationS() * dice.scale(0.5, 1.2);
        return new Actual(null, null).withFullSpeedS(fullSpeedS);
    }
}
