package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.requests.MemoryBudget;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.Planner;
import dev.tollgate.pricing.baselines.FixedPricing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tenants share a leader with nothing configured. A plan for a tenant whose name begins with "heavy" takes 20 ms. */
class FairnessTest {
    private final OneCell cell =
            new OneCell(new Topology(List.of(new Site("a", "r", 1000, 100)), List.of()), FixedPricing.free(estate -> {
                Planner planner = FirstCopyPricing.POLICY.start(estate, 0).newPlanner();
                return (query, value, room) -> {
                    spend(query.tenant().startsWith("heavy") ? 20_000 : 20);
                    return planner.plan(query, value, room);
                };
            }));

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false"})
    void aFloodOfSlowPlansDelaysAndShedsOnlyItsOwnTenant(int floods, boolean quotes) {
        for (int i = 0; i < 2000; i++) {
            Query heavy = query("heavy" + i, "heavy" + i % floods, 1);
            if (quotes) {
                cell.at(i * 0.005, () -> cell.leader.request(new Request.Quote(heavy), unheard -> {}, cell.now()));
            } else {
                cell.submit(i * 0.005, heavy, 1);
            }
        }
        IntStream.range(0, 500).forEach(i -> cell.submit(i * 0.02, query("light" + i, "light", 1), 1));
        cell.runUntil(30);

        assertThat(IntStream.range(0, 500)).allSatisfy(i -> {
            assertThat(cell.results.get("light" + i).outcome()).isEqualTo("admit");
            assertThat(cell.results.get("light" + i).atS() - i * 0.02).isLessThan(0.15);
        });
        assertThat(cell.results.values().stream().anyMatch(one -> one.answer() instanceof Answer.Overloaded))
                .isEqualTo(!quotes);
    }

    @Test
    void aTenantsWaitingQueriesLeaveRoomForOthersAndForItsOwnPromptOnes() {
        MemoryBudget memory = new MemoryBudget(LeaseMemory.UNBOUNDED, () -> 0, any -> 0, any -> 0);
        Attempt hog = new Attempt(query("q", "hog", 1), 1, 60, 0, false);
        assertThat(IntStream.range(0, 200_000).filter(i -> memory.tryAdd(hog)).count())
                .isEqualTo(100_000);
        assertThat(memory.tryAdd(new Attempt(query("q", "other", 1), 1, 60, 0, false)))
                .isTrue();
        assertThat(memory.tryAdd(new Attempt(query("q", "hog", 1), 1, 0, 0, false)))
                .isTrue();
    }

    @Test
    void aTenantsLeasesAndUndecidedQueriesTogetherLeaveRoomForOthersAndForReplacements() {
        LeaseMemory leases = new LeaseMemory() {
            @Override
            public long freeBytes() {
                return 200L * MemoryBudget.ORDINARY_BYTES;
            }

            @Override
            public long bytesOf(String tenant) {
                return tenant.equals("hog") ? 700L * MemoryBudget.ORDINARY_BYTES : 0;
            }
        };
        MemoryBudget memory = new MemoryBudget(leases, () -> 0, any -> 0, any -> 0);
        Query more = query("q", "hog", 1);
        assertThat(IntStream.range(0, 1000).filter(i -> memory.tryAdd(new Attempt(more, 1, 60, 0, false))))
                .hasSize(100);
        assertThat(memory.tryAdd(new Attempt(more, 1, 0, 0, false))).isFalse();
        assertThat(memory.tryAdd(new Attempt(more.withReplaces("old"), 1, 0, 0, false)))
                .isTrue();
        assertThat(memory.tryAdd(new Attempt(more.withTenant("other"), 1, 0, 0, false)))
                .isTrue();

        MemoryBudget unheard = new MemoryBudget(leases, () -> 380_000, any -> 380_000, any -> 0);
        assertThat(unheard.tryAdd(new Attempt(more.withReplaces("old"), 1, 0, 0, false)))
                .isFalse();
        assertThat(unheard.tryAdd(new Attempt(more.withTenant("other"), 1, 0, 0, false)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 10, 100})
    void howeverManyPressSomeIsLeftForANewcomer(int tenants) {
        FairShare slots = FairShare.givingOneTenant(50_000);
        long taken = IntStream.range(0, 200_000)
                .filter(i -> slots.tryTake("t" + i % tenants, 1))
                .count();

        assertThat(taken).isBetween(50_000L, 56_250L);
        assertThat(IntStream.range(0, 50)).allMatch(i -> slots.tryTake("newcomer", 1));
        assertThat(slots.tryTake("t0", 1)).isFalse();
    }

    private void spend(long micros) {
        cell.stopwatch += micros;
    }

    private static Query query(String id, String tenant, double cores) {
        return Query.of(id, 10, List.of(Input.of(List.of("a"), 1, cores))).withTenant(tenant);
    }
}
