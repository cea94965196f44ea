package dev.tollgate.simulation.faults;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clients that submit, read, renew, replace, complete and cancel, and some that reuse an ID or walk away from a lease. */
final class Clients {
    private static final String EARLY = "early";
    private static final int RUNS_FOR_A_FLOOR = 8;

    private final World world;
    private final FaultDice dice;
    private final Calls calls;
    private final boolean shrinking;
    private final RandomQueries queries;
    private final @Nullable RandomDeadlines deadlines;
    private final Sharing sharing;
    private final List<Query> sent = new ArrayList<>();
    private int extras;

    /** If {@code shrinking}, most holders soon replace their queries by smaller ones. */
    Clients(
            World world,
            FaultDice dice,
            Calls calls,
            boolean shrinking,
            @Nullable RandomDeadlines deadlines,
            Sharing sharing) {
        this.shrinking = shrinking;
        this.deadlines = deadlines;
        this.sharing = sharing;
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
        Client client = new Client(site, estate.homeOf(id), next(id, estate, true));
        sent.add(client.query);
        client.submit();
        client.giveUpInTime();
        if (dice.chance(0.15)) {
            Query again = dice.chance(0.5) ? client.query : next(id, estate, false);
            Client twin = new Client(dice.below(estate.siteCount()), client.home, again);
            world.scheduler().after(dice.span(0.001, 3), twin::submit);
        }
        for (int move = 0; dice.chance(0.15); move++) {
            Query successor = next(QueryId.tagged(id, "." + move), estate, false)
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

    /** Eight short runs at each of some cells let a tenant have floors under 1 there, until the next election. */
    void establish(String tenant, Estate estate) {
        for (int home : dice.some(IntStream.range(0, estate.cellCount()).boxed().toList(), 2)) {
            int site = world.group(home).siteOf(0);
            for (int run = 0; run < RUNS_FOR_A_FLOOR; run++) {
                Query query = RandomQueries.pinned(
                                "short" + extras++ + estate.suffixOf(home),
                                estate.site(site).name(),
                                0.01)
                        .withTenant(tenant)
                        .withValue(1000)
                        .withLeaseS(3)
                        .withMaxWaitS(1);
                new Client(site, home, query, () -> 0).submit();
            }
        }
    }

    /** Starts one of the contest's queries, which runs for long. */
    void compete(Contest contest, Estate estate, boolean hasDeadline) {
        int home = dice.below(estate.cellCount());
        String id = "long" + extras++ + estate.suffixOf(home);
        Query query = (hasDeadline ? contest.nextWithDeadline(id) : contest.next(id)).withLeaseS(dice.between(5, 15));
        new Client(
                        dice.below(estate.siteCount()),
                        home,
                        deadlines == null ? query : deadlines.perhapsPreemptible(query),
                        () -> dice.span(5, 20))
                .submit();
    }

    /** Sends one query from the newest site, through a node whose version may never reach the other cells. */
    void arriveEarly(Estate estate) {
        String id =
                EARLY + sent.size() + "@" + estate.site(estate.siteCount() - 1).name();
        sent.add(next(id, estate, false));
        sendOnce(sent.get(sent.size() - 1), estate);
    }

    /** Sends the early queries and about that share of the others again, through a node that has this version. */
    void resend(double share, Estate estate) {
        sent.stream()
                .filter(query -> estate.knowsHomeOf(query.id()) && (query.id().startsWith(EARLY) || dice.chance(share)))
                .forEach(query -> sendOnce(query, estate));
    }

    private Query next(String id, Estate estate, boolean mayCancel) {
        Query plain = queries.next(id, estate);
        return deadlines == null ? plain : deadlines.addTo(plain, mayCancel);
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
        private final LongSupplier runTime;
        private boolean decided;

        Client(int site, int home, Query query) {
            this(site, home, query, () -> dice.span(0.05, 8));
        }

        Client(int site, int home, Query query, LongSupplier runTime) {
            this.runTime = runTime;
            this.site = site;
            this.home = home;
            this.query = query;
        }

        void submit() {
            calls.repeat(site, home, new Request.Submit(query, Calls.SUBMIT_TIMEOUT_MS), answer -> {
                decided |= answer instanceof Answer.Recorded;
                if (answer instanceof Answer.Recorded recorded
                        && recorded.record().held()) {
                    run(((Decision.Admission) recorded.record().decision()).placement());
                    if (shrinking && dice.chance(0.8)) {
                        calls.plan(world.scheduler().now() + dice.span(0.05, 3), this::shrink);
                    }
                }
                // A twin of another tenant may have won the ID that this one would replace.
                return answer instanceof Answer.Recorded
                        || answer instanceof Answer.Conflict
                        || (answer instanceof Answer.Invalid invalid
                                && (invalid.field().equals("replaces") || isDeadlineTooEarly(invalid)));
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

        private boolean isDeadlineTooEarly(Answer.Invalid invalid) {
            return invalid.field().matches("finish_within_s|can_slow|preemptible")
                    && !world.group(home).books().estate().has(Capability.DEADLINES);
        }

        /** A deadline may let a query wait for a day. */
        void giveUpInTime() {
            if (deadlines != null && deadlines.mayWaitLong(query)) {
                calls.plan(world.scheduler().now() + deadlines.dice.span(1, 20), () -> {
                    if (!decided) {
                        calls.repeat(site, home, new Request.Cancel(query.id()), Answer.Recorded.class::isInstance);
                    }
                });
            }
        }

        /** It may well give up waiting before the query is decided. */
        void submitAndForget() {
            sendOnce(new Request.Submit(query, dice.chance(0.5) ? 1 : Calls.SUBMIT_TIMEOUT_MS));
        }

        void sendOnce(Request request) {
            world.ask(site, home, request, answer -> {});
        }

        private void run(Placement placement) {
            long end = world.scheduler().now() + runTime.getAsLong();
            runUntil(end);
            if (placement.floor() < 1) {
                sharing.follow(query, home, site, () -> world.scheduler().now() < end, (speed, askedAt) -> {});
            }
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
                Actual actual = deadlines == null ? null : deadlines.actualOf(query);
                Request ending = dice.chance(0.8) ? new Request.Complete(id, actual) : new Request.Cancel(id);
                calls.repeat(site, home, ending, Answer.Recorded.class::isInstance);
            }
        }
    }
}
