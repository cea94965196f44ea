package dev.tollgate.benchmarks.scale;

import dev.tollgate.admission.Tracer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What was counted in one cell of the stand-in, or in all. */
final class Tally {
    /** One timed query. */
    static final class Life {
        final long sentAt;
        long firstBookedAt;
        long wait;
        /** Of an admission, the round trip of its slowest probe, if that went straight and at once. */
        long quickestProof;
        /** The worst that it met. */
        Tracer.Step worst = Tracer.Step.BOOKED;

        int falls;
        boolean awaitedLoan;
        boolean retried;
        boolean refused;

        Life(long sentAt) {
            this.sentAt = sentAt;
        }

        void took(Tracer.Step step, long now) {
            worst = step.compareTo(worst) > 0 ? step : worst;
            switch (step) {
                case BOOKED -> firstBookedAt = firstBookedAt == 0 ? now : firstBookedAt;
                case AWAITS_LOAN, AWAITS_QUOTA_LOAN, AWAITS_RECALL -> awaitedLoan = true;
                case FELL_THROUGH -> falls++;
                default -> {}
            }
        }

        String cause() {
            String cause = switch (worst) {
                case BOOKED -> "probes only";
                case AWAITS_LOAN -> "site or link loan";
                case AWAITS_QUOTA_LOAN -> "quota loan";
                case AWAITS_RECALL -> "recall";
                case FELL_THROUGH -> "planned again " + (falls > 2 ? "3 times or more" : falls == 2 ? "twice" : "once");
                case WAITS -> "held for news";
            };
            return retried ? "429 or 503" : refused ? "refused, " + cause : cause;
        }
    }

    final PhaseTimes nanos = new PhaseTimes();

    final Map<String, double[]> counts = new HashMap<>();
    final List<Life> lives = new ArrayList<>();
    final List<Long> renewalWaits = new ArrayList<>();
    double leaderNanos;
    double plannerNanos;
    double ledgerNanos;
    double value;
    double refusedValue;
    double work;
    double admittedWork;
    double usd;

    void count(String what, double amount) {
        counts.computeIfAbsent(what, unused -> new double[1])[0] += amount;
    }

    double of(String what) {
        return counts.getOrDefault(what, new double[1])[0];
    }

    void add(Tally other) {
        nanos.addAll(other.nanos, 1);
        other.counts.forEach((what, count) -> count(what, count[0]));
        lives.addAll(other.lives);
        leaderNanos += other.leaderNanos;
        plannerNanos += other.plannerNanos;
        ledgerNanos += other.ledgerNanos;
        value += other.value;
        refusedValue += other.refusedValue;
        work += other.work;
        admittedWork += other.admittedWork;
        usd += other.usd;
    }

    void clear() {
        nanos.clear();
        counts.clear();
        lives.clear();
        renewalWaits.clear();
        leaderNanos = plannerNanos = ledgerNanos = value = refusedValue = work = admittedWork = usd = 0;
    }
}
