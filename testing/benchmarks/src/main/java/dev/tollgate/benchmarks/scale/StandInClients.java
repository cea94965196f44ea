package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.FOUNDED;
import static dev.tollgate.benchmarks.scale.StandInSettings.MS;
import static dev.tollgate.benchmarks.scale.StandInSettings.NEVER;
import static dev.tollgate.benchmarks.scale.StandInSettings.S;
import static dev.tollgate.benchmarks.scale.StandInSettings.STARTED;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.Tracer;
import dev.tollgate.admission.Tracer.Phase;
import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One cell's clients. They submit, try again, renew and complete, as the Java client does. */
final class StandInClients {
    /** It begins the IDs of the queries that were running before the traffic starts. */
    static final String OLD = "b";

    private static final long RENEWAL_GAP = 10 * S;
    private static final long RETRY_GAP = 200 * MS;

    final Queue<TraceLine> old = new ArrayDeque<>();
    final Queue<TraceLine> fresh = new ArrayDeque<>();

    private final StandInCell cell;
    private final StandInSettings settings;
    private final StandInEstate world;
    private final Agenda agenda;
    private final Tally tally;
    private final SplittableRandom dice;
    private final Map<String, Tally.Life> undecided = new HashMap<>();
    private final StandInGroups groups;
    private final StandInSpare spare;

    /** By ID, for the old leases that are being admitted: how long each had run when the traffic started. */
    private final Map<String, Long> ages = new HashMap<>();

    /** By ID, for the leases that join groups. */
    private final Map<String, Long> endings = new HashMap<>();

    /** By ID, for the mix's queries that may be slowed: how long each takes at full speed. Floors are learned from that. */
    private final Map<String, Actual> actuals = new HashMap<>();

    /** The IDs that were completed for a replacement, until they would have ended by themselves. */
    private final Set<String> replaced = new HashSet<>();

    private double merged = 1;

    StandInClients(StandInCell cell, StandInSettings settings, StandInEstate world) {
        this.cell = cell;
        this.settings = settings;
        this.world = world;
        agenda = cell.agenda;
        tally = cell.tally;
        dice = new SplittableRandom(settings.seed + cell.index);
        spare = new StandInSpare(cell);
        groups = new StandInGroups(cell, id -> renew(id, agenda.now, endings.getOrDefault(id, NEVER)));
    }

    /** How many running queries each of the old leases stands for. */
    double merged() {
        return merged;
    }

    int undecided() {
        return undecided.size();
    }

    Stream<Long> openWaits() {
        return undecided.values().stream().map(life -> agenda.now - life.sentAt);
    }

    void took(String id, Tracer.Step step) {
        Tally.Life life = undecided.get(id);
        if (life != null) {
            life.took(step, agenda.now);
        }
    }

    /** Each old line stands for so many queries. */
    void start(int copies) {
        boolean watched = cell.index == settings.busiest() || cell.index == settings.quietest();
        int leases = (int) Math.max(1, Math.round(copies / (watched ? 1 : settings.merge)));
        merged = (double) copies / leases;
        long each = 5 * S / old.size();
        long at = FOUNDED;
        for (TraceLine line; (line = old.poll()) != null; ) {
            TraceLine due = line;
            at += each;
            agenda.at(at, () -> submitOld(due, leases));
        }
        sendNext();
    }

    private void submitOld(TraceLine line, int leases) {
        Query query = Workload.resized(line.query(), merged);
        for (int copy = 0; copy < leases; copy++) {
            double ageS = dice.nextDouble(settings.age);
            double leftS = line.runsS() - ageS;
            if (leftS > 0) {
                ages.put(OLD + copy + query.id(), (long) (ageS * S));
                submit(ofSomeTenant(query.withId(OLD + copy + query.id())), leftS, null);
            }
        }
    }

    private void sendNext() {
        TraceLine line = fresh.poll();
        if (line != null) {
            agenda.at(STARTED + (long) (line.atS() * S), () -> {
                Query query = ofSomeTenant(line.query());
                double leaseS = Math.max(query.leaseS(), settings.longLeases ? Math.ceil(line.runsS()) : 0);
                submitTimed(query.withLeaseS(leaseS), line.runsS());
                sendNext();
            });
        }
    }

    private Query ofSomeTenant(Query query) {
        Query plain = query.withTenant(world.tenant(cell.index, dice));
        Query mixed = world.mix == null ? plain : world.mix.mixed(plain);
        boolean waits = settings.maxWaitS > 0 && mixed.mayBeSlowed() && agenda.now >= STARTED;
        return waits ? mixed.withMaxWaitS(settings.maxWaitS) : mixed;
    }

    private void submitTimed(Query query, double runsS) {
        Tally.Life life = new Tally.Life(agenda.now);
        undecided.put(query.id(), life);
        tally.count("offered", 1);
        submit(query, runsS, life);
    }

    private void submit(Query query, double runsS, Tally.@Nullable Life life) {
        cell.ask(new Request.Submit(query, 10_000), Phase.REQUESTS, answer -> {
            if (answer instanceof Answer.Recorded recorded) {
                decided(query, runsS, life, recorded.record().decision());
                return;
            }
            tally.count("answers " + answer.getClass().getSimpleName(), 1);
            if (life != null) {
                life.retried = true;
            }
            agenda.at(
                    agenda.now + (answer instanceof Answer.Overloaded ? S : RETRY_GAP),
                    () -> submit(query, runsS, life));
        });
    }

