package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.GroupRenewal;
import dev.tollgate.model.GroupRound;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.invariants.GroupsRenewWhatIsStated;
import dev.tollgate.simulation.invariants.LeasesHonoured;
import dev.tollgate.simulation.invariants.LoansCoverPromises;
import dev.tollgate.simulation.invariants.ReadsAreFresh;
import dev.tollgate.simulation.invariants.Violation;
import dev.tollgate.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Leases that are renewed in groups. */
class GroupsTest {
    private static final String GROUP = "g@ap0";
    private static final List<String> NONE = List.of();
    private static final Tampering NAMES_NOBODY =
            inRenewals(told -> new GroupRenewal(told.group(), told.round(), told.remainingS(), NONE, told.down()));

    private final Regions regions = new Regions();
    private long round;

    @Test
    void seedsWithGroupsKeepEveryPromise() {
        Set<String> met = new HashSet<>();
        LongStream.range(0, 20)
                .forEach(nth -> met.addAll(new Simulation(GroupHolders.FIRST_SEED + nth, nth % 5 == 0 ? 1 : 0)
                        .run(null)
                        .counts()
                        .keySet()));
        assertThat(met)
                .contains(
                        "record RenewGroup", "member not renewed", "group started anew", "group told of what is down");
    }

    @Test
    void aLedgerThatIgnoresDropsIsCaught() {
        assertCaught(
                GroupsRenewWhatIsStated.class,
                PlantedBugs.inEntries(entry -> entry instanceof Entry.RenewGroup renewal
                        ? new Entry.RenewGroup(
                                renewal.name(),
                                new GroupRound(
                                        renewal.round().round(), renewal.round().add(), NONE),
                                renewal.listsAll())
                        : entry));
    }

    @Test
    void anAnswerThatHidesAnEndingIsCaught() {
        assertCaught(ReadsAreFresh.class, NAMES_NOBODY);
    }

