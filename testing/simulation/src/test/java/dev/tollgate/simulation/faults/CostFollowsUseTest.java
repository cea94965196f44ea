package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.replay.world.LeaderProcess;
import dev.tollgate.replay.world.Watcher;
import dev.tollgate.simulation.ThreeContinents;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What many tenants with quotas cost six cells. Of a quota of 120 cores, each cell has 20 while it is idle. */
class CostFollowsUseTest {
    private static final int CELLS = 6;

    private final Set<Integer> toldOfAQuota = new HashSet<>();
    private final List<TermRequest> requests = new ArrayList<>();
    private final List<Event.Loan> loans = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private Stage stage;
    private int owner;
    private int home;
    private int ids;

    @Test
    void idleTenantsAreInNoGossipAndNoRequestForATerm() {
        found(60, 120);
        stage.runFor(12);
        assertThat(toldOfAQuota).isEmpty();
        assertThat(loans).isEmpty();
        assertThat(requests).isNotEmpty().allMatch(request -> request.pins().isEmpty());
    }

    @Test
    void aQuotaMovesOnceToItsTenantsCellAndThenCostsTheOthersNothing() {
        found(60, 120);
        run(35);
        stage.runFor(5);
        assertThat(loans.stream().map(Event.Loan::borrower).distinct())
                .as("its own cell, and two that give way")
                .hasSize(3);
        forget();
        for (int cores : List.of(35, 3, 30, 35, 12)) {
            run(cores);
            stage.runFor(40);
        }
        assertThat(stage.admitted).hasSize(6);
        assertThat(loans).isEmpty();
        assertThat(toldOfAQuota).containsExactlyInAnyOrder(owner, home);
    }

    @Test
    void aQuotaThatIsNoLongerUsedIsSpreadEvenlyAgain() {
        found(1, 120);
        run(120);
        stage.runFor(35);
        assertThat(holdings()).containsOnly(60_000L, 10_000L);
        stage.runFor(600);
        assertThat(holdings()).containsOnly(20_000L);
    }

    @Test
    void anElectionInEveryCellMovesNoQuota() {
        found(60, 120);
        run(35);
        stage.runFor(5);
        forget();
        for (int cell = 0; cell < CELLS; cell++) {
            stage.world.group(cell).leader().crash();
            stage.world.group(cell).elect(1, 0);
            stage.runFor(2);
        }
        assertThat(loans).isEmpty();
    }

    @Test
    void aThousandFirstUsesOfWholeQuotasAreAllAdmittedAtTheFirstTry() {
        found(1000, 0.12);
        for (int tenant = 0; tenant < 1000; tenant++) {
            stage.submit(query(tenant % 5, tenant, 0.12).withLeaseS(30));
        }
        stage.runFor(2);
        assertThat(stage.admitted).hasSize(1000);
        assertThat(answers).allMatch(Answer.Recorded.class::isInstance);
    }

    private void found(int tenants, double cores) {
        List<TenantLimit> limits = IntStream.range(0, tenants)
                .mapToObj(tenant -> new TenantLimit("t" + tenant, cores, null, null))
                .toList();
        stage = new Stage(
                new Topology(ThreeContinents.TOPOLOGY.sites(), ThreeContinents.TOPOLOGY.links(), limits), CELLS, 1);
        owner = stage.estate.resource(stage.estate.resourceIndex("cores:t0")).owner();
        home = (owner + 1) % CELLS;
        stage.runFor(4);
        stage.watch(new Watcher() {
            @Override
            public void told(LeaderProcess leader, int cell, Message.Gossip gossip) {
                if (listsAQuota(gossip.asOwner().lines(), leader.cell())
                        || listsAQuota(gossip.asBorrower().lines(), cell)) {
                    toldOfAQuota.add(cell);
                }
                if (gossip.asBorrower().term() != null) {
                    requests.add(gossip.asBorrower().term());
                }
            }

            @Override
            public void recorded(int cell, Event event) {
                if (event instanceof Event.Loan loan) {
                    loans.add(loan);
                }
            }

            @Override
            public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
                answers.add(answer);
            }
        });
    }

    private boolean listsAQuota(int[] lines, int ofCell) {
        int[] owned = stage.estate.ownedBy(ofCell);
        return lines == null
                || IntStream.of(lines)
                        .anyMatch(line -> stage.estate.resource(owned[line]).isTenantQuota());
    }

    private void forget() {
        toldOfAQuota.clear();
        loans.clear();
    }

    private List<Long> holdings() {
        return IntStream.range(0, CELLS)
                .filter(cell -> cell != owner)
                .mapToObj(cell -> stage.world
                        .group(cell)
                        .books()
                        .loans()
                        .outstanding(stage.estate.resourceIndex("cores:t0"), cell))
                .toList();
    }

    private void run(double cores) {
        stage.submit(query(home, 0, cores).withLeaseS(1));
    }

    private Query query(int cell, int tenant, double cores) {
        String site = stage.estate.cells().get(cell).sites().get(0);
        return RandomQueries.pinned("q" + ids++ + "@" + site, site, cores).withTenant("t" + tenant);
    }
}
