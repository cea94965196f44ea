package dev.tollgate.replica;

import dev.tollgate.replica.raft.machine.DecisionSums;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Where the queries that this replica has decided as leader spent their time. They are counted in bands by their whole
 * time, so that the slowest can be told from the usual. The leader's thread adds, and any thread reads.
 */
public final class DecisionTimes {
    public enum Phase {
        PLANNING,
        SECURING,
        WAITING,
        COMMITTING
    }

    /** The most that a query of each band took. */
    public static final List<Double> BANDS_S = List.of(
            0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 1.0, 2.5, 10.0, Double.POSITIVE_INFINITY);

    private static final long[] BANDS_MICROS =
            BANDS_S.stream().mapToLong(seconds -> Math.round(seconds * 1e6)).toArray();
    private static final int PHASES = Phase.values().length;

    private final AtomicLongArray decisions = new AtomicLongArray(BANDS_MICROS.length);
    private final AtomicLongArray micros = new AtomicLongArray(BANDS_MICROS.length * PHASES);

    public void add(long planningMicros, long securingMicros, long waitingMicros, long committingMicros) {
        long whole = planningMicros + securingMicros + waitingMicros + committingMicros;
        int band = 0;
        while (whole > BANDS_MICROS[band]) {
            band++;
        }
        raise(decisions, band, 1);
        raise(micros, place(band, Phase.PLANNING), planningMicros);
        raise(micros, place(band, Phase.SECURING), securingMicros);
        raise(micros, place(band, Phase.WAITING), waitingMicros);
        raise(micros, place(band, Phase.COMMITTING), committingMicros);
    }

    public DecisionSums totals() {
        long count = 0;
        long ownMicros = 0;
        for (int band = 0; band < BANDS_MICROS.length; band++) {
            count += decisions.get(band);
            ownMicros += micros.get(place(band, Phase.PLANNING)) + micros.get(place(band, Phase.COMMITTING));
        }
        return new DecisionSums(count, ownMicros);
    }

    public long decisions(int band) {
        return decisions.get(band);
    }

    public double seconds(int band, Phase phase) {
        return micros.get(place(band, phase)) / 1e6;
    }

    @SuppressWarnings("EnumOrdinal") // The table is made from the enum.
    private static int place(int band, Phase phase) {
        return band * PHASES + phase.ordinal();
    }

    private static void raise(AtomicLongArray sums, int place, long by) {
        sums.setRelease(place, sums.getPlain(place) + by);
    }
}
