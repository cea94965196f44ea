package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Answer;
import dev.tollgate.model.Event;
import dev.tollgate.model.QueryRecord;
import java.util.List;

/**
 * Promise 1 as clients see it, whatever the ledgers say: all who have been told that they may run, and have heard
 * nothing else, fit each site, link and quota together. Nobody is told so without being promised some time.
 */
public final class HoldersFit implements Invariant {
    private final Capacities capacities;
    private final Holders holders;

    HoldersFit(Capacities capacities, Holders holders) {
        this.capacities = capacities;
        this.holders = holders;
    }

    @Override
    public void delivered(Answer answer, long sentAt) {
        QueryRecord record = Answers.recordOf(answer);
        if (record != null && record.mayRun() && requireNonNull(record.lease()).remainingS() <= 0) {
            throw new Violation(this, record.id() + " was told that it may run, with " + record.lease());
        }
        Holders.Holder holder = holders.runningOn(answer);
        if (holder != null) {
            holder.held.keySet().forEach(this::check);
        }
    }

    @Override
    public void believed(Belief belief) {
        Holders.Holder holder = holders.runningUnder(belief.id());
        if (holder != null) {
            holder.held.keySet().forEach(this::check);
        }
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Capacity changed) {
            check(changed.resource());
        }
    }

    private void check(String resource) {
        List<Holders.Holder> users = holders.running().stream()
                .filter(holder -> holder.held(resource) > 0)
                .toList();
        long used = users.stream().mapToLong(holder -> holder.held(resource)).sum();
        if (used > capacities.inForce(resource)) {
            List<String> ids = users.stream().map(holder -> holder.query.id()).toList();
            throw new Violation(
                    this, ids + " may use " + used + " of " + resource + ", which has " + capacities.inForce(resource));
        }
    }
}
