package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrecedenceTest {
    private static final Set<String> FRA = Set.of("fra");

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the same tenant and site,         alice, fra, 0,    0.01",
        "another tenant,                   bob,   fra, 0,    0",
        "another site,                     alice, sin, 0,    0",
        "a stage that has only just asked, alice, fra, 3600, 0"
    })
    void aNewStatementGivesWayOnlyToItsTenantsStagesThatWaitAtItsSites(
            String name, String tenant, String site, int usualS, double gaveS) {
        Precedence precedence = new Precedence(Duration.ofSeconds(usualS));

        double tookS = precedence.first("alice", FRA, () -> precedence.giveWay(tenant, Set.of(site), 0.01));

        assertThat(tookS).isEqualTo(gaveS);
        assertThat(precedence.anyAhead(tenant, Set.of(site))).isFalse();
    }

    @Test
    @Timeout(60)
    void aNewStatementGoesOnOnceTheWaitingStageHasItsAnswer() throws Exception {
        Precedence precedence = new Precedence(Duration.ZERO);
        FutureTask<Double> gaveS = new FutureTask<>(() -> precedence.giveWay("alice", FRA, 3600));
        Thread newcomer = new Thread(gaveS);

        boolean wentFirst = precedence.first("alice", FRA, () -> {
            newcomer.start();
            while (newcomer.getState() != Thread.State.TIMED_WAITING && !gaveS.isDone()) {
                Thread.onSpinWait();
            }
            return gaveS.isDone();
        });

        assertThat(wentFirst).isFalse();
        assertThat(gaveS.get()).isLessThan(60);
    }
}
