package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.leader.Leader;
import dev.tollgate.admission.scheduling.TimeoutPolicy;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Lineage;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders of events that once broke a promise. The leader is that of cell 1 of 4, and cell n owns only site sn. */
class LateInputsTest implements Outbox {
    private static final Message.Status STATUS = new Message.Status(
            new Lineage(List.of(), new Lineage.Mark(1, 0, 0)),
            0,
            null,
            new long[0],
            new long[0],
            null,
            null,
            null,
            4,
            null);

    private static final Topology TOPOLOGY = topology(1);
    private static final ClusterConfig FIRST = ClusterConfig.found(TOPOLOGY, CellLayout.of(TOPOLOGY, 4, 3));
    private static final Query AT_HOME = Query.of("q@s1", 10, List.of(Input.of(List.of("s1"), 1, 1)));

    private final MemoryHistory history = new MemoryHistory();
    private final Ledger ledger = new Ledger(Snapshot.founding(FIRST, 1), history);
    private Leader leader =
            new Leader(ledger.apply(Batch.opening(1, 0)), "leader", history, FirstCopyPricing.POLICY, this, 0);
    private final Deque<Batch> log = new ArrayDeque<>();
    private final List<Entry> proposed = new ArrayList<>();
    private final List<Message.Probe> probes = new ArrayList<>();
    private final Deque<Runnable> lookUps = new ArrayDeque<>();
    private boolean defersLookUps;
    private Message.Sent figuresAreNewerThan;
    private long now;

    @Override
    public void propose(Batch batch) {
        log.add(batch);
        proposed.addAll(batch.entries());
    }

    @Override
    public void sendToCell(int cell, Message.Gossip gossip) {}

    @Override
    public void sendToSite(String site, Message.Probe probe) {
        probes.add(probe);
    }

    @Override
    public void lookUp(String owner, Runnable reading, Runnable refusal) {
        if (defersLookUps) {
            lookUps.add(reading);
        } else {
            reading.run();
        }
    }

    /** A look-up runs on another thread, so it may hand nothing back to the leader. */
    @Test
    void theLookUpThatAnswersTheEndOfAReplacedLongLeaseNeedsNoLeader() {
        Query old =
                Query.of("old@s1", 10, List.of(Input.of(List.of("s0"), 1, 4))).withLeaseS(600);
        Query smaller = Query.of("new@s1", 10, List.of(Input.of(List.of("s0"), 1, 2)))
                .withLeaseS(600)
                .withReplaces(old.id());
        for (Query query : List.of(old, smaller)) {
            send(new Request.Submit(query, 10_000));
            pass(1000);
            pass(1000); // Only a term that was asked for after the booking pins it.
            hear(0, 5000, 0, null, List.of());
            settle();
            echo("s0", 10_000);
            settle();
        }
        assertThat(ledger.books().liveLeases()).isOne();
        assertThat(ledger.tally().admitted()).isEqualTo(2);
        defersLookUps = true;

        List<Answer> answers = send(new Request.Complete(old.id(), null));
        settle();
        leader.resign();
        lookUps.forEach(Runnable::run);

        assertThat(answers).singleElement().isInstanceOf(Answer.Recorded.class);
    }

    /** Each of its sweeps is late, and it hears nothing. */
    @Test
    void aLeaderThatStaysSlowDoesNotKeepAQueryForEver() {
        List<Answer> answers = send(new Request.Submit(AT_HOME, 10_000));
        for (int sweep = 0; sweep < 120; sweep++) {
            pass(500_000);
            settle();
        }

        assertThat(answers).singleElement().isInstanceOf(Answer.Overloaded.class);
        assertThat(proposed).noneMatch(Entry.Reject.class::isInstance);
    }

    /** It has waited for news in vain, which then comes between the turn that drafts it and the turn that books it. */
    @Test
    void aDraftedRefusalDoesNotOutliveTheFiguresThatItRestsOn() {
        hearOfUse(10_000);
        passWithLiveSites(100);
        for (int place = 0; place < 40; place++) {
            send(new Request.Submit(
                    Query.of("q" + place + "@s1", 10, List.of(Input.of(List.of("s0"), 1, 0.001))), 10_000));
        }
        now += TimeoutPolicy.LONGEST_NEWS_WAIT + 1000;
        figuresAreNewerThan = new Message.Sent(1, 0);
        hearOfUse(10_000);
        pass(1);
        figuresAreNewerThan = new Message.Sent(1, now);
        hearOfUse(0);
        settle();

        assertThat(proposed).noneMatch(Entry.Reject.class::isInstance);
    }

