package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.Credit;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.relay.link.ReceiveWindow;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.RequestOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Lets a link's sender go on: each beat renews its {@link Credit}, and tells how far each read may go. Beats take turns on
 * several connections and wait for no answer, so neither a long round trip nor a lost packet leaves a gap.
 */
final class Beats {
    static final int LANES = 2;

    /** Enough for round trips of 2 s. */
    static final int MOST_UNANSWERED = 48;

    /** On a long link, an early beat would gain little. */
    private static final int MOST_UNANSWERED_FOR_EARLY = 4;

    /** Early beats are this far apart, so that each serves many reads. */
    private static final double LEAST_GAP_S = 0.004;

    /** Answers come once a period, give or take. */
    private static final double ANSWERED_FOR_PERIODS = 1.5;

    private static final class OpenRead {
        final ReceiveWindow window = new ReceiveWindow();
        long toldBytes = ReceiveWindow.ROOM_BYTES;
        long knownBytes = ReceiveWindow.ROOM_BYTES;
    }

    private final String link;
    private final String sender;
    private final LinkRates rates;
    private final List<Neighbours> lanes;
    private final Context loop;
    private final int[] unanswered = new int[LANES];
    private final Map<Integer, OpenRead> reads = new HashMap<>();

    /** The sender may still have reads of this relay's last run. */
    private int nextId = ThreadLocalRandom.current().nextInt();

    private int lane;
    private boolean beating;
    private boolean beatsEarly;
    private double beatAtS = Double.NEGATIVE_INFINITY;
    private double answeredAtS;

    /** The less of the last two, since one may have spanned a pause. Until there is one, a long one. */
    private double roundTripS = 1;

    private double lastRoundTripS = roundTripS;

    Beats(String link, String sender, LinkRates rates, List<Neighbours> lanes, Context loop) {
        this.link = link;
        this.sender = sender;
        this.rates = rates;
        this.lanes = lanes;
        this.loop = loop;
    }

    /** Gives the read a window until it is over, and names it in its request. */
    synchronized Intake open(RequestOptions request, Future<Void> over) {
        int id = nextId++;
        OpenRead read = new OpenRead();
        reads.put(id, read);
        request.putHeader(LinkReport.READ_HEADER, Integer.toString(id));
        if (!beating) {
            beating = true;
            answeredAtS = nowS() + roundTripS; // No answer can come sooner.
            loop.runOnContext(now -> beatOnTime());
        }
        over.onComplete(ended -> close(id));
        return new Intake(ReceiveWindow.ROOM_BYTES, bytes -> take(read, bytes));
    }

    /** Answers cross the link among the data, so they show that it is not cut that way. */
    synchronized boolean isAnswered() {
        return nowS() <= answeredAtS + ANSWERED_FOR_PERIODS * periodS();
    }

    private synchronized void close(int id) {
        reads.remove(id);
    }

    private synchronized void take(OpenRead read, int bytes) {
        read.window.take(bytes, roundTripS + periodS(), nowS());
        if (!beatsEarly && unanswered[lane] < MOST_UNANSWERED_FOR_EARLY && read.window.isUrgentSince(read.toldBytes)) {
            beatsEarly = true;
            loop.runOnContext(now -> beatEarly());
        }
    }

    private synchronized void beatEarly() {
        long waitMs = (long) (1000 * (beatAtS + LEAST_GAP_S - nowS()));
        if (waitMs > 0) {
            loop.owner().setTimer(waitMs, timer -> beatEarly());
        } else {
            beatsEarly = false;
            beat();
        }
    }

    private synchronized void beatOnTime() {
        beating = !reads.isEmpty();
        if (beating) {
            loop.owner().setTimer(Math.round(1000 * periodS()), timer -> beatOnTime());
            beat();
        }
    }

    /** It repeats every limit that has had no answer, so any one beat is enough. */
    private synchronized void beat() {
        int own = lane;
        lane = (lane + 1) % LANES;
        beatAtS = nowS();
        if (unanswered[own] < MOST_UNANSWERED) {
            Map<Integer, Long> limits = new HashMap<>();
            reads.forEach((id, read) -> {
                if (read.window.isNewsSince(read.knownBytes)) {
                    read.toldBytes = read.window.limitBytes();
                    limits.put(id, read.toldBytes);
                }
            });
            unanswered[own]++;
            new LinkReport(link, Map.of(), null, isAnswered(), limits)
                    .send(lanes.get(own), sender)
                    .onSuccess(tripS -> hearAnswer(limits, tripS))
                    .onComplete(done -> free(own));
        }
    }

    private synchronized void hearAnswer(Map<Integer, Long> limits, double tripS) {
        answeredAtS = nowS();
        roundTripS = Math.min(tripS, lastRoundTripS);
        lastRoundTripS = tripS;
        limits.forEach((id, limit) -> {
            OpenRead read = reads.get(id);
            if (read != null) {
                read.knownBytes = Math.max(read.knownBytes, limit);
            }
        });
    }

    private synchronized void free(int own) {
        unanswered[own]--;
    }

    private double periodS() {
        return Credit.periodS(rates.of(link));
    }

    private static double nowS() {
        return Monotonic.micros() / 1e6;
    }
}
