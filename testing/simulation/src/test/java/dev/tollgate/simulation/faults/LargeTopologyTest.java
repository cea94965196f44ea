package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.EU;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Message;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.Tampering;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeTopologyTest {
    private final Regions regions = new Regions();

    /** Each copy takes about a second on a slow link, and holds up the gossip behind it. */
    @Test
    void aCellThatIsSlowToTakeItUpIsSentFewCopiesButStillGetsIt() {
        AtomicInteger copies = new AtomicInteger();
        regions.stage.world.setTampering(new Tampering() {
            @Override
            public Message.Gossip said(Message.Gossip gossip) {
                if (gossip.charter() != null && gossip.cell() == Regions.NA) {
                    copies.incrementAndGet();
                }
                return gossip;
            }
        });
        regions.stage.world.group(EU).leader().setHearsMessages(false);

        regions.setTenants(IntStream.range(0, 500)
                .mapToObj(number -> Regions.withDailyBudget(number + "x".repeat(990), 1))
                .toArray(TenantLimit[]::new));

        assertThat(copies.get()).as("copies in 3 s, to two cells").isBetween(2, 5);
        regions.stage.world.group(EU).leader().setHearsMessages(true);
        regions.stage.runFor(2);
        assertThat(regions.stage.world.group(EU).books().estate().charter())
                .isEqualTo(regions.estate().charter());
    }
}
