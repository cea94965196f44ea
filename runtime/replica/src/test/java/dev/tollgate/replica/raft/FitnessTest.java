package dev.tollgate.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.raft.PeerStatus.Vitals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FitnessTest {
    private static final long STEP_MS = 250;
    private static final long[] QUICK = {0, 0, 0, 0};

    private final Fitness fitness = new Fitness(0);
    private long nowMs;

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            alone with a slow disk           | 5 | 600 | 0 0 0 0         | true
            one other is slow too            | 5 | 600 | 0 0 0 600       | true
            one other is dead                | 5 | 600 | 0 0 0           | true
            a majority needs a slow one      | 5 | 600 | 0 0 600 600     | false
            a majority needs this one        | 5 | 600 | 0 0             | false
            all are slow                     | 5 | 800 | 400 400 400 400 | false
            all are loaded, and this most    | 5 | 100 | 20 20 20 20     | false
            slower by too little to matter   | 5 | 20  | 0 0 0 0         | false
            one of three                     | 3 | 80  | 0 0             | true
            one of three, and another is out | 3 | 80  | 0               | false
            """)
    void aReplicaIsSlowOnlyIfAMajorityWouldDoFarBetter(
            String name, int voters, long delayMs, String others, boolean slow) {
        List<Vitals> vitals = List.of(others.split(" ")).stream()
                .map(delay -> new Vitals(Long.parseLong(delay), false, Map.of()))
                .toList();
        fitness.review(delayMs, vitals, voters, Fitness.CONFIRM_MS);
        assertThat(fitness.isSlow()).isEqualTo(slow);
        assertThat(fitness.isUnfit()).isEqualTo(slow);
    }

    @Test
    void hiccupsDoNotAddUp() {
        for (int hiccup = 0; hiccup < 20; hiccup++) {
            live(Fitness.CONFIRM_MS - STEP_MS, 2000);
            assertThat(fitness.isUnfit()).isFalse();
            live(STEP_MS, 0);
        }
    }

    @Test
    void aFollowerIsFitAsSoonAsItIsQuick() {
        live(10_000, 600);
        assertThat(restMs()).isEqualTo(STEP_MS);
    }

    @Test
    void eachLeadThatIsGivenUpDoublesTheRestUntilALongGoodSpell() {
        List<Long> restsMinutes = new ArrayList<>();
        for (int bout = 0; bout < 9; bout++) {
            live(bout == 8 ? Fitness.FORGIVEN_MS : 15_000, 0);
            live(5000, 600);
            fitness.gaveUpTheLead(nowMs);
            live(10_000, 600);
            fitness.gaveUpTheLead(nowMs);
            restsMinutes.add(restMs() / 60_000);
        }
        assertThat(restsMinutes).containsExactly(1L, 2L, 4L, 8L, 16L, 32L, 60L, 60L, 1L);
    }

    @Test
    void aDiskThatIsSlowOnAndOffStaysUnfit() {
        live(5000, 600);
        fitness.gaveUpTheLead(nowMs);
        for (int bout = 0; bout < 20; bout++) {
            live(Fitness.FIRST_REST_MS - 10_000, 0);
            assertThat(fitness.isUnfit()).isTrue();
            live(5000, 600);
        }
    }

    @Test
    void theHeirIsTheFitReplicaThatIsNearestToAMajorityOfTheQuick() {
        Map<String, Vitals> others = new HashMap<>(Map.of(
                "iad", new Vitals(0, false, Map.of("ord", 18L, "dfw", 30L, "sjc", 66L, "lon", 76L)),
                "dfw", new Vitals(0, false, Map.of("ord", 22L, "iad", 30L, "sjc", 38L, "lon", 106L)),
                "sjc", new Vitals(0, false, Map.of("ord", 48L, "iad", 66L, "dfw", 38L, "lon", 142L)),
                "lon", new Vitals(0, false, Map.of())));
        List<String> candidates = List.of("lon", "iad", "dfw", "sjc", "silent");
        assertThat(Fitness.heir(candidates, others, 5)).contains("dfw");

        others.put("dfw", new Vitals(0, true, others.get("dfw").roundTripsMs()));
        assertThat(Fitness.heir(candidates, others, 5)).contains("iad");
        assertThat(Fitness.heir(List.of("dfw", "silent"), others, 5)).isEmpty();
    }

    private void live(long millis, long delayMs) {
        List<Vitals> others = LongStream.of(QUICK)
                .mapToObj(delay -> new Vitals(delay, false, Map.of()))
                .toList();
        for (long untilMs = nowMs + millis; nowMs < untilMs; ) {
            nowMs += STEP_MS;
            fitness.review(delayMs, others, 5, nowMs);
        }
    }

    private long restMs() {
        long fromMs = nowMs;
        while (fitness.isUnfit()) {
            live(STEP_MS, 0);
        }
        return nowMs - fromMs;
    }
}
