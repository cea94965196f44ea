package dev.tollgate.admission.waiting;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RankedQueueTest {
    private final Map<String, Double> runningWork = new HashMap<>();
    private long offersWeighed;
    private final FairOrder order = new FairOrder(attempt -> {
        offersWeighed++;
        return attempt.cores + runningWork.getOrDefault(attempt.query.tenant(), 0.0);
    });
    private final RankedQueue queue = new RankedQueue(order);
    private long arrivals;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 17, 200})
    void theFirstIsAlwaysTheFirstOfTheFairOrder(int tenants) {
        Random random = new Random(tenants);
        List<Attempt> waiting = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            String tenant = "t" + random.nextInt(tenants);
            switch (waiting.isEmpty() ? 0 : random.nextInt(step % 2000 < 1000 ? 7 : 5)) {
                case 1, 2 -> waiting.remove(serveFirst());
                case 3 -> {
                    Attempt gone = waiting.remove(random.nextInt(waiting.size()));
                    queue.remove(gone);
                    order.setAside(gone);
                }
                case 4 -> {
                    runningWork.put(tenant, (double) random.nextInt(5));
                    order.offersChanged(tenant);
                }
                default -> waiting.add(join(tenant, 1 + random.nextInt(3), 1 + random.nextInt(3)));
            }
            Map<String, Attempt> heads = new HashMap<>();
            waiting.forEach(
                    one -> heads.merge(one.query.tenant(), one, BinaryOperator.minBy(FairOrder.WITHIN_A_TENANT)));
            assertThat(queue.first())
                    .isSameAs(heads.values().stream()
                            .reduce((one, other) -> order.goesBefore(one, other) ? one : other)
                            .orElse(null));
        }
    }

    @Test
    void aTurnDoesNotWeighEveryTenantsOffer() {
        for (int query = 0; query < 20_000; query++) {
            join("t" + query % 10_000, 1 + query % 7, 1 + query % 11);
        }
        serveFirst();
        offersWeighed = 0;
        for (int turn = 0; turn < 1000; turn++) {
            serveFirst();
        }
        assertThat(offersWeighed / 1000).isLessThan(500);
    }

    private Attempt join(String tenant, double value, double cores) {
        Query query = Query.of("q" + ++arrivals, 1, List.of(Input.of(List.of("a"), 0, cores)));
        Attempt attempt = new Attempt(query.withTenant(tenant), value, 60, arrivals, false);
        order.join(attempt);
        queue.add(attempt);
        return attempt;
    }

    private Attempt serveFirst() {
        Attempt first = queue.first();
        queue.remove(first);
        order.hadTurn(first);
        order.leave(first);
        return first;
    }
}
