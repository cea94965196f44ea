package dev.tollgate.admission.scheduling;

import static dev.tollgate.admission.attempts.Attempt.State.DONE;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.waiting.Rank;
import dev.tollgate.admission.waiting.WaitingRoom;
import dev.tollgate.placement.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shares the leader's planning time: it chooses which queries are planned in each turn, and which side by side. */
public final class PlanningTurns {
    /** A turn plans few waiting queries, so that new ones do not wait behind those. */
    private static final int WAITERS_PER_TURN = 8;

    /** Waiting queries that are slow to plan get a quarter of the leader's time. */
    private static final int REST_PER_PLANNING_TIME = 3;

    /** Near a full resource many drafts fall, and those too are best planned again side by side. */
    private static final int DRAFTING_ROUNDS = 3;

    /** Fewer queries than this are planned in the order in which they came. */
    private static final int CROWD = 8;

    private record Ranked(Rank rank, Attempt attempt) {}

    private final LeaderContext context;
    private final Timeline time;
    private final Intake intake;
    private final WaitingRoom waitingRoom;
    private final Drafts drafts;
    private final TurnLength length;
    private final PlanningLoad load;
    private final Consumer<Attempt> wake;
    private final BiConsumer<Attempt, @Nullable Plan> plan;
    private final TimeoutPolicy timeouts;

    /** A budget, and a replacement's credit, rest on the latest possible date, which a new leader must first learn. */
    private final boolean needsLatestDate;

    /** The turn whose drafts are being made, while the leader takes its next inputs. */
    private List<Attempt> drafting = List.of();

    /** Its queries before this place have been booked, or are in one of the next two lists. */
    private int bookedUpTo;

    private final List<Attempt> toPlanAlone = new ArrayList<>();
    private final List<Attempt> toDraftAgain = new ArrayList<>();
    private long recoveriesWhenDrafted;

    private long slowTurnAt = Timeline.LONG_AGO;
    private long waitersRestUntil = Timeline.LONG_AGO;

    /**
     * @param wake takes a query out of the waiting room
     * @param plan takes a query a step further, with its draft if it has one
     */
    PlanningTurns(
            LeaderContext context,
            Intake intake,
            WaitingRoom waitingRoom,
            TimeoutPolicy timeouts,
            Consumer<Attempt> wake,
            BiConsumer<Attempt, @Nullable Plan> plan) {
        this.context = context;
        this.intake = intake;
        this.waitingRoom = waitingRoom;
        this.timeouts = timeouts;
        this.wake = wake;
        this.plan = plan;
        needsLatestDate = context.states().ledger().liveLeases() > 0
                || context.states().estate().topology().tenants().stream()
                        .anyMatch(tenant -> tenant.maxDailyUsd() != null
                                || tenant.maxMonthlyUsd() != null
                                || tenant.maxDailyCoreHours() != null);
        time = context.time();
        drafts = new Drafts(context);
        length = new TurnLength(context.outbox());
        load = new PlanningLoad(time, context.outbox());
    }

    public TurnLength length() {
        return length;
    }

    long nextDue() {
        if (!drafting.isEmpty() && (!drafts.areUnderWay() || (hasDraftsToBook() && plansFrom() <= time.now()))) {
            return time.now();
        }
        long waiters = waitingRoom.mayHaveNext() ? waitersRestUntil : Timeline.NEVER;
        long arrivals = drafting.isEmpty() ? arrivalsDue() : Timeline.NEVER;
        long due = context.proposals().backedUp() ? Timeline.NEVER : Math.min(waiters, arrivals);
        return Math.max(due, plansFrom());
    }

