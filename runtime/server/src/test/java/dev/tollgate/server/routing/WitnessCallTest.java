package dev.tollgate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Binary;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.server.routing.WitnessCall.Memory;
import dev.tollgate.transport.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cell has the sites a, b and c. Each has an agent of the same name, and so has another cell's site, far. */
class WitnessCallTest {
    private static final List<NodeConfig.Peer> NODES = Stream.of("a", "b", "c", "far")
            .map(site -> new NodeConfig.Peer(site, NodeConfig.Role.AGENT, site, null, "127.0.0.1:1", null, null))
            .toList();

    private static final long TIME_IS_UP = WitnessCall.WAIT_AFTER_RESTARTS_MS;

    private final WitnessCall call = new WitnessCall();

    @Test
    void silenceIsNotEnoughNorIsANodeThatRestartedWithTheCell() {
        assertThat(hearing(0)).isEqualTo(Hearing.NOT_YET);
        assertThat(hearing(TIME_IS_UP)).isEqualTo(Hearing.ASKED);

        call.heard("a", Memory.NONE);

        assertThat(hearing(TIME_IS_UP)).isEqualTo(Hearing.ASKED);
    }

    @Test
    void oneThatRemembersIsEnoughOnceTheOthersHaveHadTheirTime() {
        call.heard("far", Memory.LIVE);

        assertThat(hearing(0)).isEqualTo(Hearing.NOT_YET);
        assertThat(hearing(WitnessCall.WAIT_MS)).isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void aSlowNodeIsAwaitedIfAllThatAnswerHaveRestarted() {
        Stream.of("a", "b", "c").forEach(node -> call.heard(node, Memory.STORED));

        assertThat(hearing(20_000)).isEqualTo(Hearing.ASKED);
        assertThat(call.hearing(NODES, Optional.empty(), 20_000)).isEqualTo(Hearing.ASKED);

        call.heard("far", Memory.STORED);

        assertThat(hearing(20_000)).isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void ifAllAnswerNothingIsAwaited() {
        NODES.forEach(node -> call.heard(node.name(), Memory.NONE));

        assertThat(hearing(0)).isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void aSilentNodeIsAwaitedWhileItIsTheOnlyOneThatMayRemember() {
        Stream.of("a", "b", "far").forEach(node -> call.heard(node, Memory.NONE));

        assertThat(hearing(TIME_IS_UP)).isEqualTo(Hearing.ASKED);
    }

    @Test
    void afterAPowerFailureADeadMachineIsNotAwaitedOnceHalfOfTheSitesHaveToldWhatTheyStored() {
        call.heard("a", Memory.STORED);
        call.heard("far", Memory.STORED);
        assertThat(hearing(TIME_IS_UP)).isEqualTo(Hearing.ASKED);

        call.heard("b", Memory.STORED);
        assertThat(hearing(TIME_IS_UP)).isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void norIsAnotherCellsNode() {
        Stream.of("a", "b", "c").forEach(node -> call.heard(node, Memory.NONE));

        assertThat(hearing(TIME_IS_UP)).isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void aCellWithNoSiteOfItsOwnCountsAll() {
        assertThat(call.hearing(NODES, notOwn("a", "b", "c", "far"), TIME_IS_UP))
                .isEqualTo(Hearing.ASKED);
    }

    @Test
    void inheritedSitesCountIfTheyAnswer() {
        Stream.of("a", "b").forEach(node -> call.heard(node, Memory.STORED));

        assertThat(hearingWithTwoInherited()).isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void andAreNotAwaitedIfTheyAreDark() {
        assertThat(hearingWithTwoInherited()).isEqualTo(Hearing.ASKED);

        call.heard("c", Memory.STORED);

        assertThat(hearingWithTwoInherited()).isEqualTo(Hearing.ENOUGH);
    }

    private Hearing hearingWithTwoInherited() {
        return call.hearing(
                NODES, Optional.of(new OtherSites.Names(Set.of("far"), Set.of("far", "a", "b"))), TIME_IS_UP);
    }

    @Test
    void aLostCellsReplicaAtOneOfTheSitesIsNotAwaited() {
        NodeConfig.Peer lost =
                new NodeConfig.Peer("lost", NodeConfig.Role.REPLICA, "a", "sa", "127.0.0.1:1", "127.0.0.1:2", null);
        Stream.of("a", "b", "c").forEach(node -> call.heard(node, Memory.NONE));

        assertThat(call.hearing(Stream.concat(NODES.stream(), Stream.of(lost)).toList(), notOwn("far"), TIME_IS_UP))
                .isEqualTo(Hearing.ENOUGH);
    }

    @Test
    void aCellThatIsNotYetUpgradedWaitsForOneAgent() {
        assertThat(call.hearing(NODES, Optional.empty(), TIME_IS_UP)).isEqualTo(Hearing.ASKED);

        call.heard("a", Memory.NONE);

        assertThat(call.hearing(NODES, Optional.empty(), 0)).isEqualTo(Hearing.NOT_YET);
        assertThat(call.hearing(NODES, Optional.empty(), TIME_IS_UP)).isEqualTo(Hearing.ENOUGH);
    }

    /** The machines that answer may have been rolled back whole. They say just what they would after a power failure. */
    @Test
    void aSilentNodeIsAwaitedForTheWholeWaitThoughTheOthersHaveStoredSomething() {
        Stream.of("a", "b", "far").forEach(node -> call.heard(node, Memory.STORED));

        assertThat(hearing(TIME_IS_UP - 1)).isEqualTo(Hearing.ASKED);
    }

    @Test
    void aSightingOfTheLastReleaseHasNoGeneration() {
        byte[] old = Binary.encode(Map.of("cell", 1, "term", 2, "index", 3, "stamp", 4));

        assertThat(Binary.decode(old, Envelope.Commit.class)).isEqualTo(new Envelope.Commit(1, 2, 3, 4, 0));
    }

    private static Optional<OtherSites.Names> notOwn(String... sites) {
        return Optional.of(new OtherSites.Names(Set.of(sites), Set.of(sites)));
    }

    private Hearing hearing(long waitedMs) {
        return call.hearing(NODES, notOwn("far"), waitedMs);
    }
}