    @Test
    void aRetryIsNotToldOfALeaseAsItWasBeforeTheRetryCame() {
        send(new Request.Submit(AT_HOME, 10_000));
        pass(1000);
        echo("s1", 10_000);
        pass(1000);
        Applied heldUp = ledger.apply(log.remove());
        // A successor may end the lease before the acknowledgement arrives.
        pass(60_000_000);

        List<Answer> retry = send(new Request.Submit(AT_HOME, 10_000));
        leader.applied(heldUp, now);
        leader.resign();
        assertThat(retry).containsExactly(Answer.RESIGNED);
    }

    @Test
    void aPauseDoesNotCarryAProofPastItsAge() {
        send(new Request.Submit(AT_HOME, 10_000));
        send(new Request.Sync());
        pass(1000);
        echo("s1", 10_000);
        pass(100);
        proposed.clear();
        pass(5_000_000);
        assertThat(proposed).noneMatch(Entry.Admit.class::isInstance);
    }

    @Test
    void aLoanIsNotUsedOnASiteThatHasLostItsCores() {
        send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s0"), 1, 4))), 10_000));
        pass(1000);
        hear(0, 5000, 0, null, List.of());
        settle();
        hear(0, 5000, 0, FIRST.amend(topology(0)), List.of());
        settle();
        echo("s0", 0);
        settle();
        assertThat(proposed).noneMatch(Entry.Admit.class::isInstance);
    }

    @Test
    void aQueryThatWasPlannedWhileItsQuotaWasLiftedDoesNotPassItOnceItIsBack() {
        List<Answer> answers = bookWhileTheQuotaIsLifted();
        hearOfQuota(1.0);
        settle();
        echo("s1", 10_000);
        assertOverQuota(answers);
    }

    @Test
    void norDoesOneThatIsSecuredWhileTheQuotaIsOnItsWayThroughTheLog() {
        List<Answer> answers = bookWhileTheQuotaIsLifted();
        hearOfQuota(1.0);
        pass(1000);
        echo("s1", 10_000);
        pass(5000);
        assertOverQuota(answers);
    }

    @Test
    void oneThatFitsTheQuotaThatIsBackIsAdmitted() {
        List<Answer> answers = bookWhileTheQuotaIsLifted();
        hearOfQuota(10.0);
        pass(1000);
        echo("s1", 10_000);
        for (int turn = 0; turn < 10; turn++) {
            pass(5000);
        }
        settle();
        hearOfQuota(10.0);
        assertThat(decisionAmong(answers)).isInstanceOf(Decision.Admission.class);
    }

    /** The query takes 4 cores, and this cell still has 5 of the earlier quota on loan. */
    private List<Answer> bookWhileTheQuotaIsLifted() {
        for (Double maxCores : Arrays.asList(10.0, 10.0, null)) {
            hearOfQuota(maxCores);
            settle();
        }
        List<Answer> answers =
                send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s1"), 1, 4))), 10_000));
        settle();
        assertThat(ledger.books().loans().outstanding(4, 1)).isEqualTo(5000);
        return answers;
    }

    private void assertOverQuota(List<Answer> answers) {
        assertThat(decisionAmong(answers))
                .isInstanceOfSatisfying(
                        Decision.Rejection.class,
                        rejection -> assertThat(rejection.reason()).isEqualTo(Reasons.OVER_QUOTA));
    }

    private Decision decisionAmong(List<Answer> answers) {
        settle();
        passWithLiveSites(100);
        settle();
        assertThat(answers).hasSize(1);
        return ((Answer.Recorded) answers.get(0)).record().decision();
    }

