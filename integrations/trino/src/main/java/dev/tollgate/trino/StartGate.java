package dev.tollgate.trino;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what statements hold before they start, since a client may post one and never follow it. First goes one that
 * Trino has vouched for or whose transaction it began, then those of senders whose statements do start, and then of those
 * that have posted least.
 */
final class StartGate {
    /** Of each site, apart from the largest such statement there, since one of any size must be able to start. */
    static final double SHARE = 0.1;

    /** A client starts its query with its next request. One that takes longer than this can lose its place. */
    static final Duration GRACE = Duration.ofSeconds(3);

    /** With the router's patience for Tollgate, it stays below the gateway's timeout in the example. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A submit that takes longer is waiting for room, and holds none. */
    private static final Duration DECISION = Duration.ofSeconds(2);

    private static final int MAX_WAITING = 1000;
    private static final int MAX_PROVEN = 10_000;

    /** Who a post says it is from, and the address that the gateway got it from. */
    record Sender(String address, String user) {}

    /** The statement's turn did not come. */
    static final class Crowded extends RoutingRefusal {
        private static final long serialVersionUID = 1;

        Crowded() {
            super(
                    "Too many statements were posted and not started. Try again, and tell the platform team if it lasts.");
        }
    }

    /** One statement, from its arrival until it starts or is given up. */
    final class Pass {
        private final CompletableFuture<Pass> granted = new CompletableFuture<>();
        private final long arrivedNanos = nanos.getAsLong();
        private final Sender sender;
        private final Duration patience;
        private final boolean hasTicket;
        private final String transaction;

        /** How many posts of its sender, and of its address, were here when it came. */
        private final long ownAhead;

        private final long addressAhead;
        private long sinceNanos = arrivedNanos;
        private double share;

        /** Null until it is admitted. It then counts at every site. */
        private @Nullable String site;

        private Pass(double share, Sender sender, Duration patience, boolean hasTicket, String transaction) {
            this.hasTicket = hasTicket;
            this.transaction = transaction;
            this.share = share;
            this.sender = sender;
            this.patience = patience;
            ownAhead = count(sender::equals);
            addressAhead = count(other -> other.address.equals(sender.address));
        }

        Duration sinceArrival() {
            return Duration.ofNanos(nanos.getAsLong() - arrivedNanos);
        }

        void admitted(String at, double held) {
            synchronized (StartGate.this) {
                site = at;
                share = held;
                out.add(this);
            }
        }

        void started() {
            synchronized (StartGate.this) {
                leave();
                proven.remove(sender);
                remember(proven, sender);
            }
        }

        void neverStarted() {
            synchronized (StartGate.this) {
                leave();
                proven.remove(sender);
                transactions.remove(transaction);
            }
        }

        void leave() {
            synchronized (StartGate.this) {
                out.remove(this);
            }
        }

        /** A transaction may become known only after its first statement has come. */
        private boolean vouched() {
            return hasTicket || transactions.contains(transaction);
        }

        private boolean isOlderThan(Duration age) {
            return nanos.getAsLong() - sinceNanos > age.toNanos();
        }
    }

    private final Collection<String> sites;
    private final LongSupplier nanos;
    private final Set<Pass> out = new HashSet<>();
    private final List<Pass> waiting = new ArrayList<>();

    /** Those whose last statement started, and so had credentials that Trino took. */
    private final Set<Sender> proven = new LinkedHashSet<>();

    /** The tickets of posts that were turned away, and whose credentials Trino then took. Each is good for one post. */
    private final Set<String> tickets = new LinkedHashSet<>();

    /** Trino gives a transaction's ID only to a client whose credentials it took, and nobody can guess it. */
    private final Set<String> transactions = new LinkedHashSet<>();

    private final Comparator<Pass> order = Comparator.<Pass, Boolean>comparing(pass -> !pass.vouched())
            .thenComparing(pass -> !proven.contains(pass.sender))
            .thenComparingLong(pass -> pass.ownAhead)
            .thenComparingLong(pass -> pass.addressAhead);

