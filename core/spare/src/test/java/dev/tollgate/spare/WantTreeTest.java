package dev.tollgate.spare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The running sums must give what dividing among all tenants gives. */
class WantTreeTest {
    @Test
    void partsAndLoansAreThoseOfDividingAfresh() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            RandomTenants tenants = RandomTenants.of(random, 1 + random.nextInt(40), seed % 4 > 0);
            WantTree weighted = new WantTree(tenants.tree());
            WantTree lending = new WantTree(tenants.tree());
            Map<String, Double> wants = new HashMap<>();
            Map<String, Long> idle = new HashMap<>();
            for (int step = 0; step < 200; step++) {
                String tenant = tenants.any(random);
                long wanted = amount(random);
                long more = wanted - wants.getOrDefault(tenant, 0.0).longValue();
                wants.put(tenant, (double) wanted);
                weighted.addWanted(tenant, more);
                lending.addWanted(tenant, more);
                if (random.nextInt(3) == 0) {
                    String owner = tenants.anyListed(random);
                    long amount = amount(random);
                    idle.put(owner, amount);
                    lending.setIdle(owner, amount);
                }

                String asker = tenants.any(random);
                long spare = random.nextInt(1 << random.nextInt(17));
                Map<String, Double> greedy = new HashMap<>(wants);
                greedy.put(asker, (double) spare);
                assertThat(weighted.partOf(asker, spare))
                        .as("part, seed %d, step %d", seed, step)
                        .isCloseTo(
                                PlainWeights.byWeight((double) spare, greedy, tenants.tree())
                                        .get(asker),
                                within(1e-3));
                assertThat(lending.loanOf(asker, spare))
                        .as("loan, seed %d, step %d", seed, step)
                        .isCloseTo(
                                IdleGuarantees.lend(idle, greedy, spare, tenants.tree())
                                        .getOrDefault(asker, 0.0),
                                within(1e-3));
            }
        }
    }

    /** Often nothing, and often equal to another. */
    private static long amount(Random random) {
        return random.nextBoolean() ? 500L * random.nextInt(3) : random.nextInt(3000);
    }
}