    /** The owner takes its loan back while the borrower has no leader, and so cannot end the lease first. */
    @Test
    void anAnswerThatHidesAShortTermIsCaught() {
        next(List.of(regions.admit(regions.pinned(AP, "eu2", 320).withLeaseS(60))), NONE);
        regions.stage.world.setTampering(NAMES_NOBODY);
        regions.cutOff(AP);
        for (int step = 0; step < 2; step++) {
            regions.stage.runFor(30);
            next(NONE, NONE);
        }
        regions.stage.world.group(AP).leader().pause();

        assertThatThrownBy(() -> regions.stage.runFor(40))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.checker()).isEqualTo(LoansCoverPromises.class));
    }

    @Test
    void anAnswerThatPromisesTooMuchIsCaught() {
        assertCaught(
                LeasesHonoured.class,
                inRenewals(told -> new GroupRenewal(
                        told.group(), told.round(), told.remainingS() + 1, told.notRenewed(), told.down())));
    }

    @Test
    void onlyTheMembersOnALostCellsRoomAreNamedAndOnlyOnceItsTermIsShort() {
        String own = regions.admit(regions.pinned(AP, "ap2", 1));
        String borrowed = regions.admit(regions.pinned(AP, "eu2", 1));
        String elsewhere = regions.admit(regions.pinned(AP, "ap3", 1));
        next(List.of(own, borrowed, elsewhere), NONE);
        regions.stage.world.group(EU).stop();
        for (int step = 0; step < 5; step++) {
            regions.stage.runFor(10);
            assertThat(next(NONE, NONE).notRenewed()).isEmpty();
        }
        regions.stage.runFor(15);

        GroupRenewal late = next(NONE, NONE);

        assertThat(late.notRenewed()).containsExactly(borrowed);
        assertThat(late.remainingS()).isGreaterThan(29.5);
        assertThat(next(List.of(borrowed), List.of(borrowed)).notRenewed()).containsExactly(borrowed);
        assertThat(ask(new GroupRound(round, List.of(borrowed), List.of(borrowed)))
                        .notRenewed())
                .containsExactly(borrowed);
    }

    @Test
    void aNewLeaderWaitsForItsTermsAndNamesNobody() {
        next(List.of(regions.admit(regions.pinned(AP, "eu2", 1)), regions.admit(regions.pinned(AP, "na2", 1))), NONE);
        for (int replica = 1; replica <= 3; replica++) {
            regions.stage.runFor(5);
            regions.stage.world.group(AP).elect(replica % 3, 0);
            GroupRenewal first = next(NONE, NONE);
            assertThat(first.notRenewed()).isEmpty();
            assertThat(first.remainingS()).isGreaterThan(29.5);
        }
    }

    @Test
    void aMemberIsToldWhatIsDownAndTheGroupIsLookedThroughOnce() {
        List<Boolean> listings = new ArrayList<>();
        String sound = regions.admit(regions.pinned(AP, "ap2", 1));
        String struck = regions.admit(regions.pinned(AP, "ap3", 1));
        String later = regions.admit(regions.pinned(AP, "ap3", 1));
        next(List.of(sound, struck), NONE);
        regions.stage.watch(new Watcher() {
            @Override
            public void proposed(LeaderProcess leader, Batch batch) {
                batch.entries().stream()
                        .filter(Entry.RenewGroup.class::isInstance)
                        .forEach(entry -> listings.add(((Entry.RenewGroup) entry).listsAll()));
            }
        });
        int site = regions.estate().siteIndex("ap3");
        regions.stage.world.setSiteDown(site, true);
        regions.stage.runFor(3);

        assertThat(next(NONE, NONE).down()).isEqualTo(Map.of(struck, List.of("ap3")));
        assertThat(next(List.of(later), NONE).down()).containsOnlyKeys(struck, later);
        assertThat(next(NONE, List.of(struck)).down()).containsOnlyKeys(later);
        regions.stage.world.setSiteDown(site, false);
        regions.stage.runFor(3);
        assertThat(next(NONE, NONE).down()).isEmpty();
        assertThat(listings).containsExactly(true, false, false, false);
    }

    @Test
    void aLargeGroupIsLookedThroughOverSeveralSweepsAndNobodyHearsOfAFalseRecovery() {
        List<String> members = IntStream.range(0, 1200)
                .mapToObj(
                        number -> regions.admit(regions.pinned(AP, "ap3", 0.01).withLeaseS(60)))
                .toList();
        next(members, NONE);

        assertThat(downOnceSiteIs("ap3", true)).isNotEmpty().hasSizeLessThan(members.size());
        regions.stage.runFor(0.3);
        assertThat(next(NONE, NONE).down()).containsOnlyKeys(members);
        assertThat(downOnceSiteIs("eu3", true)).containsOnlyKeys(members);
    }

    @Test
    @KnownBug("NEW5462")
    void theFirstRoundAfterASitesLossNamesEveryMemberThatNeedsIt() {
        List<String> members = IntStream.range(0, 1200)
                .mapToObj(
                        number -> regions.admit(regions.pinned(AP, "ap3", 0.01).withLeaseS(60)))
                .toList();
        next(members, NONE);

        assertThat(downOnceSiteIs("ap3", true).size()).isEqualTo(members.size());
    }

    @Test
    void aMemberHearsOfEachSiteThatIsLostOrReturnsWhileAnotherIsDown() {
        String first = regions.admit(regions.pinned(AP, "ap2", 1));
        String second = regions.admit(regions.pinned(AP, "ap3", 1));
        next(List.of(first, second), NONE);
        assertThat(downOnceSiteIs("ap2", true)).containsOnlyKeys(first);
        assertThat(downOnceSiteIs("eu3", true)).containsOnlyKeys(first);
        assertThat(downOnceSiteIs("ap2", false)).isEmpty();
        assertThat(downOnceSiteIs("ap3", true)).containsOnlyKeys(second);
    }

    private Map<String, List<String>> downOnceSiteIs(String site, boolean down) {
        regions.stage.world.setSiteDown(regions.estate().siteIndex(site), down);
        regions.stage.runFor(4);
        return next(NONE, NONE).down();
    }

    @Test
    void theLastReleasesLevelHasNoGroups() {
        Regions old = Regions.atLevel(FeatureLevel.LAST_RELEASE);
        String id = old.admit(old.pinned(AP, "ap2", 1));
        assertThat(old.ask(GROUP, new Request.RenewGroup(GROUP, new GroupRound(1, List.of(id), NONE))))
                .isInstanceOf(Answer.Invalid.class);
    }

    private GroupRenewal next(List<String> add, List<String> drop) {
        return ask(new GroupRound(++round, add, drop));
    }

    private GroupRenewal ask(GroupRound asked) {
        return ((Answer.GroupRenewed) regions.ask(GROUP, new Request.RenewGroup(GROUP, asked))).renewal();
    }

    private static Tampering inRenewals(UnaryOperator<GroupRenewal> bug) {
        return new Tampering() {
            @Override
            public List<Answer> answered(Answer answer) {
                return List.of(
                        answer instanceof Answer.GroupRenewed renewed
                                ? new Answer.GroupRenewed(bug.apply(renewed.renewal()))
                                : answer);
            }
        };
    }

    private static void assertCaught(Class<?> checker, Tampering bug) {
        assertThat(LongStream.range(0, 100)
                        .anyMatch(nth -> PlantedBugsTest.catches(
                                new Simulation(GroupHolders.FIRST_SEED + nth, 0), checker, bug)))
                .as(checker.getSimpleName())
                .isTrue();
    }
}
