package dev.tollgate.spare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Running rigid work counts against its tenant's part of a site of 100 cores. */
class RigidPartsTest {
    private final Spare<String> spare = new Spare<>();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a quarter by weight, 3, 0, 2, 2",
        "the same at the best rank, 3, 0, 0.5, 2",
        "a guarantee and an eighth of the rest, , 10000, 2, 2",
        "an eighth, , 0, 2, 1"
    })
    void aTenantStartsOnlyTheJobsThatFitItsPart(String name, Double weight, long idle, double rank, int expected) {
        setUp(weight);
        spare.setIdleGuarantees(idle == 0 ? Map.of() : Map.of("light", idle));
        Spare<String>.Share heavy = spare.join("all", "heavy", 100_000, 0, 1);
        int started = 0;
        for (int job = 0; job < 10; job++) {
            heavy.use(heavy.offer());
            started += start(10_000, rank) ? 1 : 0;
        }
        assertThat(started).as(name).isEqualTo(expected);
    }

    @Test
    void theOthersDivideWhatIsLeftBesideRigidWorkThatCameFirst() {
        setUp(3.0);
        assertThat(start(80_000, 1)).isTrue();
        List<Spare<String>.Share> others = List.of(
                spare.join("q1", "loud", 100_000, 0, 1),
                spare.join("q2", "heavy", 100_000, 0, 2),
                spare.join("q3", "modest", 2000, 0, 3));
        others.forEach(share -> share.use(1));

        assertThat(others.stream().mapToDouble(Spare.Share::offer).toArray())
                .containsExactly(new double[] {0.045, 0.135, 1}, within(0.002));
    }

    private void setUp(Double weight) {
        spare.setRoom(100_000, 0);
        spare.setTenants(new TenantTree(new Topology(
                List.of(new Site("a", "r", 1, 100)),
                List.of(),
                List.of(
                        TenantLimit.named("heavy").weight(weight).build(),
                        TenantLimit.named("light").build()))));
    }

    private boolean start(long need, double rank) {
        RigidJob<String> job = new RigidJob<>("job", 1);
        job.add("a", spare, spare.join("job", "light", need, 0, rank), need);
        return job.waitsFor() == null && job.grant() == null && job.run() == null;
    }
}
