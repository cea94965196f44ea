package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Site;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.invariants.Violation;
import java.util.function.Consumer;

/** A query runs while its site may move. One that replaces it by less of the same site must then be admitted. */
final class ShrinkingIsAdmitted {
    private final World world;
    private final ReplicaGroup home;
    private final Site site;
    private final Query large;
    private boolean runs;

    /** Starts the query. */
    ShrinkingIsAdmitted(World world, FaultDice dice, Operator operator) {
        this.world = world;
        home = dice.pick(operator.running());
        Estate estate = operator.known();
        site = dice.pick(estate.topology().sites());
        String id = "large" + world.scheduler().now() + estate.suffixOf(home.cell());
        large = query(id, 0.7 * site.millicores() / 1000);
        ask(large, record -> runs = record.promisesTime());
    }

    /** Only where the site and its guarantees are as they were. */
    void check(Estate before, Estate after) {
        if (runs && before.topology().equals(after.topology())) {
            ask(query(QueryId.tagged(large.id(), ".less"), large.cores() * 0.8).withReplaces(large.id()), record -> {
                if (record.decision() instanceof Decision.Rejection no) {
                    throw new Violation(this, no.id() + " was refused: " + no.reason() + ". " + no.message());
                }
            });
            world.scheduler().runUntil(world.scheduler().now() + 3 * Scheduler.SECOND);
        }
    }

    private Query query(String id, double cores) {
        return RandomQueries.pinned(id, site.name(), cores)
                .withValue(Query.MAX_VALUE)
                .withTenant(RandomEstate.UNLIMITED_TENANT)
                .withLeaseS(15);
    }

    private void ask(Query query, Consumer<QueryRecord> then) {
        world.ask(home.siteOf(0), home.cell(), new Request.Submit(query, 3000), answer -> {
            if (answer instanceof Answer.Recorded recorded) {
                then.accept(recorded.record());
            }
        });
    }
}