    /**
     * One turn of planning: new queries in fair order, and then some that have waited. A crowd is only drafted in this
     * turn, and is booked as its drafts become ready. So are all new queries under a heavy load.
     */
    public void planSome() {
        if (time.now() < plansFrom()) {
            drafts.finish();
            toDraftAgain.addAll(drafting.subList(bookedUpTo, drafting.size()));
            drafting = List.of();
            intake.putBack(endBooking());
            return;
        }
        if (drafts.areUnderWay()) {
            if (hasDraftsToBook()) {
                bookDrafts(drafting, drafts.readyUpTo(), true);
            }
            planWaiters();
            return;
        }
        long before = context.outbox().stopwatch();
        boolean wasDrafting = !drafting.isEmpty();
        long turn = wasDrafting || hasArrivals() || intake.isEmpty() ? length.next() : Intake.TURN;
        if (wasDrafting) {
            List<Attempt> due = drafting;
            drafting = List.of();
            drafts.finish();
            bookDrafts(due, due.size(), true);
            List<Attempt> left = endBooking();
            planArrivals(left, left.size() < due.size(), before + turn);
        } else if (hasArrivals()) {
            takeArrivals(turn, false, before + turn);
        }
        if (drafting.isEmpty()) {
            planWaiters();
        }
        if (wasDrafting && hasArrivals()) {
            takeArrivals(turn, true, before + turn);
        }
        if (context.outbox().stopwatch() - before > 2 * Intake.TURN) {
            slowTurnAt = time.now();
        }
    }

    /** A plan rests on the topology, and its bill on the date. */
    private long plansFrom() {
        long boundedFrom = needsLatestDate ? context.calendar().boundedFrom() : Timeline.LONG_AGO;
        return Math.max(
                context.peers().behindUntil(), Math.max(context.calendar().knownFrom(), boundedFrom));
    }

    public boolean hasWaitersDue() {
        return waitingRoom.mayHaveNext()
                && time.now() >= waitersRestUntil
                && !context.proposals().backedUp();
    }

    /** Whether the next turn may be a long one, which nothing that is ready for the log should wait out. */
    public boolean plansAreSlow() {
        return time.now() - slowTurnAt < Timeline.SECOND;
    }

    private boolean hasArrivals() {
        return arrivalsDue() <= time.now() && !context.proposals().backedUp();
    }

    private long arrivalsDue() {
        if (intake.isEmpty()) {
            return Timeline.NEVER;
        }
        return intake.size() >= Drafts.FEWEST ? time.now() : Math.max(time.now(), load.nextRound());
    }

    /** Takes the next turn's queries, and plans those that it does not begin to draft. */
    private void takeArrivals(long turn, boolean progressed, long turnEnds) {
        boolean handsOver = load.handsOver();
        // A round that misses one beat lasts for two, and must take all that has come in that time.
        long round = handsOver ? turn + 2 * context.beat().length() : turn;
        List<Attempt> due = intake.takeTurn(round);
        due.removeIf(attempt -> attempt.is(DONE));
        if (due.size() >= CROWD) {
            sortLeastBulkyFirst(due);
        }
        if (handsOver && due.stream().anyMatch(Drafts::mayHoldRoom)) {
            // No query behind one of these could be drafted.
            List<Attempt> own = due.stream().filter(Drafts::mayHoldRoom).toList();
            due.removeIf(Drafts::mayHoldRoom);
            planArrivals(own, false, turnEnds);
        }
        long before = context.outbox().stopwatch();
        int fewest = handsOver ? Math.max(1, Math.min(due.size(), Drafts.FEWEST)) : Drafts.FEWEST;
        // Other threads hold up nothing else, so they may take longer.
        int threads = load.threadsFor(due.size(), context.beat().length());
        if (drafts.begin(due, fewest, threads, before + (handsOver ? 2 * round : turn))) {
            drafting = due;
            recoveriesWhenDrafted = waitingRoom.recoveries();
            load.began(
                    handsOver ? context.outbox().stopwatch() - before : 0,
                    handsOver ? context.beat().length() : 0);
        } else {
            planArrivals(due, progressed, turnEnds);
        }
    }

    /** Of a crowd that comes together, those that take least for their value have the room first. */
    private static void sortLeastBulkyFirst(List<Attempt> crowd) {
        Ranked[] ranked = new Ranked[crowd.size()];
        Arrays.setAll(ranked, place -> new Ranked(Rank.onArrival(crowd.get(place)), crowd.get(place)));
        Arrays.sort(ranked, (one, other) -> one.rank.compareTo(other.rank));
        for (int place = 0; place < ranked.length; place++) {
            crowd.set(place, ranked[place].attempt);
        }
    }

