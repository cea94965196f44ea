package dev.tollgate.peer.decider;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.ledger.Tally;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.peer.store.Etcd;
import dev.tollgate.placement.Pricing;
import dev.tollgate.pricing.Policies;
import io.etcd.jetcd.api.KeyValue;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that a decider's one thread does. */
final class Desk implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Desk.class);
    private static final long SWEEP_MICROS = 100_000;
    private static final int SWEEPS_PER_EXPIRY = 10;

    private final Clock clock = new Clock();
    private final String node;
    private final Estate estate;
    private final Pricing pricing;
    private final DeciderUsage usage;
    private final Cache cache;
    private final Writer writer;
    private final Proofs proofs;
    private final Submissions submissions;
    private final DeciderLeases leases;
    private long nextSweepAt;
    private long sweeps;

    Desk(
            String node,
            Estate estate,
            Etcd etcd,
            DeciderSettings settings,
            BiConsumer<String, Message.Probe> toSite,
            Runnable wake) {
        this.node = node;
        this.estate = estate;
        pricing = Policies.named(Policies.DEFAULT).start(estate, 0);
        usage = new DeciderUsage(estate, settings);
        cache = new Cache(etcd, settings);
        writer = new Writer(etcd, estate, settings, usage, cache, wake);
        proofs = new Proofs(node, estate, usage, toSite);
        submissions = new Submissions(estate, pricing, usage, cache, proofs, writer, clock);
        leases = new DeciderLeases(pricing, cache, writer, clock);
    }

    void serve(Request request, Consumer<Answer> reply) {
        if (request instanceof Request.Submit submit) {
            submissions.submit(submit.query(), clock.micros(), reply);
        } else if (request instanceof Request.Complete complete) {
            leases.end(complete.id(), Lease.State.COMPLETED, complete.actual(), reply);
        } else if (request instanceof Request.Cancel cancel) {
            leases.end(cancel.id(), Lease.State.CANCELLED, null, reply);
        } else if (request instanceof Request.Renew renew) {
            leases.renew(renew.id(), reply);
        } else if (request instanceof Request.Get get) {
            leases.get(get.id(), reply);
        } else if (request instanceof Request.Sync) {
            afterCommit(() -> new Answer.Synced(0, estate.charter(), List.of()), reply);
        } else if (request instanceof Request.Report) {
            afterCommit(() -> new Answer.Reported(report()), reply);
        } else {
            reply.accept(new Answer.Invalid("", "The peer has no quotes, fences or changes of topology."));
        }
    }

    void hear(Message.Echo echo) {
        proofs.hear(echo, clock.micros());
    }

    void hear(KeyValue counter) {
        usage.hear(counter);
    }

    boolean takesQueries() {
        return !writer.backedUp();
    }

    /** Returns for how many microseconds it has nothing to do. */
    long advance() {
        writer.collect();
        if (clock.micros() >= nextSweepAt) {
            sweep();
        }
        long next = Math.min(proofs.sendIfDue(clock.micros()), writer.sendIfDue(clock.micros()));
        return Math.min(next, nextSweepAt) - clock.micros();
    }

    private void sweep() {
        proofs.sweep(clock.micros());
        pricing.advance(usage, clock.lastS());
        if (++sweeps % SWEEPS_PER_EXPIRY == 0) {
            leases.expireOverdue();
            writer.findOldestLive();
            LOG.info(writer.totals());
        }
        nextSweepAt = clock.micros() + SWEEP_MICROS;
    }

    private void afterCommit(Supplier<Answer> answer, Consumer<Answer> reply) {
        writer.add(transaction -> () -> reply.accept(answer.get()));
    }

    /** No decider counts all the events, so the tally is left at 0. */
    private CellReport report() {
        return new CellReport(
                0,
                node,
                new Tally(0, 0, 0),
                cache.unsettled().size(),
                0,
                List.of(),
                byResource(usage::reserved),
                byResource(resource -> 0),
                byResource(usage::capacity),
                IntStream.range(0, estate.resourceCount())
                        .mapToDouble(resource -> pricing.price(resource, usage))
                        .toArray(),
                usage.reachable.clone(),
                List.of(),
                byResource(resource -> 0),
                byResource(resource -> 0),
                byResource(resource -> 0),
                List.of(),
                List.of(),
                null,
                0,
                0,
                List.of(),
                null,
                byResource(resource -> 0));
    }

    private long[] byResource(IntToLongFunction figure) {
        return IntStream.range(0, estate.resourceCount()).mapToLong(figure).toArray();
    }

    @Override
    public void close() {
        writer.close();
    }
}
