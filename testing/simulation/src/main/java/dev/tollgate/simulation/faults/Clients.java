package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.List;

/** Clients that submit, read, renew, replace, complete and cancel, and some that reuse an ID or walk away from a lease. */
final class Clients {
    private static final String EARLY = "early";

    private final World world;
    private final FaultDice dice;
    private final Calls calls;
    private final boolean shrinking;
    private final RandomQueries queries;
    private final List<Query> sent = new ArrayList<>();

    /** If {@code shrinking}, most holders soon replace their queries by smaller ones. */
    Clients(World world, FaultDice dice, Calls calls, boolean shrinking) {
        this.shrinking = shrinking;
        this.world = world;
        this.dice = dice;
        this.calls = calls;
        queries = new RandomQueries(dice);
    }

    /** Starts one query, from a client that knows this version of the estate. */
    void arrive(Estate estate) {
        int site = dice.below(estate.siteCount());
        int anyHome = dice.chance(0.2) ? dice.below(estate.cellCount()) : estate.homeOfSite(site);
        String id = "q" + sent.size() + (dice.chance(0.8) ? estate.suffix(site, anyHome) : "");
        Client client = new Client(site, estate.homeOf(id), queries.next(id, estate));
        sent.add(client.query);
        client.submit();
        if (dice.chance(0.15)) {
            Query again = dice.chance(0.5) ? client.query : queries.next(id, estate);
            Client twin = new Client(dice.below(estate.siteCount()), client.home, again);
            world.scheduler().after(dice.span(0.001, 3), twin::submit);
        }
        for (int move = 0; dice.chance(0.15); move++) {
            Query successor = queries.next(QueryId.tagged(id, "." + move), estate)
                    .withTenant(client.query.tenant())
                    .withReplaces(id);
            if (estate.homeOf(successor.id()) == client.home) {
                Client mover = new Client(site, client.home, successor);
                world.scheduler().after(dice.span(0.001, 4), dice.chance(0.7) ? mover::submit : mover::submitAndForget);
            }
        }
        while (dice.chance(0.4)) {
            Request request = dice.chance(0.6) ? new Request.Get(id) : meddling(client.query);
            world.scheduler().after(dice.span(0.001, 6), () -> client.sendOnce(request));
        }
    }

    /** Sends one query from the newest site, through a node whose version may never reach the other cells. */
    void arriveEarly(Estate estate) {
        String id =
                EARLY + sent.size() + "@" + estate.site(estate.siteCount() - 1).name();
        sent.add(queries.next(id, estate));
        sendOnce(sent.get(sent.size() - 1), estate);
    }

    /** Sends the early queries and about that share of the others again, through a node that has this version. */
    void resend(double share, Estate estate) {
        sent.stream()
                .filter(query -> estate.knowsHomeOf(query.id()) && (query.id().startsWith(EARLY) || dice.chance(share)))
                .forEach(query -> sendOnce(query, estate));
    }

    private void sendOnce(Query query, Estate estate) {
        int home = estate.homeOf(query.id());
        if (home < world.groups().size()) {
            world.ask(
                    world.group(home).siteOf(0),
                    home,
                    new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS),
                    answer -> {});
        }
    }

    private Request meddling(Query query) {
        return dice.pick(List.of(
                new Request.Cancel(query.id()),
                new Request.Complete(query.id(), null),
                new Request.Renew(query.id()),
                new Request.Quote(query),
                new Request.Report(),
                new Request.Sync()));
    }

    private final class Client {
        private final int site;
        private final int home;
        private final Query query;

        Client(int site, int home, Query query) {
            this.site = site;
            this.home = home;
            this.query = query;
        }

        void submit() {
            calls.repeat(site, home, new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
                if (answer instanceof Answer.Recorded recorded
                        && recorded.record().held()) {
                    runUntil(world.scheduler().now() + dice.span(0.05, 8));
                    if (shrinking && dice.chance(0.8)) {
                        calls.plan(world.scheduler().now() + dice.span(0.05, 3), this::shrink);
                    }
                }
                // A twin of another tenant may have won the ID that this one would replace.
                return answer instanceof Answer.Recorded
                        || answer instanceof Answer.Conflict
                        || (answer instanceof Answer.Invalid invalid
                                && invalid.field().equals("replaces"));
            });
        }

        private void shrink() {
            Query smaller = RandomQueries.smaller(query, dice.scale(0.3, 1))
                    .withId(QueryId.tagged(query.id(), "s"))
                    .withReplaces(query.id());
            if (QueryId.siteOf(query.id()) != null) {
                Client next = new Client(site, home, smaller);
                if (dice.chance(0.8)) {
                    next.submit();
                } else {
                    next.submitAndForget();
                }
            }
        }

        /** It may well give up waiting before the query is decided. */
        void submitAndForget() {
            sendOnce(new Request.Submit(query, dice.chance(0.5) ? 1 : Calls.SUBMIT_TIMEOUT_MS));
        }

        void sendOnce(Request request) {
            world.ask(site, home, request, answer -> {});
        }

        private void runUntil(long end) {
            long renewAt = world.scheduler().now() + Scheduler.micros(query.leaseS() / 3);
            if (end <= renewAt) {
                calls.plan(end, this::finish);
            } else {
                calls.plan(renewAt, () -> {
                    sendOnce(new Request.Renew(query.id()));
                    runUntil(end);
                });
            }
        }

        private void finish() {
            boolean abandons = dice.chance(query.leaseS() > 60 ? 0.02 : 0.15);
            if (!abandons) {
                String id = query.id();
                Request ending = dice.chance(0.8) ? new Request.Complete(id, null) : new Request.Cancel(id);
                calls.repeat(site, home, ending, Answer.Recorded.class::isInstance);
            }
        }
    }
}
