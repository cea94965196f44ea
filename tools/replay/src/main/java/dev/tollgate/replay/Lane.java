package dev.tollgate.replay;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.world.ReplicaGroup;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.replay.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Some cells and their clients, on a clock of their own. While it runs it touches nothing else, and only keeps notes. */
final class Lane implements Watcher {
    private static final long ELECTION = 2 * Scheduler.SECOND;

    /** How long past its max_wait_s a client asks a cell that does not answer. */
    private static final long PATIENCE = 30 * Scheduler.SECOND;

    private record Note(long at, Consumer<Outcomes> news) {}

    private final World world;
    private final Scheduler scheduler;
    private final Outages outages;
    private final Outcomes outcomes;
    private final Successions successions;
    private final Map<String, Submitter> undecided = new HashMap<>();
    /** Admitted queries that a loss may yet stop. */
    private final Map<String, Submitter> exposed = new LinkedHashMap<>();

    private final List<Note> notes = new ArrayList<>();
    private int arriving;
    private long running;

    Lane(World world, ReplayOptions options, Outcomes outcomes) {
        this.world = world;
        this.outcomes = outcomes;
        scheduler = world.scheduler();
        successions = new Successions(scheduler);
        outages = new Outages(world, options);
        if (!outages.any()) {
            world.promiseCalm();
        }
        world.probeEarly();
        world.setNewsDelay(Scheduler.micros(options.newsDelayS()));
    }

    World world() {
        return world;
    }

    Outages outages() {
        return outages;
    }

    boolean anyUndecided() {
        return arriving > 0 || !undecided.isEmpty();
    }

    boolean anyRunning() {
        return running > 0;
    }

    void expect(TraceLine line, int home, long time) {
        arriving++;
        scheduler.at(
                time,
                () -> successions.inTurn(line, sent -> {
                    arriving--;
                    submit(sent, home);
                }));
    }

    void suffer(Loss loss) {
        outages.begin(loss);
        List.copyOf(exposed.values()).forEach(Submitter::stopIfHit);
    }

    void failOver() {
        for (ReplicaGroup group : world.ownGroups()) {
            group.leader().resign();
            scheduler.after(ELECTION, () -> group.elect(0, 0));
        }
    }

    /** It is told after this window, but as of now. */
    void note(Consumer<Outcomes> news) {
        notes.add(new Note(scheduler.now(), news));
    }

    /** Hands its gossip to the other lanes, and its notes to the outcomes. No lane may be running. */
    void endWindow() {
        world.handOverGossip();
        for (Note note : notes) {
            outcomes.scheduler().at(note.at, () -> note.news.accept(outcomes));
        }
        notes.clear();
    }

    @Override
    public void recorded(int cell, Event event) {
        if (event instanceof Event.Admit admit) {
            running++;
            note(all -> all.reserved(admit.query(), admit.decision()));
            decided(admit.decision(), admit.billedUsd());
        } else if (event instanceof Event.Reject reject) {
            decided(reject.decision(), 0);
        } else if (event instanceof Event.Preempt stop) {
            note(all -> all.preempted(stop));
        } else if (event instanceof Event.Release release) {
            running--;
            successions.released(release.id());
            exposed.remove(release.id());
            note(all -> all.released(release));
            if (release.cause() == Lease.State.EXPIRED && !outages.any()) {
                note(all -> all.tally().addLostLease());
            }
        }
    }

    private void submit(TraceLine line, int home) {
        Submitter submitter = new Submitter(this, line, home);
        if (!submitter.alive()) {
            successions.settled(line.query().id(), false);
            note(all -> all.tally().addFromLostSite());
            return;
        }
        undecided.put(line.query().id(), submitter);
        note(all -> all.offered(line));
        submitter.submit();
        if (outages.any()) {
            double waitS =
                    world.network().estate().rulesOf(line.query().tenant()).longestWaitS(line.query());
            scheduler.after(Scheduler.micros(waitS) + PATIENCE, () -> giveUp(line));
        }
    }

    /** A query that gets no answer counts as refused, unless its client has died. */
    private void giveUp(TraceLine line) {
        successions.settled(line.query().id(), false);
        Submitter submitter = undecided.remove(line.query().id());
        if (submitter != null && submitter.alive()) {
            submitter.giveUp();
            note(all -> all.unanswered(line));
        } else if (submitter != null) {
            note(all -> all.tally().addFromLostSite());
        }
    }

    private void decided(Decision decision, double billedUsd) {
        Submitter submitter = undecided.remove(decision.id());
        if (submitter == null && outages.any()) {
            return;
        }
        requireNonNull(submitter, "an ID was decided twice");
        submitter.noteDecided(decision);
        successions.settled(decision.id(), decision instanceof Decision.Admission);
        note(all -> all.decided(submitter, decision, billedUsd));
        if (outages.any() && decision instanceof Decision.Admission) {
            exposed.put(decision.id(), submitter);
            scheduler.after(0, submitter::stopIfHit);
        }
    }
}
