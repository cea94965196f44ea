package dev.tollgate.simulation.faults;

import static dev.tollgate.model.TenantLimit.named;
import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.liveness.Agent;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gossip that lists only what has changed must tell a cell all that whole gossip would. */
class SparseGossipTest {
    private static final TenantLimit TAX = named("tax").parent("finance").build();

    @Test
    void aNewLeaderThatCannotBeHeardStillHearsTheOthers() {
        Regions regions = new Regions();
        World world = regions.stage.world;
        world.setTampering(new Tampering() {
            @Override
            public List<Message> heard(Message message) {
                return message instanceof Message.Gossip gossip && gossip.cell() == AP ? List.of() : List.of(message);
            }
        });
        world.group(AP).elect(1, 0);
        regions.stage.runFor(3);

        assertThat(world.group(AP).leader().heardFrom(NA)).isNotNull();
    }

    /** The last step stays within the dead band of what is not promised, so only the capacity shows it. */
    @Test
    void whatIsPromisedOfASiteIsToldAgainWhenItsLastWorkersComeBack() {
        Regions regions = new Regions();
        World world = regions.stage.world;
        for (long healthy : List.of(300_000L, 310_000L, Agent.FULLY_HEALTHY)) {
            world.setHealthyMillicores(0, healthy);
            regions.stage.runFor(0.8);

            for (int borrower : List.of(EU, AP)) {
                Message.Gossip heard = world.group(borrower).leader().heardFrom(NA);
                Message.Gossip whole = world.group(NA).leader().afresh(heard, borrower);
                assertThat(heard.asOwner().promised()).isEqualTo(whole.asOwner().promised());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"max_cores", "max_running"})
    void aTeamIsNotOverItsDepartmentsLimitForWhatACutOffCellHasReleased(String limit) {
        TenantLimit finance = limit.equals("max_cores")
                ? named("finance").maxCores(90.0).build()
                : named("finance").maxRunning(1).build();
        Regions regions = new Regions(finance, TAX);
        regions.move(NA, List.of(), List.of("finance"), null);
        String held =
                regions.admit(regions.pinned(EU, "eu0", 90).withTenant("tax").withMaxWaitS(5));
        regions.cutOff(EU);
        regions.complete(held);
        regions.stage.runFor(10);

        for (int asker : List.of(NA, AP)) {
            String site = regions.estate().site(4 * asker).name();
            assertThat(regions.reasonFor(regions.pinned(asker, site, 5).withTenant("tax")))
                    .isEqualTo(Reasons.UNREACHABLE);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {NA, AP})
    void itsDepartmentsGuaranteeIsNotCalledFullForWhatACutOffCellHasReleased(int asker) {
        Regions regions = new Regions(
                named("finance").guaranteedCores(Map.of("na1", 320.0)).build(), TAX);
        String held = regions.admit(regions.pinned(EU, "na1", 320).withTenant("tax"));
        regions.cutOff(EU);
        regions.complete(held);
        regions.stage.runFor(10);

        assertThat(regions.reasonFor(regions.pinned(asker, "na1", 320).withTenant("tax")))
                .isEqualTo(Reasons.UNREACHABLE);
    }
}