    /** Cell 0 owns the quota, and leaves 5 cores of it with this cell. */
    private void hearOfQuota(Double maxCores) {
        ClusterConfig config = ledger.books().estate().charter();
        Topology wanted = new Topology(
                TOPOLOGY.sites(), List.of(), List.of(new TenantLimit(TenantLimit.OTHERS, maxCores, null, null)));
        ClusterConfig next = wanted.equals(config.topology()) ? config : config.amend(wanted);
        long[] lent = {0, 5000};
        Message.Grant grant =
                new Message.Grant(new TermRequest(1, now, 0, next.version(), 0, List.of(), null), 0, 0, null);
        Message.Offer offer =
                new Message.Offer(lent, new long[2], new long[2], null, lent, grant, null, null, null, null);
        Message.Demand demand =
                new Message.Demand(new long[1], new long[1], new boolean[1], null, null, null, null, null);
        leader.receive(
                new Message.Gossip(0, 1, ++now, next.version(), next, List.of(), offer, demand, new double[0], STATUS),
                now);
    }

    @Test
    void aReplacementIsNotProposedOnRoomThatItsPredecessorHasGivenUp() {
        send(new Request.Submit(AT_HOME, 10_000));
        pass(1000);
        echo("s1", 10_000);
        settle();
        Query next = Query.of("next@s1", 10, AT_HOME.inputs()).withReplaces(AT_HOME.id());
        List<Answer> answers = send(new Request.Submit(next, 10_000));
        pass(1000);
        send(new Request.Complete(AT_HOME.id(), null));
        settle();
        proposed.clear();
        echo("s1", 0);
        assertThat(((Decision.Rejection) decisionAmong(answers)).reason()).isEqualTo(Reasons.NOT_HELD);
        assertThat(proposed).noneMatch(Entry.Admit.class::isInstance);
    }

    @Test
    void aNewLeaderKeepsTheFloatsOfTheLast() {
        send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s0"), 1, 1))), 10_000));
        pass(1000);
        hear(0, 5000, 0, null, List.of());
        settle();

        leader = new Leader(ledger.apply(Batch.opening(2, 0)), "heir", history, FirstCopyPricing.POLICY, this, now);
        hear(0, 5000, 0, null, List.of());
        settle();

        assertThat(ledger.books().loans().outstanding(0, 1)).isEqualTo(5000);
    }

    @Test
    void aQueryThatComesLateInAnotherCellsElectionWaitsForItsEnd() {
        passWithLiveSites(2000);
        send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s0"), 1, 1))), 10_000));

        passWithLiveSites(800);
        assertThat(proposed).noneMatch(Entry.Reject.class::isInstance);
        passWithLiveSites(400);
        assertThat(proposed).anyMatch(Entry.Reject.class::isInstance);
    }

