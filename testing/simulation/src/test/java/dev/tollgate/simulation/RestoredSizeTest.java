package dev.tollgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Run;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Snapshot.ReplacedLease;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredSizeTest {
    /** Otherwise a checkpoint needs more heap than the replica had that wrote it. */
    @Test
    void replacedLeasesThatAreReadBackShareTheirNames() {
        Run run = new Run("t".repeat(1000), 1, 1, 1, 0);
        HeldLease lease = new HeldLease("old", Claims.NONE, 1, 1, 0, false, null, null, null, run, null);
        List<String> names = List.of("h".repeat(1000), "h".repeat(1000));
        byte[] stored = Binary.encode(new ReplacedLease(lease, "new", 0, names, null));

        ReplacedLease one = Binary.decode(stored, ReplacedLease.class);
        ReplacedLease other = Binary.decode(stored, ReplacedLease.class);
        assertThat(one.lease().run().tenant())
                .isEqualTo(run.tenant())
                .isSameAs(other.lease().run().tenant());
        assertThat(one.holderNames())
                .isEqualTo(names)
                .first()
                .isSameAs(other.holderNames().get(1));
    }
}
