package dev.tollgate.replica.raft.health;

import dev.tollgate.replica.raft.peers.CoreSupply;
import dev.tollgate.replica.raft.peers.Vitals;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Replicas' {@link Delays} and {@link Checkup}s in virtual time, on disks and processors with seeded noise. */
final class VirtualCell {
    private static final long TICK_MS = 10;
    private static final long LOOK_MS = 250;
    private static final long POLL_MS = 1500;
    private static final long ENTRY_MS = 50;

    /** The first is the preferred one. */
    final List<Machine> machines = new ArrayList<>();

    Machine leader;
    int handovers;
    int handbacks;

    /** The cores that the leader would use if it could. A follower needs a third as many. */
    double leadersNeed;

    boolean idle;
    double decisionsPerSecond = 50;
    boolean inOneRegion = true;

    private final SplittableRandom random;
    private final SplittableRandom hostsRandom;
    private long nowMs;
    private long lastIndex;
    private long probationSinceMs;

    VirtualCell(int size, long seed) {
        random = new SplittableRandom(seed);
        hostsRandom = new SplittableRandom(~seed);
        for (int number = 0; number < size; number++) {
            machines.add(new Machine(String.valueOf(number)));
        }
        leader = machines.get(0);
    }

    void pass(double seconds) {
        for (long endMs = nowMs + (long) (seconds * 1000); nowMs < endMs; nowMs += TICK_MS) {
            lastIndex += !idle && nowMs % ENTRY_MS == 0 ? 1 : 0;
            machines.forEach(Machine::tick);
            if (nowMs % LOOK_MS == 0) {
                machines.forEach(Machine::look);
                lead();
            }
        }
    }

    private void lead() {
        leader.checkup
                .successor(leader.others(), some -> 2 * some.size() > machines.size())
                .ifPresent(name -> {
                    leader.checkup.handedOver();
                    leader = machines.get(Integer.parseInt(name));
                    handovers++;
                });
        Machine preferred = machines.get(0);
        if (leader.equals(preferred)
                || !preferred.checkup.vitals().wantsLead()
                || leader.checkup.keepsLeadFrom(preferred.told, inOneRegion)) {
            probationSinceMs = nowMs;
        } else if (nowMs - probationSinceMs >= RaftTuning.DEFAULT.probation().toMillis()) {
            leader = preferred;
            handbacks++;
        }
    }

    /** Its waits are those that a test sets, plus noise that is exponential with the given mean. */
    final class Machine {
        final Checkup checkup = new Checkup(0);
        double syncMs;
        double syncWhileLeadingMs;
        double syncNoiseMs = 3;
        double lateMs;
        double lateWhileLeadingMs;
        double lateNoiseMs = 3;
        double cores = 1;
        double machineCores = 6;
        double stolenShare;
        /** Its host lets the machine have no more than this, and steals the rest. */
        double hostsCap = Double.POSITIVE_INFINITY;

        long place;
        boolean hung;
        boolean full;

        private final String name;
        private final Delays delays = new Delays();
        private Vitals told = checkup.vitals();
        private long syncingIndex;
        private long syncedIndex;
        private long syncEndsAtMs;
        private long sleepMs;
        private long wakesAtMs;

        private Machine(String name) {
            this.name = name;
            place = name.hashCode();
        }

        List<String> ailments() {
            return checkup.vitals().ailments();
        }

        private void tick() {
            if (nowMs >= syncEndsAtMs && !hung) {
                syncedIndex = syncingIndex;
                if (lastIndex > syncedIndex) {
                    syncingIndex = lastIndex;
                    syncEndsAtMs = nowMs + waitMs(syncMs, syncWhileLeadingMs, syncNoiseMs);
                }
            }
            if (nowMs >= wakesAtMs) {
                delays.sample(sleepMs, lastIndex, syncedIndex);
                sleepMs = Delays.STEP_MS + waitMs(lateMs, lateWhileLeadingMs, lateNoiseMs);
                wakesAtMs = nowMs + sleepMs;
            }
        }

        private long waitMs(double alwaysMs, double whileLeadingMs, double noiseMs) {
            return Math.round(alwaysMs + (equals(leader) ? whileLeadingMs : 0) + noiseMs * random.nextExponential());
        }

        /** The kernel needs a third as much again. Each reading is off by up to a quarter. */
        private CoreSupply supply() {
            double need = leadersNeed * (equals(leader) ? 1 : 1 / 3.0);
            double wanted = Math.min(machineCores, need * 4 / 3);
            double stolen = Math.min(
                    0.9,
                    Math.max(stolenShare * hostsRandom.nextDouble(0.75, 1.25), 1 - hostsCap / Math.max(0.1, wanted)));
            double load = Math.min(1, wanted / (1 - stolen) / machineCores);
            double used = load * machineCores * (1 - stolen) * 3 / 4;
            double lost = equals(leader)
                    ? 0.45 * load * load + 0.3 * load * stolen / (1 - stolen) + (load == 1 ? 0.2 : 0)
                    : 0;
            return new CoreSupply(
                    place, used, used + (1 - load) * machineCores * (1 - stolen), stolen, Math.min(1, lost));
        }

        /** A queue's wait, which grows without bound as the cores run out. */
        private Traffic traffic(CoreSupply supply) {
            double spareShare = (supply.obtainable() - supply.used()) / (machineCores * (1 - supply.stolenShare()));
            return equals(leader) ? new Traffic(decisionsPerSecond, 15 / Math.max(0.01, spareShare)) : Traffic.NONE;
        }

        private void look() {
            CoreSupply supply = supply();
            checkup.review(
                    new Checkup.Reading(
                            (double) delays.syncMs(),
                            delays.takeLateMs(),
                            cores,
                            full,
                            equals(leader),
                            supply,
                            traffic(supply)),
                    others().values(),
                    nowMs);
            if (!equals(leader)) {
                checkup.follows();
            }
            // A strained leader polls the others at each look.
            if (nowMs % POLL_MS == 0
                    || Starvation.isStrained(leader.checkup.vitals().supply())) {
                told = checkup.vitals();
            }
        }

        private Map<String, Vitals> others() {
            Map<String, Vitals> others = new LinkedHashMap<>();
            machines.forEach(other -> others.put(other.name, other.told));
            others.remove(name);
            return others;
        }
    }
}
