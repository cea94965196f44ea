package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Entry;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.simulation.invariants.DecisionsNeverChange;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchivesTest {
    @Test
    void cellsThatForgetArchivedIdsKeepEveryPromise() {
        long marks = LongStream.rangeClosed(1, Long.getLong("archive.seeds", 25))
                .map(seed -> Simulation.archiving(seed).run(null).counts().getOrDefault("record Archived", 0L))
                .sum();
        assertThat(marks).isGreaterThan(100);
    }

    @Test
    void anIndexThatLacksArchivedIdsIsCaught() {
        assertCaught(new Tampering() {
            @Override
            public boolean indexes(String id) {
                return false;
            }
        });
    }

    @Test
    void aCancellationOfAnArchivedIdIsCaught() {
        assertCaught(PlantedBugs.inEntries(entry -> entry instanceof Entry.Complete end && end.actual() == null
                ? new Entry.Cancel(end.id(), end.holder())
                : entry));
    }

    private static void assertCaught(Tampering bug) {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, 200)
                        .forEach(seed -> Simulation.archiving(seed).runWith(bug, DecisionsNeverChange.class)))
                .hasMessageContaining("was decided twice");
    }
}
