package dev.tollgate.testbed.faults;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Poll;
import dev.tollgate.testbed.load.SiteClients;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Small queries at a set rate, whatever the answers, through clients that retry. Each admission is completed at once. */
final class Surge implements AutoCloseable {
    private static final long SECOND_US = 1_000_000;
    private static final long STEP_US = SECOND_US / 4;
    private static final int CALM_STEPS = 8;
    private static final int LEAST_OPEN_AT_THE_PEAK = 500;

    /** With more open, nodes answer 429, and the cell idles while the clients pause. */
    private static final double OPEN_AT_THE_PEAK_S = 0.3;

    private final SiteClients clients;
    private final List<String> sites;
    private final Queue<Observed> observed = new ConcurrentLinkedQueue<>();
    private final AtomicLong answered = new AtomicLong();
    private final AtomicInteger open = new AtomicInteger();
    private final ScheduledExecutorService pacer = Executors.newSingleThreadScheduledExecutor();
    private final long tag = ClientClock.micros();
    private volatile double perSecond;
    private volatile int leastOpen;
    private volatile double maxWaitS;
    private double dueUs = (double) ClientClock.micros();
    private long sent;

    /** The queries go through these sites' agents, and run there. */
    Surge(Stage stage, List<String> sites) {
        clients = stage.crowd.newSiteClients(sites.stream()
                .flatMap(site -> stage.agents(site).stream())
                .map(agent -> new Target(agent.site(), URI.create(agent.url())))
                .toList());
        this.sites = sites;
        var unused = pacer.scheduleWithFixedDelay(this::sendDue, 0, 5, TimeUnit.MILLISECONDS);
    }

    /** Keeps the cell busy for that long, and returns the decisions a second of the last third. */
    double findPeak(int seconds) throws IOException, InterruptedException {
        leastOpen = LEAST_OPEN_AT_THE_PEAK;
        for (int second = 0; second < seconds; second++) {
            long before = answered.get();
            TimeUnit.SECONDS.sleep(1);
            leastOpen = Math.max(LEAST_OPEN_AT_THE_PEAK, (int) (OPEN_AT_THE_PEAK_S * (answered.get() - before)));
        }
        long endUs = ClientClock.micros();
        return rateOf(end(), endUs - seconds * SECOND_US / 3, endUs);
    }

    static double rateOf(Sample all, long fromUs, long toUs) {
        Sample decided =
                all.where(one -> one.decision() != null && one.answeredUs() >= fromUs && one.answeredUs() < toUs);
        return decided.size() * 1e6 / (toUs - fromUs);
    }

    /** Returns the time at its end. The rate goes on until the next call. */
    long offer(double rate, int seconds) throws InterruptedException {
        perSecond = rate;
        TimeUnit.SECONDS.sleep(seconds);
        return ClientClock.micros();
    }

    /** For the queries that are sent from now on. All fit, so none has to wait for room. */
    void allowToWait(double seconds) {
        maxWaitS = seconds;
    }

    /** A lease that is kept by one of the clients that send the surge, on its connections. */
    CompletableFuture<Reservation> hold(int number, double leaseS) {
        String site = sites.get(number % sites.size());
        Query query = small("held" + tag + "." + number, site).withLeaseS(leaseS);
        return clients.of(query.id()).reserve(query);
    }

    /** Stops sending, and returns once each query is decided or its client has given up. */
    Sample end() throws IOException, InterruptedException {
        perSecond = 0;
        leastOpen = 0;
        Poll.await(Stage.EVENTUALLY, () -> open.get() == 0);
        return new Sample(List.copyOf(observed));
    }

    /**
     * A quarter of a second is slow if the queries that were due in it have a p99 wait of over twice the usual one, and 50 ms
     * over it. Waits are normal from the first two seconds with no slow quarter. Infinite if there are none.
     */
    static double secondsToNormal(Sample all, double usualMs, long fromUs, long toUs) {
        Sample after = all.sentIn(fromUs, toUs);
        int calm = 0;
        for (long atUs = fromUs; atUs + STEP_US <= toUs; atUs += STEP_US) {
            Sample step = after.sentIn(atUs, atUs + STEP_US);
            boolean slow = step.size() == 0
                    || step.where(one -> one.decision() == null).size() > 0
                    || step.waitMs(99) > Math.max(2 * usualMs, usualMs + 50);
            calm = slow ? 0 : calm + 1;
            if (calm == CALM_STEPS) {
                return (atUs - (CALM_STEPS - 1) * STEP_US - fromUs) / 1e6;
            }
        }
        return Double.POSITIVE_INFINITY;
    }

    @Override
    public void close() {
        pacer.shutdownNow();
        clients.close();
    }

    /** A wait counts from when its query was due, so a sender that falls behind hides nothing. */
    private void sendDue() {
        long nowUs = ClientClock.micros();
        double rate = perSecond;
        for (; rate > 0 && dueUs < nowUs; dueUs += 1e6 / rate) {
            send((long) dueUs);
        }
        dueUs = Math.max(dueUs, (double) nowUs);
        for (long lacking = leastOpen - (sent - answered.get()); lacking > 0; lacking--) {
            send(nowUs);
        }
    }

    private static Query small(String name, String site) {
        return Query.of(name + "@" + site, 1, List.of(Input.of(List.of(site), 0, 0.001)))
                .withValue(Crowd.PRICELESS);
    }

    private void send(long sentUs) {
        String site = sites.get((int) (sent % sites.size()));
        Query query = small("surge" + tag + "." + sent++, site)
                .withLeaseS(Crowd.LONGEST_LEASE_S)
                .withMaxWaitS(maxWaitS);
        TollgateClient client = clients.of(query.id());
        open.incrementAndGet();
        var unused = client.submit(query)
                .whenComplete((record, fault) -> observed.add(
                        new Observed(query, sentUs, ClientClock.micros(), fault == null ? record.decision() : null)))
                .whenComplete((record, fault) -> answered.incrementAndGet())
                .thenCompose(record ->
                        record.held() ? client.complete(query.id(), null) : CompletableFuture.completedFuture(record))
                .whenComplete((record, fault) -> open.decrementAndGet());
    }
}
