package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForecastTest {
    /** A long scan at sin, a brief and wide join at iad, and next to nothing at fra. */
    private final Forecast forecast = new Forecast(List.of(
            new Forecast.Step(Map.of("sin", 900.0), Map.of("sin", 10.0), 90, 30),
            new Forecast.Step(Map.of("iad", 450.0), Map.of("iad", 50.0), 9, 5),
            new Forecast.Step(Map.of("fra", 0.1), Map.of("fra", 1.0), 1, 1)));

    @Test
    void aFullReservationHoldsLittleForAWideButBriefLaterStage() {
        assertThat(forecast.laterMeans()).isEqualTo(Map.of("iad", 5.0, "fra", 1.0));
        assertThat(forecast.laterPeaks()).isEqualTo(Map.of("iad", 50.0, "fra", 1.0));
    }

    @Test
    void aStageThatOverrunsStillCountsAsWorkToDo() {
        assertThat(forecast.slotSAfter(Map.of("sin", 800.0))).isEqualTo(Map.of("sin", 100.0, "iad", 450.0, "fra", 0.1));
        assertThat(forecast.slotSAfter(Map.of("sin", 1200.0))).containsEntry("sin", 300.0);
    }
}
