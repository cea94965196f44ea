package dev.tollgate.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The site is full for 20 s. The holders a and b ask for one ID, at one step a second. */
class WithdrawalsTest {
    private final OneCell cell =
            new OneCell(new Topology(List.of(new Site("a", "r", 1, 100)), List.of()), FirstCopyPricing.POLICY);

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        a lone holder spends the ID                     | submit:a cancel:a                                    | cancelled
        a cancellation may overtake its submit          | cancel:a submit:a                                    | cancelled
        a cancellation with no name speaks for all      | submit:a submit:b elect cancel submit:a              | cancelled
        a duplicate leaves the first in line            | submit:a submit:b cancel:b                           | a
        a new leader has yet to hear from the first     | submit:a submit:b elect cancel:b submit:a cancel:b   | a
        a new leader hears the duplicate's submit late  | submit:a elect cancel:b submit:b submit:a            | a
        a new leader hears the duplicate's submit first | submit:a elect submit:b cancel:b submit:a            | a
        an election has put the duplicate ahead         | elect submit:b submit:a - - - - - cancel:b submit:a  | a
        a submitter leaves its query to a resumer       | submit:a resume:b cancel:a                           | a
        a new leader spends an ID that no other wants   | submit:a elect cancel:a - - - - cancel:a submit:a    | cancelled
        """)
    void aHolderCancelsOnlyWhatIsItsOwn(String name, String steps, String outcome) {
        cell.submit(0, query("busy"), 20);
        int second = 0;
        for (String step : steps.split(" ", -1)) {
            cell.runUntil(++second);
            String[] words = step.split(":", -1);
            String holder = words.length > 1 ? words[1] : null;
            switch (words[0]) {
                case "submit" -> cell.submit(0, Holder.named(query("job").withMaxWaitS(100), holder), 100);
                case "cancel" -> cell.leader.request(new Request.Cancel("job", holder), unheard -> {}, cell.now());
                case "resume" ->
                    cell.leader.request(new Request.Resume("job", holder, 60_000), unheard -> {}, cell.now());
                case "elect" -> cell.elect();
                default -> {}
            }
        }
        cell.runUntil(30);

        Decided job = cell.history.find("job");
        assertThat(job.decision() instanceof Decision.Rejection no ? no.reason() : Holder.of(job.query()))
                .isEqualTo(outcome);
    }

    /** Each step's request is answered at once, so a holder that sends no more has gone. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        a second holder takes the place of one that has gone | a | 1  | b | 10 | b
        it may have come before the first was missed         | a | 1  | b | 2  | b
        a holder that still asks keeps its place             | a | 30 | b | 2  | a
        a caller with no name asks for the named query       | a | 1  |   | 2  | a
        a submit that can only conflict gets nobody room     |   | 1  | b | 2  |
        """)
    void roomGoesOnlyToAHolderThatAsks(
            String name, String first, int untilS, String second, int fromS, String admitted) {
        cell.submit(0, query("busy"), 20);
        for (int atS = 1; atS < 30; atS++) {
            cell.runUntil(atS);
            if (atS <= untilS) {
                poll(first, 0);
            }
            if (atS >= fromS) {
                poll(second, 0);
            }
        }

        Decided job = cell.history.find("job");
        assertThat(job == null ? null : Holder.of(job.query())).isEqualTo(admitted);
    }

    @Test
    void anotherHoldersOpenRequestTakesOverFromOneThatHasGone() {
        cell.submit(0, query("busy"), 20);
        cell.runUntil(1);
        poll("a", 2000);
        poll("b", 60_000);
        cell.runUntil(21);

        assertThat(Holder.of(cell.history.find("job").query())).isEqualTo("b");
    }

    @Test
    void aBriefResumeDoesNotHideOneThatIsStillOpen() {
        cell.submit(0, query("busy"), 20);
        cell.runUntil(1);
        poll("a", 0);
        cell.leader.request(new Request.Resume("job", "b", 60_000), unheard -> {}, cell.now());
        cell.leader.request(new Request.Resume("job", "c", 500), unheard -> {}, cell.now());
        cell.runUntil(10);
        cell.leader.request(new Request.Cancel("job", "a"), unheard -> {}, cell.now());
        cell.runUntil(30);

        assertThat(cell.history.find("job").decision()).isInstanceOf(Decision.Admission.class);
    }

    @Test
    void anOpenSubmitOfAnotherQueryIsDecidedOnceTheFirstIsForgotten() {
        cell.submit(0, query("busy"), 20);
        cell.runUntil(1);
        cell.leader.request(new Request.Submit(query("job").withMaxWaitS(25), 0), unheard -> {}, cell.now());
        cell.runUntil(30);
        Query other = query("job").withMaxWaitS(26);
        List<Answer> answers = new ArrayList<>();
        cell.leader.request(new Request.Submit(other, 60_000), answers::add, cell.now());
        cell.runUntil(65);

        assertThat(answers).singleElement().isInstanceOf(Answer.Recorded.class);
        assertThat(cell.history.find("job").query()).isEqualTo(other);
    }

    private void poll(String holder, long timeoutMs) {
        Query job = query("job").withMaxWaitS(100);
        cell.leader.request(
                new Request.Submit(holder == null ? job : Holder.named(job, holder), timeoutMs),
                unheard -> {},
                cell.now());
    }

    private static Query query(String id) {
        return Query.of(id, 10, List.of(Input.of(List.of("a"), 1, 100)));
    }
}
