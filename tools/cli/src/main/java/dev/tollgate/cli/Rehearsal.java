package dev.tollgate.cli;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.ledger.Batch;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.Policy;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.server.http.WarmUp;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Leads a busy cell of a made-up estate in virtual time, loses that leader's site, and leads on as its successor. The
 * compiler leaves out each branch that it has not seen taken, and throws the code away when one is. So this has what a real
 * successor meets at once: inherited leases, a dead site, a backlog, tenants with limits, and renewals in groups. Nothing here
 * touches the real ledger, a disk or a socket.
 */
final class Rehearsal implements Watcher {
    /** Enough for routes that planners share, and for probes that make tours. */
    private static final int SITES_OF_A_LARGE_ESTATE = 64;

    private static final int MOST_SITES_OF_A_SMALL_ESTATE = 31;
    private static final double PER_SECOND = 1000;
    private static final double SECONDS = 6;
    private static final double LOSS_AT_S = 2.5;
    private static final double ELECTION_S = 0.5;

    /** More than fits, so that contested plans, loans and refusals have their turn. */
    private static final double LOAD = 2;

    private static final int TENANTS_WITH_LIMITS = 10;
    private static final int GROUP_SIZE = 16;

    /** One query in so many may wait, and one is renewed by itself. */
    private static final int RARE = 16;

    private static final long DRAFTING_MICROS = 500;
    private static final long TIMEOUT_MS = 10_000;

    private final World world;
    private final Scheduler scheduler;
    private final ReplicaGroup cell;
    private final Runnable betweenSteps;
    private final List<String> ungrouped = new ArrayList<>();
    private long submitted;
    private int admitted;
    private int refused;
    private int groupRenewals;
    private int admittedBeforeLoss;

    /** How the made-up queries fared. */
    record Tally(int admitted, int refused, int groupRenewals, int admittedBySuccessor) {}

    private Rehearsal(Estate estate, Policy policy, Runnable betweenSteps) {
        this.betweenSteps = betweenSteps;
        world = new World(estate, policy);
        scheduler = world.scheduler();
        world.found(estate.charter(), this);
        cell = world.group(0);
    }

    /** {@code sites} is how many the real estate has. {@code betweenSteps} may rest, or end the play by throwing. */
    static Tally play(Policy policy, int sites, Runnable betweenSteps) {
        Workload usual = Workload.of("blink", 1);
        Workload traffic = sites > MOST_SITES_OF_A_SMALL_ESTATE ? usual.onSites(SITES_OF_A_LARGE_ESTATE) : usual;
        Estate estate = Estate.of(traffic.topology().withTenants(limits()));
        Rehearsal rehearsal = new Rehearsal(estate, policy, betweenSteps);
        rehearsal.scheduler.at(Scheduler.micros(LOSS_AT_S), rehearsal::loseTheLeadersSite);
        traffic.withPerMinute(60 * PER_SECOND * estate.cellCount())
                .withSeconds(SECONDS)
                .withLoad(LOAD)
                .sentFrom(Set.copyOf(estate.cells().get(0).sites()))
                .forEach(rehearsal::submit);
        rehearsal.scheduler.runUntil(rehearsal.scheduler.now() + 2 * Scheduler.SECOND);
        return new Tally(
                rehearsal.admitted,
                rehearsal.refused,
                rehearsal.groupRenewals,
                rehearsal.admitted - rehearsal.admittedBeforeLoss);
    }

    private static List<TenantLimit> limits() {
        return IntStream.range(0, TENANTS_WITH_LIMITS)
                .mapToObj(team -> new TenantLimit("team" + team, 20_000.0 / (team + 1), 2000.0 / (team + 1), null))
                .toList();
    }

    private void loseTheLeadersSite() {
        admittedBeforeLoss = admitted;
        world.setSiteDown(cell.siteOf(0), true);
        scheduler.after(Scheduler.micros(ELECTION_S), () -> {
            // A busy leader leaves its planning to other threads.
            world.setDraftingTimes(() -> DRAFTING_MICROS);
            cell.elect(1, 0);
        });
    }

    /** The queries of the election and the half second after it come at once, as a backlog does. */
    private void submit(TraceLine line) {
        double backlogEndsS = LOSS_AT_S + 2 * ELECTION_S;
        scheduler.runUntil(Scheduler.micros(line.atS() < LOSS_AT_S ? line.atS() : Math.max(line.atS(), backlogEndsS)));
        long number = submitted++;
        Query query = number % RARE == 0 ? line.query().withMaxWaitS(1) : line.query();
        ask(new Request.Submit(query, TIMEOUT_MS, new Request.Asker(number, false)), answer -> {
            if (answer instanceof Answer.Recorded recorded && recorded.record().mayRun()) {
                renew(query.id(), number);
                scheduler.after(
                        Scheduler.micros(line.runsS()), () -> ask(new Request.Complete(query.id(), null), done -> {}));
            }
        });
    }

    private void renew(String id, long number) {
        if (number % RARE == 1) {
            ask(new Request.Renew(id), renewed -> {});
            return;
        }
        ungrouped.add(id);
        if (ungrouped.size() == GROUP_SIZE) {
            String group = QueryId.tagged(id, ".group");
            List<String> members = List.copyOf(ungrouped);
            ungrouped.clear();
            ask(new Request.RenewGroup(group, new GroupRound(1, members, List.of())), first -> {
                GroupRound second = new GroupRound(2, List.of(), members.subList(0, GROUP_SIZE / 2));
                scheduler.after(Scheduler.SECOND, () -> ask(new Request.RenewGroup(group, second), renewed -> {}));
            });
        }
    }

    private void ask(Request request, Consumer<Answer> reply) {
        world.ask(cell.siteOf(1), cell.cell(), request, reply);
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        groupRenewals += answer instanceof Answer.GroupRenewed ? 1 : 0;
        WarmUp.carry(request, answer);
        betweenSteps.run();
    }

    @Override
    public void received(LeaderProcess leader, Message message) {
        WarmUp.carry(message);
        betweenSteps.run();
    }

    @Override
    public void probed(LeaderProcess leader, Message.Probe probe) {
        WarmUp.carry(probe);
        betweenSteps.run();
    }

    @Override
    public void proposed(LeaderProcess leader, Batch batch) {
        EncodedBatch.read(EncodedBatch.packed(batch).bytes());
    }

    @Override
    public void recorded(int of, Event event) {
        admitted += event instanceof Event.Admit ? 1 : 0;
        refused += event instanceof Event.Reject ? 1 : 0;
    }
}