    /** The leader would otherwise stand idle until the last planner has woken and ended. */
    private boolean hasDraftsToBook() {
        return drafts.readyUpTo() > bookedUpTo;
    }

    /** Unless the turn has {@code progressed} already, it plans at least one, however late it is. */
    private void planArrivals(List<Attempt> due, boolean progressed, long turnEnds) {
        List<Attempt> left = due;
        for (int round = 1; round < DRAFTING_ROUNDS && !left.isEmpty() && drafts.make(left, turnEnds); round++) {
            bookDrafts(left, left.size(), false);
            left = endBooking();
        }
        for (int place = 0; place < left.size(); place++) {
            long before = context.outbox().stopwatch();
            if (before > turnEnds && (progressed || place > 0 || left.size() < due.size())) {
                intake.putBack(left.subList(place, left.size()));
                return;
            }
            Attempt attempt = left.get(place);
            plan.accept(attempt, null);
            attempt.planningTime = context.outbox().stopwatch() - before;
            planned(attempt);
        }
    }

    private void planned(Attempt attempt) {
        attempt.fallenDrafts = 0;
        intake.planned(attempt, attempt.planningTime);
        load.planned(Math.max(attempt.planningTime, Intake.estimate(attempt)));
    }

    /** Goes on in the order of the queue, up to that place. */
    private void bookDrafts(List<Attempt> drafted, int upTo, boolean afterInputs) {
        boolean hasNextRound = afterInputs && load.handsOver();
        while (bookedUpTo < upTo) {
            int place = bookedUpTo++;
            Attempt attempt = drafted.get(place);
            if (attempt.is(DONE)) {
                continue;
            }
            Plan standing = drafts.standing(place);
            Plan draft = standing != null ? standing : drafts.repriced(place);
            if (draft == null && hasNextRound && drafts.placed(place) && ++attempt.fallenDrafts < DRAFTING_ROUNDS) {
                intake.planned(attempt, drafts.took(place) + Intake.estimate(attempt));
                toDraftAgain.add(attempt);
            } else if (draft == null || (afterInputs && mayBeOutdated(attempt, draft))) {
                toPlanAlone.add(attempt);
            } else {
                attempt.planningTime = drafts.took(place);
                plan.accept(attempt, draft);
                planned(attempt);
            }
        }
    }

    /** Returns those that had no draft, or whose draft has fallen, unless they can go into the next round. */
    private List<Attempt> endBooking() {
        List<Attempt> left = new ArrayList<>(toPlanAlone);
        left.removeIf(attempt -> attempt.is(DONE));
        intake.putBack(toDraftAgain);
        toPlanAlone.clear();
        toDraftAgain.clear();
        bookedUpTo = 0;
        return left;
    }

    /**
     * What it would wait for may have come while it was drafted, and then nothing would wake it. So may the news that ends
     * a doubt about its reason, and the old refusal would then pass for certain.
     */
    private boolean mayBeOutdated(Attempt attempt, Plan draft) {
        return draft.verdict() instanceof Verdict.Refuse refuse
                && draft.onSpare() == null
                && !attempt.preemptible
                && !(waitingRoom.recoveries() == recoveriesWhenDrafted
                        && waitingRoom.awaitsOnlyAnEcho(attempt, refuse.rejection()))
                && (timeouts.finalAt(attempt, refuse.rejection()) > time.now()
                        || Doubts.mayRestOnOldNews(refuse.rejection(), context.peers()));
    }

    /** One at a time, so that each sees what those before it have left. */
    private void planWaiters() {
        if (!hasWaitersDue()) {
            return;
        }
        long took = 0;
        for (int planned = 0; planned < WAITERS_PER_TURN && took < Intake.TURN; planned++) {
            Attempt attempt = context.proposals().backedUp() ? null : waitingRoom.next();
            if (attempt == null) {
                break;
            }
            long before = context.outbox().stopwatch();
            wake.accept(attempt);
            plan.accept(attempt, null);
            attempt.planningTime = context.outbox().stopwatch() - before;
            took += attempt.planningTime;
        }
        waitersRestUntil = time.now() + (took < Intake.TURN ? 0 : REST_PER_PLANNING_TIME * took);
    }
}