    private void decided(Query query, double runsS, Tally.@Nullable Life life, Decision decision) {
        if (life != null) {
            undecided.remove(query.id());
            life.wait = agenda.now - life.sentAt + MS;
            tally.lives.add(life);
            tally.value += query.value();
            tally.work += query.cores() * runsS;
            if (decision instanceof Decision.Rejection rejection) {
                life.refused = true;
                tally.refusedValue += query.value();
                tally.count("refused " + rejection.reason(), 1);
            } else {
                Placement placement = ((Decision.Admission) decision).placement();
                life.quickestProof = world.quickestProof(cell.index, placement);
                tally.usd += placement.usd();
                tally.admittedWork += query.cores() * runsS;
                tally.count("admitted below full speed", placement.paced() ? 1 : 0);
            }
        }
        Long age = ages.remove(query.id());
        if (decision instanceof Decision.Admission admission) {
            long since = Math.max(agenda.now, STARTED);
            long endsAt = since + (long) (runsS * S);
            long renewIn = life == null ? dice.nextLong(renewalGap(query.id())) : RENEWAL_GAP;
            if (settings.groups && settings.renews) {
                long joinsAt = since + RENEWAL_GAP - (age == null ? 0 : age);
                holdInGroup(query.id(), joinsAt > since ? joinsAt : agenda.now, endsAt);
            } else {
                hold(query.id(), since + renewIn, endsAt);
            }
            if (world.mix != null) {
                runMixed(query, admission.placement(), world.mix.replacementOf(query), since, runsS, age);
            }
        } else {
            cell.history.forget(query.id());
        }
    }

    private void runMixed(
            Query query,
            Placement placement,
            Mix.@Nullable Replacement replacement,
            long since,
            double leftS,
            @Nullable Long age) {
        double ageS = age == null ? 0 : (double) age / S;
        if (query.mayBeSlowed()) {
            actuals.put(query.id(), new Actual(null, null).withFullSpeedS(ageS + leftS));
        }
        if (query.replaces() != null) {
            endReplaced(query.replaces());
        }
        double replacedInS = replacement == null ? -1 : replacement.afterShare() * (ageS + leftS) - ageS;
        spare.run(query, placement, since, since + (long) ((replacedInS > 0 ? replacedInS : leftS) * S));
        if (replacement != null && replacedInS > 0) {
            agenda.at(since + (long) (replacedInS * S), () -> {
                tally.count("replacements", 1);
                submitTimed(replacement.query(), leftS - replacedInS);
            });
        }
    }

    /** Its holder has moved to the replacement. */
    private void endReplaced(String id) {
        actuals.remove(id);
        replaced.add(id);
        endings.remove(id);
        groups.leave(id);
        complete(id);
    }

    /** A merged lease is renewed as often as all its parts would be. */
    private long renewalGap(String id) {
        return id.startsWith(OLD) ? (long) (RENEWAL_GAP / merged) : RENEWAL_GAP;
    }

    private void hold(String id, long renewAt, long endsAt) {
        if ((endsAt <= renewAt || !settings.renews) && endsAt < settings.until) {
            agenda.at(endsAt, () -> {
                if (!replaced.remove(id)) {
                    complete(id);
                }
            });
        } else if (renewAt < settings.until && settings.renews) {
            agenda.at(renewAt, () -> {
                if (!replaced.remove(id)) {
                    renew(id, renewAt, endsAt);
                }
            });
        }
    }

    /** A lease joins when its first renewal is due. */
    private void holdInGroup(String id, long joinsAt, long endsAt) {
        if (joinsAt < Math.min(endsAt, settings.until)) {
            endings.put(id, endsAt);
            agenda.at(joinsAt, () -> {
                if (!replaced.contains(id)) {
                    groups.join(id);
                }
            });
        }
        if (endsAt < settings.until) {
            agenda.at(endsAt, () -> {
                if (!replaced.remove(id) && (endings.remove(id) == null || groups.leave(id))) {
                    complete(id);
                }
            });
        }
    }

    private void complete(String id) {
        cell.ask(new Request.Complete(id, actuals.get(id)), Phase.COMPLETIONS, answer -> {
            if (answer instanceof Answer.Recorded) {
                actuals.remove(id);
                cell.history.forget(id);
            } else {
                agenda.at(agenda.now + RETRY_GAP, () -> complete(id));
            }
        });
    }

    private void renew(String id, long dueAt, long endsAt) {
        cell.ask(new Request.Renew(id), Phase.RENEWALS, answer -> {
            if (answer instanceof Answer.Conflict) {
                tally.count("leases lost", replaced.contains(id) ? 0 : 1);
                return;
            }
            tally.renewalWaits.add(agenda.now - dueAt);
            hold(id, agenda.now + (answer instanceof Answer.Recorded ? renewalGap(id) : RETRY_GAP), endsAt);
        });
    }
}
