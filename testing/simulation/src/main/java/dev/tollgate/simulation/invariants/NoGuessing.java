package dev.tollgate.simulation.invariants;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promise 4: an admission is proposed only on an echo for every site and directed link that it uses, from a probe that
 * this leader sent after the query came and at most 2 s ago, and that reported enough healthy cores. A probe
 * that the called agent sent once it had the query counts too, for that very query and no other.
 */
public final class NoGuessing implements Invariant {
    private static final long MAX_AGE = 2 * Scheduler.SECOND;

    private record Proof(long sentAt, long healthyMillicores) {}

    private record Hop(String from, String to) {}

    private record Early(Query query, long sentAt) {}

    private record EarlyHop(Query query, Hop hop) {}

    private static final class Knowledge {
        final Map<EarlyHop, List<Proof>> early = new HashMap<>();
        final Map<String, Long> arrivedAt = new HashMap<>();
        final Map<Long, Long> sentAt = new HashMap<>();
        final Map<Hop, List<Proof>> proofs = new HashMap<>();

        void add(Hop hop, Proof proof) {
            proofs.computeIfAbsent(hop, first -> new ArrayList<>()).add(proof);
        }
    }

    private final Scheduler scheduler;
    private final Map<LeaderProcess, Knowledge> byLeader = new HashMap<>();

    private final Map<Long, Early> byTicket = new HashMap<>();

    NoGuessing(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void requested(LeaderProcess leader, Request request) {
        if (request instanceof Request.Submit submit) {
            knowledge(leader).arrivedAt.putIfAbsent(submit.query().id(), scheduler.now());
        }
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        knowledge(leader).sentAt.putIfAbsent(probe.nonce(), scheduler.now());
    }

    @Override
    public void probedEarly(Request.Submit submit) {
        byTicket.put(submit.ticket(), new Early(submit.query(), scheduler.now()));
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        if (message instanceof Message.Echo echo && echo.ticket() != null) {
            Early early = byTicket.get(echo.ticket());
            if (early != null && echo.epoch() == leader.epoch()) {
                knowledge(leader)
                        .early
                        .computeIfAbsent(
                                new EarlyHop(early.query, new Hop(echo.from(), echo.to())), first -> new ArrayList<>())
                        .add(new Proof(early.sentAt, echo.healthyMillicores()));
            }
        } else if (message instanceof Message.Echo echo && echo.epoch() == leader.epoch()) {
            Knowledge known = knowledge(leader);
            long sentAt = known.sentAt.getOrDefault(echo.nonce(), -1L);
            known.add(new Hop(echo.from(), echo.to()), new Proof(sentAt, echo.healthyMillicores()));
            List<Message.Visit> tour = echo.behind() == null ? List.of() : echo.behind();
            for (int stop = 0; stop < tour.size(); stop++) {
                String site = tour.get(stop).site();
                String next = stop + 1 < tour.size() ? tour.get(stop + 1).site() : echo.to();
                known.add(new Hop(site, site), new Proof(sentAt, tour.get(stop).healthyMillicores()));
                known.add(new Hop(site, next), new Proof(sentAt, 0));
            }
            for (Message.Finding found : echo.findings() == null ? List.<Message.Finding>of() : echo.findings()) {
                String site = found.visit().site();
                known.add(new Hop(site, site), new Proof(sentAt, found.visit().healthyMillicores()));
                found.reached().forEach(end -> known.add(new Hop(site, end), new Proof(sentAt, 0)));
            }
        }
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Admit admit) {
                check(knowledge(leader), admit.query(), admit.decision().placement());
            }
        }
    }

    private void check(Knowledge known, Query query, Placement placement) {
        for (Placement.Part part : placement.parts()) {
            for (List<String> route : List.of(part.route(), part.resultRoute())) {
                for (int i = 0; i < route.size(); i++) {
                    String site = route.get(i);
                    long millicores = placement.reserved().millicores().getOrDefault(site, 0L);
                    require(known, query, new Hop(site, site), millicores);
                    if (i > 0) {
                        require(known, query, new Hop(route.get(i - 1), site), 0);
                    }
                }
            }
        }
    }

    private void require(Knowledge known, Query query, Hop hop, long millicores) {
        if (!known.early.isEmpty()
                && known.early.getOrDefault(new EarlyHop(query, hop), List.of()).stream()
                        .anyMatch(proof ->
                                proof.healthyMillicores >= millicores && proof.sentAt >= scheduler.now() - MAX_AGE)) {
            return;
        }
        String id = query.id();
        long earliest = Math.max(scheduler.now() - MAX_AGE, known.arrivedAt.getOrDefault(id, Scheduler.NEVER));
        long latest = known.proofs.getOrDefault(hop, List.of()).stream()
                .filter(proof -> proof.healthyMillicores >= millicores)
                .mapToLong(Proof::sentAt)
                .max()
                .orElse(-1);
        if (latest < earliest) {
            String age = latest < 0 ? "none" : Scheduler.seconds(scheduler.now() - latest) + " s old";
            throw new Violation(this, id + " was admitted with no fresh proof of " + hop + ": the best is " + age);
        }
    }

    private Knowledge knowledge(LeaderProcess leader) {
        return byLeader.computeIfAbsent(leader, process -> new Knowledge());
    }
}
