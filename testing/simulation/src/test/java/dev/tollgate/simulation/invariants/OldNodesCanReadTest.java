package dev.tollgate.simulation.invariants;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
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
}