    @Test
    void aReleaseThatWasOnItsWayFromAnotherCellStillMakesRoom() {
        hearOfUse(10_000);
        send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s0"), 1, 10))), 10_000));
        passWithLiveSites(200);
        hear(0, 10_000, 0, null, List.of());
        settle();
        passWithLiveSites(100);
        assertThat(proposed).anyMatch(Entry.Admit.class::isInstance).noneMatch(Entry.Reject.class::isInstance);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "400, false"})
    void aLateLoanRefusesOnlyAQueryThatGaveItAllItsTime(int fullForMs, boolean isRefused) {
        hearOfUse(fullForMs > 0 ? 10_000 : 0);
        List<Answer> answers =
                send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s0"), 1, 10))), 10_000));
        for (int passed = 0; passed < 1800; passed += 100) {
            hearOfUse(passed < fullForMs ? 10_000 : 0);
            passWithLiveSites(100);
            settle();
        }

        if (isRefused) {
            assertThat(((Decision.Rejection) decisionAmong(answers)).reason()).isEqualTo(Reasons.UNREACHABLE);
        } else {
            assertThat(answers).singleElement().isInstanceOf(Answer.Overloaded.class);
            assertThat(proposed).noneMatch(Entry.Reject.class::isInstance);
        }
    }

    /** Both lenders keep sending gossip, but only the second lends. */
    @Test
    void aQueryIsPlacedWithoutALenderThatIsLate() {
        List<Answer> answers =
                send(new Request.Submit(Query.of("q@s1", 10, List.of(Input.of(List.of("s0", "s2"), 1, 4))), 10_000));
        for (int passed = 0; passed < 1400; passed += 100) {
            hear(0, 0, 0, null, List.of());
            hear(2, passed < 900 ? 0 : 5000, 0, null, List.of());
            passWithLiveSites(100);
            settle();
        }

        assertThat(decisionAmong(answers))
                .isInstanceOfSatisfying(
                        Decision.Admission.class,
                        admission -> assertThat(admission.placement().reserved().millicores())
                                .containsOnlyKeys("s2"));
    }

    @Test
    void underLastingOverloadEachRefusalWaitsForNewsAndNoLonger() {
        for (int i = 0; i < 30; i++) {
            hearOfUse(10_000);
            List<Answer> answers = send(new Request.Submit(
                    Query.of("q" + i + "@s1", 10, List.of(Input.of(List.of("s0"), 1, 1))), 10_000));
            settle();
            passWithLiveSites(300);
            assertThat(answers).isEmpty();
            hearOfUse(10_000);
            passWithLiveSites(300);
            settle();
            assertThat(answers).hasSize(1);
        }
    }

    @Test
    void aDeposedOwnerIgnoresTheReturnOfWhatItsSuccessorLent() {
        hear(2, 0, 700, null, List.of());
        pass(1000);
        assertThat(proposed)
                .as("all but the note of the sender's progress, and what every new leader states of the time")
                .allMatch(entry -> entry instanceof Entry.Seen || entry instanceof Entry.TimeStated);
    }

    @Test
    void noTopologyIsTakenFromACellWhoseFenceIsUnderWay() {
        pass(1_000_000);
        send(new Request.Fence("r0"));
        hear(0, 0, 0, FIRST.amend(topology(2)), List.of());
        settle();
        assertThat(ledger.books().fenced(0)).isTrue();
        assertThat(ledger.books().estate().charter()).isEqualTo(FIRST);
    }

    @Test
    void theHeirAmendsOnlyOnceEveryFenceIsKnown() {
        hear(3, 0, 0, null, List.of(0, 2));
        settle();
        hear(3, 0, 0, null, List.of(0));
        List<Answer> early = send(new Request.Amend(topology(2), 1));
        settle();
        hear(3, 0, 0, null, List.of(0, 2));
        List<Answer> later = send(new Request.Amend(topology(2), 1));
        settle();
        assertThat(early).singleElement().isInstanceOf(Answer.Unavailable.class);
        assertThat(later).singleElement().isInstanceOf(Answer.Synced.class);
    }

    private static Topology topology(int servers) {
        return new Topology(
                Stream.of(0, 1, 2, 3)
                        .map(site -> new Site("s" + site, "r" + site, servers, 10))
                        .toList(),
                List.of());
    }

    private void pass(long micros) {
        now += micros;
        leader.advance(now, 0);
    }

    private void passWithLiveSites(int millis) {
        for (int passed = 0; passed < millis; passed += 50) {
            pass(50_000);
            TOPOLOGY.sites().forEach(site -> echo(site.name(), 10_000));
            probes.clear();
        }
    }

    private void settle() {
        for (int round = 0; round < 3; round++) {
            pass(1000);
            while (!log.isEmpty()) {
                leader.applied(ledger.apply(log.remove()), now);
            }
        }
    }

    private List<Answer> send(Request request) {
        List<Answer> answers = new ArrayList<>();
        leader.request(request, answers::add, now);
        return answers;
    }

    private void echo(String site, long healthyMillicores) {
        probes.forEach(probe -> leader.receive(new Message.Echo(1, probe.nonce(), site, site, healthyMillicores), now));
    }

    private void hearOfUse(long used) {
        hear(0, 0, 0, null, List.of(), used);
    }

    private void hear(int cell, long lent, long returned, ClusterConfig config, List<Integer> fenced) {
        hear(cell, lent, returned, config, fenced, 0);
    }

    /** The sender lets this cell keep all that it has lent, once the cell uses it. */
    private void hear(int cell, long lent, long returned, ClusterConfig config, List<Integer> fenced, long used) {
        TermRequest asked = new TermRequest(1, now, 0, 1, 0, List.of(), null);
        Message.Grant grant = new Message.Grant(asked, 0, 0, null);
        Message.Offer offer = new Message.Offer(
                new long[] {lent},
                new long[] {used},
                new long[] {lent},
                null,
                null,
                grant,
                null,
                null,
                figuresAreNewerThan,
                null);
        Message.Demand demand =
                new Message.Demand(new long[] {returned}, new long[1], new boolean[1], null, null, null, null, null);
        long version = config == null ? 1 : config.version();
        leader.receive(
                new Message.Gossip(cell, 1, ++now, version, config, fenced, offer, demand, new double[0], STATUS), now);
    }
}
