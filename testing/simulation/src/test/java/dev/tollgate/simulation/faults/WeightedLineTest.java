package dev.tollgate.simulation.faults;

import static dev.tollgate.model.TenantLimit.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Scheduler;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tenants keep queries waiting for one site of 320 cores, and their shares of its core-seconds are measured. */
class WeightedLineTest {
    private static final TenantLimit HEAVY = named("heavy").weight(3.0).build();

    private final Map<String, Double> held = new TreeMap<>();
    private final Random random = new Random(1);
    private Regions regions = new Regions(HEAVY);
    private double value = 1e9;

    /** Every query plans 8 s. */
    @ParameterizedTest
    @CsvSource({"16, 16, 9", "320, 320, 9", "160, 160, 9", "16, 16, 40", "32, 8, 9", "8, 32, 9"})
    void theLineFollowsTheWeightsWhateverTheQueriesSizesAndLengths(int heavyCores, int lightCores, int lightRunsS) {
        keep("light", Regions.EU, 4 + 640 / lightCores, lightCores, lightRunsS);
        regions.stage.runFor(30);
        keep("heavy", Regions.EU, 4 + 640 / heavyCores, heavyCores, 9);

        assertShares(360, Map.of("heavy", 0.75, "light", 0.25));
    }

    @Test
    void tenantsThatWaitInEveryCellShareByWeight() {
        for (int cell = 0; cell < 3; cell++) {
            keep("light", cell, 30, 16, 9);
            keep("heavy", cell, 30, 16, 9);
        }

        assertShares(Map.of("heavy", 0.75, "light", 0.25));
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 1e9", "1, 0, 1e9", "0, 2, 1e9", "0, 1, 1", "1, 1, 1"})
    void tenantsShareByWeightInWhicheverCellsTheyWait(int heavyCell, int lightCell, double each) {
        value = each;
        keep("light", lightCell, 40, 16, 9);
        keep("heavy", heavyCell, 40, 16, 9);

        assertShares(Map.of("heavy", 0.75, "light", 0.25));
    }

    @Test
    void aDepartmentsShareIsDividedAmongItsTeamsAndFollowsAnEdit() {
        TenantLimit tax = named("tax").parent("heavy").weight(2.0).build();
        TenantLimit audit = named("audit").parent("heavy").build();
        regions = new Regions(HEAVY, tax, audit);
        keep("light", Regions.EU, 40, 16, 9);
        keep("tax", Regions.EU, 40, 16, 9);
        keep("audit", Regions.EU, 40, 16, 9);
        assertShares(Map.of("tax", 0.5, "audit", 0.25, "light", 0.25));

        regions.setTenants(
                named("heavy").build(), tax, named("audit").weight(2.0).build());
        assertShares(Map.of("tax", 0.25, "audit", 0.5, "light", 0.25));
    }

    @Test
    void teamsShareTheirDepartmentsQuotaByWeight() {
        regions = new Regions(
                named("finance").maxCores(64.0).build(),
                HEAVY.toBuilder().parent("finance").build(),
                named("light").parent("finance").build());
        keep("light", Regions.EU, 20, 8, 9);
        keep("heavy", Regions.EU, 20, 8, 9);

        assertShares(Map.of("heavy", 0.75, "light", 0.25));
    }

    private void assertShares(Map<String, Double> shares) {
        assertShares(90, shares);
    }

    private void assertShares(int seconds, Map<String, Double> shares) {
        regions.stage.runFor(40);
        Map<String, Double> coreS = new TreeMap<>();
        for (int second = 0; second < seconds; second++) {
            regions.stage.runFor(1);
            held.forEach((tenant, cores) -> coreS.merge(tenant, cores, Double::sum));
        }
        double all = coreS.values().stream().mapToDouble(Double::doubleValue).sum();

        shares.forEach((tenant, share) -> assertThat(coreS.getOrDefault(tenant, 0.0) / all)
                .as(coreS.toString())
                .isCloseTo(share, withinPercentage(10)));
    }

    /** Each query that ends is followed by another. */
    private void keep(String tenant, int cell, int queries, double cores, double meanS) {
        for (int count = 0; count < queries; count++) {
            Query query = regions.pinned(cell, "eu0", cores)
                    .withTenant(tenant)
                    .withValue(value)
                    .withLeaseS(60)
                    .withMaxWaitS(3600);
            double runsS = meanS * random.nextDouble(0.9, 1.1);
            regions.stage.world.group(cell).leader().request(new Request.Submit(query, 3_600_000), answer -> {
                assertThat(((Answer.Recorded) answer).record().mayRun()).isTrue();
                held.merge(tenant, cores, Double::sum);
                regions.stage.world.scheduler().after(Scheduler.micros(runsS), () -> {
                    held.merge(tenant, -cores, Double::sum);
                    regions.stage
                            .world
                            .group(cell)
                            .leader()
                            .request(new Request.Complete(query.id(), null), done -> {});
                    keep(tenant, cell, 1, cores, meanS);
                });
            });
        }
    }
}
