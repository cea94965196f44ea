package dev.tollgate.server;

import dev.tollgate.replica.DecisionTimes;
import dev.tollgate.server.http.Metrics;
import java.util.Locale;

/** The metrics of where queries spend their time at a leader. */
final class DecisionTimeFigures {
    private DecisionTimeFigures() {}

    static void addTo(Metrics metrics, DecisionTimes times) {
        metrics.counters(
                "leader_decisions",
                "Decisions made as leader, each in the first band that holds its time there",
                series -> {
                    for (int band = 0; band < DecisionTimes.BANDS_S.size(); band++) {
                        series.call((double) times.decisions(band), label(band));
                    }
                },
                "band");
        metrics.counters(
                "leader_phase_seconds",
                "The time that the band's queries spent in each phase",
                series -> {
                    for (int band = 0; band < DecisionTimes.BANDS_S.size(); band++) {
                        for (DecisionTimes.Phase phase : DecisionTimes.Phase.values()) {
                            series.call(
                                    times.seconds(band, phase),
                                    label(band),
                                    phase.name().toLowerCase(Locale.ROOT));
                        }
                    }
                },
                "band",
                "phase");
    }

    private static String label(int band) {
        double mostS = DecisionTimes.BANDS_S.get(band);
        return Double.isInfinite(mostS) ? "+Inf" : Double.toString(mostS);
    }
}
