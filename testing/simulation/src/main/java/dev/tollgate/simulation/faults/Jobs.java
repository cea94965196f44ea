package dev.tollgate.simulation.faults;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Belief;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts jobs that compete for a few sites, and that {@link JobProcess}es resume, shrink and move while they miss answers. */
final class Jobs {
    /** The seeds up to this one are older than these clients, and run as they always have. */
    static final long LAST_SEED_WITHOUT = 2000;

    /** Likewise, for the operators that end jobs' queries. */
    static final long LAST_SEED_WITHOUT_OPERATORS = 3_000_000;

    final World world;
    final boolean hasOperators;
    final FaultDice dice;
    final Calls calls;
    final Consumer<Belief> beliefs;
    final Consumer<String> tally;
    private final RandomQueries queries;
    private final @Nullable RandomDeadlines deadlines;
    private int numbers;

    Jobs(
            World world,
            FaultDice dice,
            Calls calls,
            boolean hasOperators,
            @Nullable RandomDeadlines deadlines,
            Consumer<Belief> beliefs,
            Consumer<String> tally) {
        this.world = world;
        this.hasOperators = hasOperators;
        this.dice = dice;
        this.calls = calls;
        this.deadlines = deadlines;
        this.beliefs = beliefs;
        this.tally = tally;
        queries = new RandomQueries(dice);
    }

    /** Two in five of the later seeds have them. */
    static boolean areIn(long seed) {
        return seed > LAST_SEED_WITHOUT && seed % 5 < 2;
    }

    void arrive(Estate estate) {
        int site = dice.below(estate.siteCount());
        String id = "job" + nextNumber() + estate.suffix(site, estate.homeOfSite(site));
        int home = estate.homeOf(id);
        if (home < world.groups().size()) {
            JobProcess.submit(this, estate, next(id, estate));
        }
    }

    /** Most take over half of a site, so that room which is freed too soon is soon another's. */
    Query next(String id, Estate estate) {
        Site site = estate.site(dice.below(Math.min(3, estate.siteCount())));
        Query query = dice.chance(0.3)
                ? queries.next(id, estate)
                : RandomQueries.pinned(id, site.name(), Math.max(0.1, site.millicores() * dice.scale(0.5, 0.8) / 1000))
                        .withTenant(RandomEstate.UNLIMITED_TENANT)
                        .withValue(Query.MAX_VALUE)
                        .withLeaseS(dice.between(2, 6))
                        .withMaxWaitS(dice.chance(0.4) ? dice.scale(0.5, 5) : 0);
        return deadlines == null ? query : deadlines.addTo(query, false);
    }

    int nextNumber() {
        return ++numbers;
    }
}
