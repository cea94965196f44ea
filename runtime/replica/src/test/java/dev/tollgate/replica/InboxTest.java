package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.GroupRound;
import dev.tollgate.transport.Shed;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final Shed.Counts shed = new Shed.Counts();
    private final List<Answer> refusals = new ArrayList<>();
    private final ScriptedLeader leader = new ScriptedLeader();
    private long nowMs;
    private final Inbox timed = new Inbox(shed, () -> nowMs);

    private static final class ScriptedLeader implements Triage.Standing {
        boolean backedUp;
        boolean full;

        @Override
        public boolean holdsLease(String id) {
            return id.contains("held");
        }

        @Override
        public boolean logIsBackedUp() {
            return backedUp;
        }

        @Override
        public boolean logIsFull() {
            return full;
        }
    }

    @Test
    void aLiveLeasesRenewalPassesFloodsOfUnknownIdsAndOfEndings() {
        offer(50_000, new Request.Renew("stray"));
        offer(50_000, new Request.Complete("held.other", null));
        offer(1, new Request.Renew("held"));
        offer(1, new Request.Sync());

        assertThat(turn()).startsWith(new Request.Renew("held")).contains(new Request.Sync());
    }

    @Test
    void soDoARoundOfALiveGroupAndTheFirstOfANewOne() {
        Request next = new Request.RenewGroup("held.group", new GroupRound(2, List.of(), List.of()));
        Request first = new Request.RenewGroup("new", new GroupRound(1, List.of("held"), List.of()));
        offer(50_000, new Request.RenewGroup("stray", new GroupRound(1, List.of("stray"), List.of())));
        offer(1, next);
        offer(1, first);

        assertThat(turn()).startsWith(next, first);
    }

    @Test
    void oneOwnersFloodDelaysNoOthers() {
        offer(50_000, new Request.Renew("loud:held"));
        offer(50_000, new Request.Cancel("loud:stray"));
        offer(1, new Request.Renew("quiet:held"));
        offer(1, new Request.Cancel("quiet:waiting"));

        assertThat(turn()).contains(new Request.Renew("quiet:held"), new Request.Cancel("quiet:waiting"));
    }

    @Test
    void aBackedUpLogTakesOnlyWhatIsAboutLeasesAndAFullOneNothing() {
        leader.backedUp = true;
        leader.full = true;
        offer(1, new Request.Get("stray"));
        offer(1, new Request.Renew("held"));

        assertThat(turn()).isEmpty();
        assertThat(timed.hasWorkFor(leader)).isFalse();
        leader.full = false;
        assertThat(timed.hasWorkFor(leader)).isTrue();
        assertThat(turn()).containsExactly(new Request.Renew("held"));
        assertThat(timed.hasWorkFor(leader)).isFalse();
        leader.backedUp = false;
        assertThat(turn()).containsExactly(new Request.Get("stray"));
    }

    @Test
    void whatWaitsForItsTurnIsBoundedAndGoesStale() {
        leader.backedUp = true;
        offer(Triage.MOST_FOR_OTHER_IDS + 7, new Request.Renew("stray"));
        assertThat(turn()).isEmpty();
        assertThat(refusals).hasSize(7);

        leader.backedUp = false;
        nowMs += Triage.STALE_MS + 1;
        assertThat(turn()).isEmpty();
        assertThat(shed.of(Shed.LEADER_BEHIND)).isEqualTo(refusals.size()).isGreaterThan(7);
        timed.refuseAll(Answer.RESIGNED);
        assertThat(refusals).hasSize(Triage.MOST_FOR_OTHER_IDS + 7);
    }

    @Test
    void aQueryThatItsNodeHasGivenUpIsNotPlanned() {
        Request patient = new Request.Submit(Samples.query("patient"), 5000, new Request.Asker(1, false));
        offer(1, new Request.Submit(Samples.query("hasty"), 1000, new Request.Asker(2, false)));
        offer(1, patient);
        nowMs += 3001;

        List<Request> taken = new ArrayList<>();
        timed.takeQueries(10, call -> taken.add(call.request()));
        assertThat(taken).containsExactly(patient);
        assertThat(refusals).containsExactly(Inbox.TOO_MANY);
        assertThat(shed.of(Shed.CALLER_GONE)).isOne();
    }

    private void offer(int times, Request request) {
        assertThat(IntStream.range(0, times)).allMatch(time -> timed.offer(new Inbox.Call(request, refusals::add)));
    }

    private List<Request> turn() {
        List<Request> taken = new ArrayList<>();
        timed.takeOthers(leader, call -> taken.add(call.request()));
        return taken;
    }

    @Test
    void aFloodOfQueriesIsRefusedAndLeavesRoomForRenewals() {
        Inbox inbox = new Inbox(new Shed.Counts(), () -> 0);
        List<Answer> answers = new ArrayList<>();
        Inbox.Call submit = new Inbox.Call(new Request.Submit(Samples.query("q"), 0), answers::add);
        long accepted = IntStream.range(0, 2 * Inbox.MAX_QUERIES)
                .filter(number -> inbox.offer(submit))
                .count();

        assertThat(accepted).isEqualTo(Inbox.MAX_QUERIES);
        assertThat(inbox.offer(new Inbox.Call(new Request.Renew("held"), answers::add)))
                .isTrue();
        assertThat(inbox.offer(
                        new Inbox.Call(new Request.Quote(Samples.query("q").withTenant("other")), unheard -> {})))
                .isTrue();
        inbox.refuseAll(new Answer.Unavailable("closed"));
        assertThat(answers).hasSize(Inbox.MAX_QUERIES + 1);
        assertThat(inbox.offer(submit)).isTrue();
    }
}
