package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Allowances;
import dev.tollgate.relay.hop.Carried;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.relay.hop.ReadRoute;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The first claim has paid for 1,000 bytes, on either of two routes. */
class PaymentsTest implements Payments.Errands {
    private static final Allowances.Limit LIMIT = new Allowances.Limit(1000, 1000);
    private static final PaidBytes.Way DIRECT = new PaidBytes.Way(Map.of("a>c", LIMIT), LIMIT, List.of());
    private static final PaidBytes.Way OTHER = new PaidBytes.Way(Map.of("b>c", LIMIT), LIMIT, List.of());
    private static final Read READ = new Read(ReadRoute.of("q", null, List.of()), "/d/file", Map.of(), false);

    private final PaidBytes paid = new PaidBytes(() -> new Allowances.Grant(0, 0, false));
    private final Payments payments = new Payments(paid);
    private final List<Map<String, Long>> claims = new ArrayList<>();
    private final Promise<List<Carried>> senders = Promise.promise();
    private long mostClaimedBytes = Long.MAX_VALUE;

    private record Request(Payments.Wish wish, Future<PaidBytes.Hold> hold) {}

    private record Size(long newBytes) implements Payments.Sized {
        @Override
        public ReadRefusal refusalOf(long inAll) {
            return inAll > 2000 ? new ReadRefusal(402, "past the allowance") : null;
        }

        @Override
        public RuntimeException detour() {
            return null;
        }
    }

    @Test
    void nothingIsClaimedWhileAnotherRequestMayGiveBytesBack() {
        Request open = ask(OTHER, 600);
        Request large = ask(DIRECT, 900);
        assertThat(large.hold.isComplete()).isFalse();

        answer(open, 100);

        assertThat(large.hold.succeeded()).isTrue();
        assertThat(claims).isEmpty();
    }

    @Test
    void onlyWhatASenderSaysItCarriedIsClaimed() {
        giveUp(ask(OTHER, 600));
        Request large = ask(DIRECT, 900);
        assertThat(claims).isEmpty();

        senders.complete(List.of(new Carried(250, 1), new Carried(40, 1)));

        assertThat(large.hold.succeeded()).isTrue();
        assertThat(claims).containsExactly(Map.of("a>c", 150L, "b>c", 0L));
    }

    @Test
    void aRequestThatReachedNoSenderCostsNothing() {
        giveUp(ask(OTHER, 600));
        Request whole = ask(DIRECT, 1000);

        senders.complete(List.of(new Carried(0, 2)));

        assertThat(whole.hold.succeeded()).isTrue();
        assertThat(claims).isEmpty();
    }

    @Test
    void whileASenderIsSilentOnlyWhatFitsIsReadAndNoGuessIsBilled() {
        giveUp(ask(OTHER, 600));
        Request large = ask(DIRECT, 900);

        senders.fail("cut off");

        assertThat(ReadRefusal.statusOf(large.hold.cause())).isEqualTo(503);
        assertThat(ask(DIRECT, 400).hold.succeeded()).isTrue();
        assertThat(claims).isEmpty();
    }

    @Test
    void bytesThatAHopHasRepeatedByItselfArePaidByTheNextRead() {
        answer(ask(DIRECT, 500), 500);
        Request refused = ask(DIRECT, 500);
        refused.hold.result().dispute();
        answer(refused, 0);
        Request again = ask(DIRECT, 500);

        senders.complete(List.of(new Carried(530, 1)));

        assertThat(again.hold.succeeded()).isTrue();
        assertThat(claims).containsExactly(Map.of("a>c", 30L));
    }

    @Test
    void readsThatWaitTogetherShareAClaimUnlessTheyPassTheAllowance() {
        Request first = ask(DIRECT, 1000);
        List.of(900L, 900L, 900L).forEach(bytes -> ask(DIRECT, bytes));

        answer(first, 1000);

        assertThat(claims).containsExactly(Map.of("a>c", 1800L));
    }

    @Test
    void aCapThatRefusesTheSharedClaimStillPaysForOneRead() {
        mostClaimedBytes = 500;
        Request first = ask(DIRECT, 1000);
        Request second = ask(DIRECT, 400);
        Request third = ask(DIRECT, 400);

        answer(first, 1000);
        answer(second, 400);

        assertThat(ReadRefusal.statusOf(third.hold.cause())).isEqualTo(402);
    }

    private Request ask(PaidBytes.Way way, long bytes) {
        var wish = new Payments.Wish(way, READ, bytes, new Size(bytes), this);
        return new Request(wish, payments.hold(wish));
    }

    private void answer(Request request, int bytes) {
        request.hold.result().shrinkTo(bytes);
        request.hold.result().deliver(bytes);
        payments.answered(request.wish);
    }

    private void giveUp(Request request) {
        request.hold.result().giveUp();
        payments.answered(request.wish);
    }

    @Override
    public Future<List<Carried>> ask(Read broken, ReadRoute.Paid question) {
        return senders.future();
    }

    @Override
    public Future<?> claim(Map<String, Long> bytesByLink) {
        if (bytesByLink.values().stream().anyMatch(bytes -> bytes > mostClaimedBytes)) {
            return Future.failedFuture(new ReadRefusal(402, "past the cap"));
        }
        claims.add(bytesByLink);
        return Future.succeededFuture();
    }

    @Override
    public Future<?> pause() {
        return Future.succeededFuture();
    }
}
