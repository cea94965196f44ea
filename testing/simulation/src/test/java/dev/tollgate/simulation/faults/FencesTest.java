package dev.tollgate.simulation.faults;

import static dev.tollgate.simulation.faults.Regions.AP;
import static dev.tollgate.simulation.faults.Regions.EU;
import static dev.tollgate.simulation.faults.Regions.NA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Tampering;
import dev.tollgate.replay.world.Watcher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a fence gives away, and what it must not take. */
class FencesTest {
    private static final List<String> EUROPE = List.of("eu0", "eu1", "eu2", "eu3");

    private Regions regions = new Regions();

    @Test
    void theWordAboutOneFencedCellSaysNothingOfTheNext() {
        regions.admit(regions.pinned(AP, "eu1", 300).withLeaseS(3600));
        regions.loseAndFence(EU);
        regions.move(NA, EUROPE, List.of(), 5);
        regions.stage.runFor(15);
        regions.loseAndFence(AP);
        regions.stage.runFor(120);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 300))).isFalse();

        regions.move(NA, List.of(), List.of(), 3600);
        regions.stage.runFor(3600);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 300)))
                .as("the next word counts from when it is given")
                .isFalse();
        regions.stage.runFor(60);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 320))).isTrue();
    }

    @Test
    void aWordOnAMoveFromALivingCellSaysNothingOfItsLaterFence() {
        regions.admit(regions.pinned(EU, "eu1", 300).withLeaseS(3600));
        regions.move(NA, List.of("eu1"), List.of(), 5);
        regions.loseAndFence(EU);
        regions.stage.runFor(120);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 300))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 30", "0, 600", "2, 30"})
    void aRetiredCellsSitesKeepOtherCellsQueries(int home, int leaseS) {
        String id = regions.admit(regions.pinned(home, "eu1", 200).withLeaseS(leaseS));
        regions.move(AP, EUROPE, List.of(), null);
        regions.loseAndFence(EU);
        regions.stage.world.group(AP).elect(1, 0);
        assertThat(regions.keeps(id, 100)).isTrue();
        regions.stage.world.group(NA).elect(1, 0);
        assertThat(regions.keeps(id, 100)).isTrue();
        assertThat(regions.renew(id).lease().remainingS()).isGreaterThan(0.99 * leaseS);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 121))).isFalse();

        regions.complete(id);
        regions.stage.runFor(1);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 320))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"30, 85, false", "30, 85, true", "600, 590, false", "600, 590, true"})
    void aKeptLoanComesBackWhenItsBorrowerIsLost(int leaseS, int keptS, boolean newHeirLeader) {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(leaseS));
        regions.move(AP, EUROPE, List.of(), null);
        regions.loseAndFence(EU);
        assertThat(regions.keeps(id, 20)).isTrue();
        regions.stage.world.group(NA).stop();
        if (newHeirLeader) {
            regions.stage.world.group(AP).elect(1, 0);
        }

        regions.stage.runFor(keptS - 2);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 121))).isFalse();
        regions.stage.runFor(30);

        assertThat(regions.fits(regions.pinned(AP, "eu1", 320))).isTrue();
    }

    @Test
    void alsoWhenThatIsLostBeforeItsLenderIsFenced() {
        regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(AP, EUROPE, List.of(), null);
        regions.stage.world.group(NA).stop();
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(2);
        assertThat(regions.ask(AP, new Request.Fence("eu"))).isInstanceOf(Answer.Synced.class);
        regions.stage.runFor(135);

        assertThat(regions.fits(regions.pinned(AP, "eu1", 320)))
                .as("the room is back")
                .isTrue();
    }

    @Test
    void alsoWhenThatWasTheHeirAndHasMovedTheSiteOn() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(NA, EUROPE, List.of(), null);
        regions.loseAndFence(EU);
        regions.move(AP, EUROPE, List.of(), null);
        assertThat(regions.keeps(id, 20)).isTrue();
        regions.stage.world.group(NA).stop();
        regions.stage.runFor(135);

        assertThat(regions.fits(regions.pinned(AP, "eu1", 320)))
                .as("the room is back")
                .isTrue();
    }

    @Test
    void aBorrowerThatIsCutOffFromTheHeirStopsBeforeItsRoomIsGivenAway() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(AP, EUROPE, List.of(), null);
        regions.loseAndFence(EU);
        assertThat(regions.keeps(id, 120)).isTrue();
        regions.cutOff(NA);

        assertThat(regions.keeps(id, 75)).isTrue();
        assertThat(regions.keeps(id, 20)).isFalse();
        regions.stage.runFor(5);
        assertThat(regions.fits(regions.pinned(AP, "eu1", 320))).isTrue();

        regions.stage.world.network().heal();
        regions.stage.runFor(5);
        assertThat(regions.fits(regions.pinned(NA, "eu1", 320))).isTrue();
    }

    @Test
    void aKeptLoanOutlastsItsHeirToo() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(30));
        regions.move(AP, EUROPE, List.of(), null);
        regions.loseAndFence(EU);
        regions.move(NA, EUROPE, List.of(), null);
        regions.loseAndFence(AP);

        assertThat(regions.keeps(id, 200)).isTrue();
        assertThat(regions.fits(regions.pinned(NA, "eu1", 121))).isFalse();
        assertThat(regions.fits(regions.pinned(NA, "eu1", 120))).isTrue();
    }

    @Test
    void aLoanThatMayHaveLapsedBeforeTheFenceIsNotKept() {
        String id = regions.admit(regions.pinned(NA, "eu1", 200).withLeaseS(60));
        regions.move(AP, EUROPE, List.of(), null);
        LeaderProcess heir = regions.stage.world.group(AP).leader();
        regions.stage.world.group(EU).stop();
        regions.stage.runFor(2);
        heir.setHearsMessages(false);
        regions.loseAndFence(EU);
        assertThat(regions.keeps(id, 100))
                .as("while the heir has not heard of the fence")
                .isFalse();
    }

    @Test
    void aCellThatAnyOtherHearsIsNotFenced() {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(NA, List.of(), List.of("default"), null);
        Set<Long> stampsForNa = new HashSet<>();
        regions.stage.watch(new Watcher() {
            @Override
            public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
                if (gossip.cell() == AP && cell == NA) {
                    stampsForNa.add(gossip.stamp());
                }
            }
        });
        regions.stage.world.setTampering(new Tampering() {
            @Override
            public List<Message> heard(Message message) {
                return message instanceof Message.Gossip gossip
                                && gossip.cell() == AP
                                && stampsForNa.contains(gossip.stamp())
                        ? List.of()
                        : List.of(message);
            }
        });
        regions.stage.runFor(10);
        assertThat(regions.stage.world.group(NA).leader().peek().peers())
                .anyMatch(peer -> peer.cell() == AP && peer.silent());
        assertThat(regions.ask(NA, new Request.Fence("ap"))).isInstanceOf(Answer.Invalid.class);
        regions.loseAndFence(AP);
    }

    @Test
    void aLeaseRestsOnOneShareThoughItIsTooLargeForAnother() {
        regions = new Regions(new TenantLimit("default", 300.0, 10.0, null));
        int lost = regions.ownerOf("cores:default");
        int home = 3 - lost - regions.ownerOf("bandwidth:default");
        String id = regions.admit(regions.streaming(home, site(home, 0), site(home, 1), 6));
        regions.stage.world.group(lost).stop();
        assertThat(regions.keeps(id, 200)).isTrue();
        regions.complete(id);
        assertThat(regions.keeps(regions.admit(regions.streaming(home, site(home, 0), site(home, 1), 5.02)), 100))
                .isTrue();
    }

    @Test
    void aLongLeaseThatHasEndedStrandsNothing() {
        regions.complete(regions.admit(regions.pinned(AP, "na1", 300).withLeaseS(86_400)));
        regions.admit(regions.pinned(AP, "na1", 300).withLeaseS(10));
        regions.stage.runFor(0.3);
        regions.stage.world.group(AP).stop();
        regions.stage.runFor(95);
        assertThat(regions.fits(regions.pinned(NA, "na1", 320))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"other, 100", "default, 99"})
    void aFencedCellsLongLeaseStrandsOfAQuotaOnlyWhatItHolds(String tenant, int left) {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(NA, List.of(), List.of("default"), null);
        regions.admit(regions.pinned(AP, "na3", 1).withTenant(tenant).withLeaseS(86_400));
        regions.stage.runFor(6);
        regions.loseAndFence(AP);
        regions.stage.runFor(95);
        assertThat(regions.fits(regions.pinned(NA, "na1", left + 1))).isFalse();
        assertThat(regions.fits(regions.pinned(NA, "na1", left))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"100, true", "60, false"})
    void aShareOutlastsVersionsThatItsCellMissedUnlessOneLoweredIt(double lowest, boolean stays) {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(EU, List.of(), List.of("default"), null);
        regions.stage.runFor(10);
        regions.stage.world.group(EU).stop();
        LeaderProcess borrower = regions.stage.world.group(AP).leader();
        borrower.setHearsMessages(false);
        regions.setTenants(new TenantLimit("default", lowest, null, null));
        regions.setTenants(new TenantLimit("default", 100.0, null, 1e9));
        borrower.setHearsMessages(true);
        regions.stage.runFor(10);
        assertThat(regions.fits(regions.pinned(AP, "ap0", 1))).isEqualTo(stays);
    }

    @Test
    void aShareOutlastsTheFirstVersionOfANewAuthor() {
        regions = new Regions(new TenantLimit("default", 100.0, null, null));
        regions.move(NA, List.of(), List.of("default"), null);
        regions.stage.runFor(10);
        regions.loseAndFence(NA);
        regions.setTenants(new TenantLimit("default", 100.0, null, 1e9));
        regions.stage.runFor(10);
        assertThat(regions.fits(regions.pinned(AP, "ap0", 1))).isTrue();
    }

    private String site(int cell, int number) {
        return regions.estate().site(4 * cell + number).name();
    }
}
