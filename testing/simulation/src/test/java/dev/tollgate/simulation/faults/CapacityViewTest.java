package dev.tollgate.simulation.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.LoanView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Problem;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What each side of a cut says of the loans across it, and whether that comes true. Each site has 320 cores. */
class CapacityViewTest {
    private static final int NA = 0;
    private static final int EU = 1;
    private static final int AP = 2;

    private final Stage stage = new Stage(3, 1);
    private int ids;

    @Test
    void strandedRoomReturnsWhenTheViewSaidItWould() {
        admit(atEu1(280));
        admit(atEu1(20).withLeaseS(200));
        cutOffAp();
        assertThat(stranded("eu")).contains("Leases hold 20 cores for up to 4 min more.");
        assertComesTrue("The loan lapses in (\\d+) s, which frees", 20_000);
        assertComesTrue("^Stranded: 20 cores .* Leases hold 20 cores for up to (\\d+) s more\\.$", 0);
    }

    @Test
    void aLapsedLoanIsNotShownAsHeld() {
        admit(atEu1(280));
        admit(atEu1(20).withLeaseS(3600));
        cutOffAp();
        stage.runFor(135);
        CapacityView view = view(AP);
        assertThat(view.loans()).extracting(LoanView::amount).containsExactly(20_000L);
        assertThat(view.resources()).allMatch(resource -> resource.lentIdle() == 0);
        assertThat(view.loans().get(0).lapsed()).isTrue();
        assertThat(view.loans().get(0).ageS()).isBetween(139.0, 142.0);
    }

    @Test
    void aStandingShareReturnsOnlyAfterAFence() {
        Topology before = stage.estate.topology();
        List<TenantLimit> limits = List.of(new TenantLimit("t", 200.0, null, null));
        stage.runFor(1);
        ask(NA, new Request.Amend(new Topology(before.sites(), before.links(), limits), 1));
        stage.runFor(10);
        String owner = view(NA).resources().stream()
                .filter(resource -> resource.name().equals("cores:t"))
                .findFirst()
                .orElseThrow()
                .owner();
        cutOffAp();
        stage.runFor(135);
        assertThat(stranded(owner)).endsWith("ap keeps some quota until it returns or is fenced.");
        ask(NA, new Request.Fence("ap"));
        stage.runFor(2);
        stage.runFor(seconds("Leases hold some quota for up to (\\d+) s more", owner) - 2);
        assertThat(stranded(owner)).isNotEmpty();
        stage.runFor(4);
        assertThat(stranded(owner)).isEmpty();
    }

    @Test
    void aLimitThatWasRemovedLeavesTheView() {
        Topology before = stage.estate.topology();
        List<TenantLimit> limits = List.of(new TenantLimit("t", 200.0, null, null));
        stage.runFor(1);
        ask(NA, new Request.Amend(new Topology(before.sites(), before.links(), limits), 1));
        admit(atEu1(10).withTenant("t"));
        assertThat(view(NA, EU, AP).toString()).contains("cores:t");
        ask(NA, new Request.Amend(before, 2));
        assertThat(view(NA, EU, AP).toString()).doesNotContain("cores:t");
    }

    @Test
    void onlyAQueryThatIsListedCountsAsWaiting() {
        admit(atEu1(300));
        stage.world.group(AP).leader().request(new Request.Submit(atEu1(300).withMaxWaitS(60), 100), answer -> {});
        stage.runFor(3);
        stage.world.group(AP).leader().request(new Request.Submit(atEu1(1), 10_000), answer -> {});
        stage.runFor(0.02);
        assertThat(stage.world.group(AP).leader().peek().waiting()).isEqualTo(2);
        assertThat(view(AP).cells().get(AP).waiting()).isEqualTo(1);
    }

    /** An owner writes off at most every 5 s. */
    private void assertComesTrue(String promise, long leftAfterwards) {
        stage.runFor(seconds(promise, "eu") - 2);
        assertThat(strandedAtEu1()).isGreaterThan(leftAfterwards);
        stage.runFor(7);
        assertThat(strandedAtEu1()).isEqualTo(leftAfterwards);
    }

    private int seconds(String promise, String owner) {
        Matcher said = Pattern.compile(promise).matcher(stranded(owner));
        assertThat(said.find()).as(stranded(owner)).isTrue();
        return Integer.parseInt(said.group(1));
    }

    @Test
    void aReportOfACutLinkMergesAfterTheSiteAtItsEndHasMoved() {
        cutOffAp();
        List<CellReport> earlier = reports(NA, EU);
        Estate before = stage.world.group(NA).books().estate();
        stage.world.network().heal();
        Assignment move = new Assignment(false, List.of("ap0", "ap1", "ap2", "ap3"), List.of(), null, null);
        ask(NA, new Request.Assign("eu", move, before.charter().version()));
        Estate after = stage.world.group(NA).books().estate();

        assertThat(CellReport.merge(after, earlier).problems())
                .extracting(Problem::message)
                .contains("The cell ap does not answer.");
    }

    private List<CellReport> reports(int... cells) {
        return IntStream.of(cells)
                .mapToObj(cell -> stage.world.group(cell).leader().peek())
                .toList();
    }

    private long strandedAtEu1() {
        return view(NA, EU).resources().stream()
                .filter(resource -> resource.name().equals("eu1"))
                .mapToLong(CapacityView.ResourceView::stranded)
                .sum();
    }

    private String stranded(String owner) {
        return view(NA, EU).problems().stream()
                .map(Problem::message)
                .filter(message -> message.contains(" that " + owner + " lent to ap."))
                .findFirst()
                .orElse("");
    }

    private CapacityView view(int... cells) {
        return CellReport.merge(stage.world.group(cells[0]).books().estate(), reports(cells));
    }

    private void cutOffAp() {
        stage.runFor(6);
        stage.world.network().isolate(8, 9, 10, 11);
        stage.runFor(5);
    }

    private Query atEu1(double cores) {
        Input input = new Input("", List.of("eu1"), 0, cores, 0, false, null, List.of("eu1"));
        return Query.of("q" + ids++ + "@ap0", 8, List.of(input)).withValue(1e9);
    }

    private void admit(Query query) {
        Answer answer = ask(AP, new Request.Submit(query, 10_000));
        assertThat(((Answer.Recorded) answer).record().mayRun()).isTrue();
    }

    private Answer ask(int cell, Request request) {
        List<Answer> answers = new ArrayList<>();
        stage.world.group(cell).leader().request(request, answers::add);
        stage.runFor(2);
        return answers.get(0);
    }
}
