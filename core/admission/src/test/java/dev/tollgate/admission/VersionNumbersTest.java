package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.leader.Leader;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No two configurations get one version, from the leaders of two cells. */
class VersionNumbersTest {
    private static final Topology TOPOLOGY =
            new Topology(List.of(new Site("s0", "r0", 1, 10), new Site("s1", "r1", 1, 10)), List.of());
    private static final ClusterConfig FIRST = ClusterConfig.found(TOPOLOGY, CellLayout.of(TOPOLOGY, 2, 3));

    private final Ledger[] ledgers = new Ledger[2];
    private final Leader[] leaders = new Leader[2];
    private final Deque<Runnable> underWay = new ArrayDeque<>();
    private long now;
    private long overrides = 1;
    private final List<Entry> proposed = new ArrayList<>();

    @Test
    void versionsJumpOnceEveryRestoredCellHasBeenHeard() {
        start(0, FIRST);
        assertThat(ask(0, new Request.Amend(TOPOLOGY.withAdmissionUsd(5.0), 1))).isInstanceOf(Answer.Unavailable.class);

        start(1, FIRST);

        assertThat(versionAt(0)).isGreaterThan(9_999_999_999L).isEqualTo(versionAt(1));
        assertThat(ask(0, new Request.Amend(TOPOLOGY.withAdmissionUsd(5.0), versionAt(0))))
                .isInstanceOf(Answer.Synced.class);
    }

    @Test
    void aSuccessorsVersionsJumpThoughItsPredecessorWasRestoredAsOften() {
        ClusterConfig inherited = new Amendment(FIRST, List.of()).renumber(1, 0);
        ClusterConfig own = new Amendment(inherited, List.of("r0")).edit(TOPOLOGY);
        start(1, own);

        assertThat(ask(1, new Request.Fence("r0"))).isInstanceOf(Answer.Synced.class);

        assertThat(versionAt(1)).isGreaterThan(own.version() + 1_000_000).isEqualTo(versionAt(1));
    }

    @Test
    void aRestoredBackupOfAnOlderReleaseDoesNotGoOnFromItsVersion() {
        ClusterConfig old = new Amendment(FIRST, List.of()).raise(FeatureLevel.THREE);
        start(0, old);
        start(1, old);

        ask(0, new Request.Amend(TOPOLOGY.withAdmissionUsd(5.0), old.version()));

        assertThat(versionAt(0)).as("the version after a restore").isGreaterThan(old.version() + 100_000);
        assertThat(ask(0, new Request.Amend(TOPOLOGY.withAdmissionUsd(6.0), versionAt(0))))
                .isInstanceOf(Answer.Synced.class);
        assertThat(versionAt(1)).isEqualTo(versionAt(0));
    }

    /** The last release cannot even read a raise that the ledger has refused. */
    @Test
    void noRaiseOfTheLevelIsLoggedBehindAChangeThatIsUnderWay() {
        overrides = 0;
        ClusterConfig old = new Amendment(FIRST, List.of()).raise(FeatureLevel.LATEST - 1);
        start(0, old);
        start(1, old);
        Request raise = new Request.RaiseFeatureLevel(FeatureLevel.LATEST);

        leaders[0].request(new Request.Amend(TOPOLOGY.withAdmissionUsd(5.0), old.version()), answer -> {}, now);
        Answer early = ask(0, raise);

        assertThat(proposed)
                .noneMatch(entry ->
                        entry instanceof Entry.Amend amend && amend.charter().featureLevel() == FeatureLevel.LATEST);
        assertThat(early).isInstanceOf(Answer.Unavailable.class);
        assertThat(((Answer.Synced) ask(0, raise)).charter().featureLevel()).isEqualTo(FeatureLevel.LATEST);
    }

    private void start(int cell, ClusterConfig config) {
        MemoryHistory history = new MemoryHistory();
        ledgers[cell] = new Ledger(Snapshot.founding(config, cell), history);
        Outbox outbox = new Outbox() {
            @Override
            public void propose(Batch batch) {
                proposed.addAll(batch.entries());
                underWay.add(() -> leaders[cell].applied(ledgers[cell].apply(batch), now));
            }

            @Override
            public void sendToCell(int other, Message.Gossip gossip) {
                if (leaders[other] != null) {
                    underWay.add(() -> leaders[other].receive(gossip, now));
                }
            }

            @Override
            public void sendToSite(String site, Message.Probe probe) {}

            @Override
            public long overrides() {
                return overrides;
            }
        };
        leaders[cell] = new Leader(
                ledgers[cell].apply(Batch.opening(1, 0)), "leader", history, FirstCopyPricing.POLICY, outbox, now);
        settle();
    }

    private long versionAt(int cell) {
        return ((Answer.Synced) ask(cell, new Request.Sync())).charter().version();
    }

    private Answer ask(int cell, Request request) {
        List<Answer> answers = new ArrayList<>();
        leaders[cell].request(request, answers::add, now);
        settle();
        return answers.get(0);
    }

    private void settle() {
        for (int step = 0; step < 100; step++) {
            now += 50_000;
            Stream.of(leaders).filter(leader -> leader != null).forEach(leader -> leader.advance(now, 0));
            for (int left = underWay.size(); left > 0; left--) {
                underWay.remove().run();
            }
        }
    }
}