    StartGate(Collection<String> sites, LongSupplier nanos) {
        this.sites = sites;
        this.nanos = nanos;
    }

    /** The next post with this ticket goes first. */
    synchronized void vouchFor(String ticket) {
        remember(tickets, ticket);
    }

    /** Its posts go first, until one of them does not start. */
    synchronized void vouchForTransaction(String id) {
        remember(transactions, id);
    }

    /**
     * {@code share} is the most of any site's cores that the statement could hold, and {@code transaction} is its client's
     * header, or empty. It may wait for {@code maxWait}.
     */
    CompletableFuture<Pass> enter(double share, Sender sender, String ticket, String transaction, Duration maxWait) {
        Pass pass;
        Pass evicted = null;
        synchronized (this) {
            pass = new Pass(
                    share,
                    sender,
                    maxWait.compareTo(PATIENCE) > 0 ? maxWait : PATIENCE,
                    tickets.remove(ticket),
                    transaction);
            if (mayPassTheLine(pass) && tryLetIn(pass)) {
                return CompletableFuture.completedFuture(pass);
            }
            waiting.add(pass);
            if (waiting.size() > MAX_WAITING) {
                waiting.sort(order);
                evicted = waiting.remove(MAX_WAITING);
            }
        }
        if (evicted != null) {
            refuse(evicted);
        }
        return pass.granted;
    }

    /** Lets in those that now fit. Call it while holding no lock, since they are submitted on this thread. */
    void advance() {
        List<Pass> entering = new ArrayList<>();
        List<Pass> late = new ArrayList<>();
        synchronized (this) {
            out.removeIf(pass -> pass.site == null && pass.isOlderThan(DECISION));
            List<Pass> line = waiting.stream().sorted(order).toList();
            waiting.clear();
            for (Pass pass : line) {
                if (mayPassTheLine(pass) && tryLetIn(pass)) {
                    entering.add(pass);
                } else {
                    (pass.isOlderThan(pass.patience) ? late : waiting).add(pass);
                }
            }
        }
        late.forEach(StartGate::refuse);
        entering.forEach(pass -> pass.granted.complete(pass));
    }

    synchronized boolean hasQueue() {
        return !waiting.isEmpty();
    }

    /** Whether the statements at that site that have had their grace must make way. */
    synchronized boolean crowded(String site) {
        return hasQueue() || isOver(sharesAt(site));
    }

    /** A post takes the room that another is waiting for only if its credentials are proven, and no less so. */
    private boolean mayPassTheLine(Pass pass) {
        return waiting.isEmpty()
                || pass.vouched()
                || (proven.contains(pass.sender) && waiting.stream().noneMatch(Pass::vouched));
    }

    private boolean tryLetIn(Pass pass) {
        for (String site : sites) {
            DoubleSummaryStatistics shares = sharesAt(site);
            shares.accept(pass.share);
            if (isOver(shares)) {
                return false;
            }
        }
        pass.sinceNanos = nanos.getAsLong();
        return out.add(pass);
    }

    private static boolean isOver(DoubleSummaryStatistics shares) {
        return shares.getCount() > 1 && shares.getSum() - shares.getMax() > SHARE;
    }

    private DoubleSummaryStatistics sharesAt(String site) {
        return out.stream()
                .filter(pass -> pass.site == null || pass.site.equals(site))
                .mapToDouble(pass -> pass.share)
                .summaryStatistics();
    }

    private long count(Predicate<Sender> which) {
        return Stream.concat(out.stream(), waiting.stream())
                .filter(pass -> which.test(pass.sender))
                .count();
    }

    private static <T> void remember(Set<T> latest, T one) {
        latest.add(one);
        if (latest.size() > MAX_PROVEN) {
            latest.remove(latest.iterator().next());
        }
    }

    private static void refuse(Pass pass) {
        pass.granted.completeExceptionally(new Crowded());
    }
}
