package dev.tollgate.simulation.invariants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Estate;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.world.World;
import dev.tollgate.simulation.ThreeContinents;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OldNodesCanReadTest {
    @Test
    void aRecordThatTheLastReleaseLacksIsCaughtBeforeTheLevelHasRisen() {
        OldNodesCanRead check = new OldNodesCanRead(Set.of("Entry$Barrier"));
        check.proposed(null, new Batch(1, 1, 0, List.of(new Entry.Barrier())));

        assertThatThrownBy(() ->
                        check.proposed(null, new Batch(1, 2, 0, List.of(new Entry.Barrier(), new Entry.Renew("q")))))
                .isInstanceOf(Violation.class);
    }

    @Test
    void everySeedIsChecked() {
        World world = new World(Estate.of(ThreeContinents.TOPOLOGY), Policies.named(Policies.DEFAULT));
        assertThat(Invariant.all(world)).hasAtLeastOneElementOfType(OldNodesCanRead.class);
    }
}
