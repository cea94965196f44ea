package dev.tollgate.spare.sites;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under the company are finance, with tax and payroll, and legal. Each query wants cores at site a, where 60 of tax's are idle. */
class LendingTest {
    private static final TenantTree TREE = new TenantTree(new Topology(
            List.of(new Site("a", "r", 1, 100)),
            List.of(),
            List.of(
                    tenant("company", null),
                    tenant("finance", "company"),
                    tenant("legal", "company"),
                    tenant("tax", "finance"),
                    tenant("payroll", "finance"))));
    /** The best rank first. */
    private static final List<String> CLAIMANTS = List.of("outsider", "legal", "payroll", "tax");

    private final TwoSites world = new TwoSites();

    /** Beside what it is lent, each has an equal part of a quarter of the rest. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "its own tenant is first, 100 100 100 100, 32.5 2.5 2.5 62.5",
        "a sibling has what its tenant leaves, 100 100 100 20, 35 2.5 42.5 20",
        "a cousin has what the siblings leave, 100 100 10 20, 37.5 32.5 10 20",
        "anyone has what the family leaves, 100 5 10 20, 65 5 10 20"
    })
    void anIdleGuaranteeGoesToTheNearestThatWantsIt(String name, String wanted, String expected) {
        world.agents.values().forEach(agent -> agent.useTenants(TREE));
        world.idleGuarantees.put("tax", 60_000L);
        for (int rank = 0; rank < CLAIMANTS.size(); rank++) {
            world.tenant = CLAIMANTS.get(rank);
            world.hold(world.tenant, "x", 1 + rank, 0, Map.of("a", (long) (1000 * numbers(wanted)[rank])));
        }

        world.run(SpareTimes.TAKE_BACK);

        assertThat(CLAIMANTS.stream()
                        .mapToDouble(id -> world.lastAnswer(id).cores().get("a"))
                        .toArray())
                .as(name)
                .containsExactly(numbers(expected), within(0.01));
    }

    private static double[] numbers(String text) {
        return Stream.of(text.split(" ", -1)).mapToDouble(Double::parseDouble).toArray();
    }

    private static TenantLimit tenant(String name, String parent) {
        return new TenantLimit(name, null, null, null)
                .toBuilder().parent(parent).build();
    }
}
