package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The capacity view says how long a fenced cell's queries may still run, since that keeps drained sites from being empty. */
class FencedLeasesTest {
    private static final List<String> SITES = List.of("ap0", "ap1");

    private final Regions regions = new Regions();

    @Test
    void theyMayRunUntilTheOperatorsWordIsOver() {
        assertThat(leasesEndInS()).isZero();
        regions.loseAndFence(AP);
        assertThat(leasesEndInS()).isGreaterThan(86_400);

        regions.move(NA, SITES, List.of(), 60);
        regions.stage.runFor(50);
        assertThat(leasesEndInS()).isBetween(7L, 12L);
        regions.stage.runFor(15);
        assertThat(leasesEndInS()).isZero();
    }

    @Test
    void aWordAboutARetiredCellCountsFromWhenItIsGiven() {
        regions.move(NA, SITES, List.of(), null);
        regions.stage.runFor(10);
        regions.loseAndFence(AP);
        regions.admit(regions.pinned(NA, "na0", 1).withLeaseS(100));
        regions.stage.runFor(120);

        regions.move(NA, SITES, List.of(), 60);
        assertThat(leasesEndInS()).isBetween(57L, 62L);
        regions.stage.runFor(65);
        assertThat(leasesEndInS()).isZero();
    }

    @Test
    void withNoWordTheyHaveEndedOnceTheLongestLeaseHas() {
        regions.loseAndFence(AP);
        regions.passADay();
        assertThat(leasesEndInS()).isPositive();
        regions.passADay();

        assertThat(leasesEndInS()).isZero();
    }

    private long leasesEndInS() {
        List<CellReport> reports = Stream.of(NA, EU)
                .map(cell -> ((Answer.Reported) regions.ask(cell, new Request.Report())).report())
                .toList();
        return CellReport.merge(regions.estate(), reports).cells().get(AP).leasesEndInS();
    }
}
