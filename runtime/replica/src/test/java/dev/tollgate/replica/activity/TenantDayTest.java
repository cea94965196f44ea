package dev.tollgate.replica.activity;

import static dev.tollgate.model.ActivityView.SLOTS;
import static dev.tollgate.model.ActivityView.SLOT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TenantDayTest {
    @Test
    @KnownBug("NEW5360")
    void aCheckpointCopiesOnlyTheSlotsThatHaveChanged() {
        TenantDay day = new TenantDay(new TenantDay.Stored("t", 0, List.of()));
        IntStream.range(0, SLOTS).forEach(slot -> day.admitted(slot * SLOT_MS, 1));
        List<TenantDay.Slot> first = day.stored().slots();

        day.admitted((SLOTS - 1) * SLOT_MS, 1);

        assertThat(day.stored().slots())
                .filteredOn(slot -> !first.contains(slot))
                .hasSize(1);
    }
}
