package dev.tollgate.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.audit.LedgerRig.Bug;
import java.io.IOException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlantedBugTest {
    private static final int STEPS = 3000;

    @Property(tries = 60, seed = "1")
    void honestLedgersRaiseNoAlarm(@ForAll long seed) throws IOException {
        AuditReport report = new LedgerRig(Bug.NONE, seed, STEPS).run();
        assertThat(report.examples()).isEmpty();
        assertThat(report.checked().admissions()).isGreaterThan(100);
        assertThat(report.checked().expired()).isPositive();
    }

    @Test
    void honestLedgersWithMemoryRaiseNoAlarm() throws IOException {
        AuditReport report = new LedgerRig(Bug.NONE_WITH_MEMORY, 1, STEPS).run();
        assertThat(report.examples()).isEmpty();
        assertThat(report.checked().admissions()).isGreaterThan(50);
    }

    @ParameterizedTest
    @CsvSource({
        "IGNORES_CAPACITY, CAPACITY, that is not lent",
        "OVERBOOKS_MEMORY, CAPACITY, /memory_gb",
        "INVENTS_LOANS, CAPACITY, has logged only",
        "RESTORES_OLD_DISK, DURABILITY, no history holds its decision",
        "READS_STALE_REPLICA, DURABILITY, read as undecided",
        "EXPIRES_EARLY, RELEASE, expired within the remaining_s",
        "NEVER_EXPIRES, RELEASE, after its last renewal",
        "ADMITS_WITHOUT_PROBE, REACHABILITY, during the outage of b"
    })
    void eachBugBreaksItsPromise(Bug bug, Promise promise, String sign) throws IOException {
        for (long seed = 1; seed <= 3; seed++) {
            assertThat(new LedgerRig(bug, seed, STEPS).run().examples())
                    .anyMatch(
                            found -> found.promise() == promise && found.what().contains(sign));
        }
    }

    @Test
    void evidenceThatOverflowsToDiskIsCheckedAsWell() throws IOException {
        assertThat(new LedgerRig(Bug.NONE, 1, 130_000).run().passed()).isTrue();
        assertThat(new LedgerRig(Bug.RESTORES_OLD_DISK, 1, 130_000)
                        .run()
                        .byPromise()
                        .get(Promise.DURABILITY))
                .isPositive();
    }
}
