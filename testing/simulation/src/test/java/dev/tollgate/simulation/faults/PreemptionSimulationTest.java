package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.FloorsAreKept;
import dev.tollgate.spare.sites.CellReservations;
import dev.tollgate.spare.sites.SpareMessage.Claim;
import dev.tollgate.spare.sites.SpareMessage.Claims;
import dev.tollgate.spare.sites.SpareMessage.Rigid;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PreemptionSimulationTest {
    private static final int SEEDS = Integer.getInteger("preemption.seeds", 30);

    @Test
    void everyPromiseHoldsBesidePreemptibleWork() {
        long checked = LongStream.range(0, SEEDS)
                .filter(PreemptionSimulationTest::stopsTheLeastWork)
                .count();

        assertThat(checked).isGreaterThan(SEEDS / 2);
    }

    @Test
    void aSiteThatStopsTheMostValuableFirstIsCaught() {
        assertCaught(LeastWorkIsStopped.class, rigid -> new Rigid(1 / (1 + rigid.value()), rigid.running()));
    }

    @Test
    void aSiteThatSlowsRigidWorkIsCaught() {
        assertCaught(FloorsAreKept.class, rigid -> null);
    }

    @Test
    void aSiteThatCountsEachReservationTwiceIsCaught() {
        Tampering bug = new SpareTampering() {
            /** With the bug from the start, {@link SpareIsHandedOut} ends nearly every seed before this check begins. */
            private boolean checkHasBegun;

            @Override
            public Claims claimed(Claims all) {
                checkHasBegun |= all.claims().stream().anyMatch(one -> one.id().startsWith("steady"));
                return all;
            }

            @Override
            public CellReservations reported(CellReservations report) {
                if (!checkHasBegun) {
                    return report;
                }
                Map<String, Long> reserved = new TreeMap<>();
                report.reserved().forEach((name, amount) -> reserved.put(name, 2 * amount));
                return new CellReservations(report.cell(), report.epoch(), report.stamp(), reserved, report.asOwner());
            }
        };
        assertCaught(NoNeedlessStops.class, bug);
    }

    private static boolean stopsTheLeastWork(long seed) {
        try {
            return Simulation.preempting(seed).run(null).counts().containsKey(LeastWorkIsStopped.CHECKED);
        } catch (RuntimeException | AssertionError fault) {
            throw new AssertionError("seed " + seed + ": " + fault, fault);
        }
    }

    private static void assertCaught(Class<?> checker, Function<Rigid, @Nullable Rigid> change) {
        Tampering bug = new SpareTampering() {
            @Override
            public Claims claimed(Claims all) {
                List<Claim> changed = all.claims().stream()
                        .map(one -> one.rigid() == null
                                ? one
                                : new Claim(
                                        one.id(),
                                        one.tenant(),
                                        one.rank(),
                                        one.floor(),
                                        one.needs(),
                                        one.usable(),
                                        one.awaitsOffers(),
                                        change.apply(one.rigid())))
                        .toList();
                return new Claims(all.sentAt(), changed, all.watched(), all.ended());
            }
        };
        assertCaught(checker, bug);
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.range(0, 100)
                        .anyMatch(seed -> PlantedBugsTest.catches(Simulation.preempting(seed), checker, bug)))
                .isTrue();
    }
}
