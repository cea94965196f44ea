package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Amendment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The cell has a standing share of 50 cores. A query of 25 replaces one of 15, and comes on to the share only at a renewal.
 * Whether a further 20 then fit must not depend on whether the replica has restarted.
 */
class SharesOfALineTest {
    private final MemoryHistory history = new MemoryHistory();
    private Ledger ledger;
    private long seq;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineCountsForItsLargestQuery(boolean restarts) {
        renewAReplacementOnToTheShare(FeatureLevel.LATEST);
        assertThat(twentyMoreFit(restarts)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void atLevelThreeItCountsAsInARunningReplicaOfTheLastRelease(boolean restarts) {
        renewAReplacementOnToTheShare(FeatureLevel.THREE);
        assertThat(twentyMoreFit(restarts)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRaiseCountsItAnew(boolean restarts) {
        renewAReplacementOnToTheShare(FeatureLevel.THREE);
        apply(new Entry.Amend(new Amendment(ledger.snapshot().charter(), List.of()).raise(FeatureLevel.FOUR)));
        assertThat(twentyMoreFit(restarts)).isTrue();
    }

    private void renewAReplacementOnToTheShare(int featureLevel) {
        ClusterConfig config = new TwoCells(featureLevel, new TenantLimit("t", 100.0, null, null))
                .estate()
                .charter();
        ledger = new Ledger(Snapshot.founding(config, TwoCells.NA), history);
        ledger.apply(Batch.opening(1, 0));
        int quota = ledger.books().estate().resourceIndex(Resource.coreQuotaName("t"));
        apply(new Entry.Lent(quota, TwoCells.NA, 100_000));
        apply(new Entry.OpenShares(config.version(), List.of(quota)));
        admit("other", 30, null);
        admit("old", 15, null);
        assertThat(admit("new", 25, "old").onShare()).isFalse();
        apply(new Entry.Complete("other", null));
        assertThat(apply(new Entry.Renew("new")).held().get(0).onShare()).isTrue();
    }

    private boolean twentyMoreFit(boolean restarts) {
        if (restarts) {
            ledger = new Ledger(ledger.snapshot(), history);
        }
        return admit("short", 20, null).onShare();
    }

    private Snapshot.HeldLease admit(String id, int cores, String replaces) {
        Entry.Admit admit = TwoCells.admit(id, "iad", cores, 100, replaces, 0);
        return apply(new Entry.Admit(admit.query().withTenant("t"), admit.decision()))
                .held()
                .get(0);
    }

    private Applied apply(Entry entry) {
        return ledger.apply(new Batch(1, ++seq, 0, List.of(entry)));
    }
}
