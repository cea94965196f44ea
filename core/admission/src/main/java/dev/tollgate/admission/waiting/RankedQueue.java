package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
<<<<<<< HEAD
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
||||||| constructed merge base
import java.util.LinkedHashMap;
=======
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
>>>>>>> 55539368
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

<<<<<<< HEAD
/**
 * Queries in their {@link FairOrder}, which keeps changing between tenants but never within one. The tenants' first queries
 * play a tournament. A match is played again only if a tenant below it has changed, or the loser may have caught up.
 */
||||||| constructed merge base
/** Queries in their {@link FairOrder}, which keeps changing between tenants but never within one. */
=======
/**
 * A priority queue of tenants, each with a priority queue of its queries. A tenant stands at the {@link Rank} of its first
 * query. That changes with what the tenant runs, so it is marked stale then, and ranked again when the queue is next read.
 * Where tenants have weights, a parent stands in it as one, with a queue of its children.
 */
>>>>>>> 55539368
final class RankedQueue {
<<<<<<< HEAD
    private static final double OUTDATED = Double.NEGATIVE_INFINITY;

    private static final class Seat {
        final NavigableSet<Attempt> queries = new TreeSet<>(FairOrder.WITHIN_A_TENANT);
        int number;
    }

    private final FairOrder order;
    private final Map<String, Seat> byTenant = new HashMap<>();
    private final List<Seat> seats = new ArrayList<>();

    /** Match m is between the winners of 2m and 2m + 1. The second half stands for the seats. */
    private @Nullable Attempt[] winners = new Attempt[2];

    /** By match, the {@link FairOrder#rounds} until which its winner stands. */
    private double[] standsUntil = {OUTDATED, OUTDATED};
||||||| constructed merge base
    private final FairOrder order;
    private final Map<String, NavigableSet<Attempt>> byTenant = new LinkedHashMap<>();
=======
    /** Where the ranks between tenants come from. */
    interface Ranking {
        /** Empty unless tenants have weights. */
        TenantTree tree();
>>>>>>> 55539368

        /** Among its tenant's, or that one's ancestor's, siblings at that depth of the tree. */
        Rank rankAt(int depth, Attempt attempt);

        /** Each listener in the set is run and removed when the tenant's own load next changes. */
        Set<Runnable> listenersOf(Weight step);

        /** When it changes, so have the ranks of all tenants. */
        long age();
    }

    private final class Node implements Runnable {
        final @Nullable Node parent;
        final Weight step;
        /** It has either queries or children. */
        final NavigableSet<Attempt> queries = new TreeSet<>(Comparator.comparing(Rank::of));

        final Map<Weight, Node> children = new HashMap<>();
        final NavigableMap<Rank, Node> ranked = new TreeMap<>();
        final Set<Node> stale = new LinkedHashSet<>();

        @Nullable
        Rank rank;

        Node(@Nullable Node parent, Weight step) {
            this.parent = parent;
            this.step = step;
        }

        @Override
        public void run() {
            if (parent != null) {
                if (rank != null) {
                    parent.ranked.remove(rank);
                    rank = null;
                }
                parent.stale.add(this);
                parent.run();
            }
        }

        Attempt first(int depth) {
            if (children.isEmpty()) {
                return queries.first();
            }
            for (Iterator<Node> each = stale.iterator(); each.hasNext(); each.remove()) {
                Node child = each.next();
                child.rank = ranking.rankAt(depth, child.first(depth + 1));
                ranked.put(child.rank, child);
                ranking.listenersOf(child.step).add(child);
            }
            return ranked.firstEntry().getValue().first(depth + 1);
        }

        void dropIfEmpty() {
            if (parent != null && queries.isEmpty() && children.isEmpty()) {
                parent.children.remove(step);
                parent.stale.remove(this);
                ranking.listenersOf(step).remove(this);
                parent.dropIfEmpty();
            }
        }

        Stream<Attempt> all() {
            return Stream.concat(queries.stream(), children.values().stream().flatMap(Node::all));
        }
    }

    private final Ranking ranking;
    private final Node root = new Node(null, new Weight("", true, 1));
    private TenantTree tree = TenantTree.EMPTY;
    private long rankedAtAge;

    RankedQueue(Ranking ranking) {
        this.ranking = ranking;
    }

    void add(Attempt attempt) {
<<<<<<< HEAD
        Seat seat = byTenant.computeIfAbsent(attempt.query.tenant(), this::newSeat);
        seat.queries.add(attempt);
        outdate(seat.number);
    }

    private Seat newSeat(String tenant) {
        Seat seat = new Seat();
        seat.number = seats.size();
        seats.add(seat);
        if (2 * seats.size() > winners.length) {
            winners = new Attempt[2 * winners.length];
            standsUntil = new double[winners.length];
            Arrays.fill(standsUntil, OUTDATED);
        }
        order.watch(tenant, this);
        return seat;
||||||| constructed merge base
        byTenant.computeIfAbsent(attempt.query.tenant(), tenant -> new TreeSet<>(FairOrder.WITHIN_A_TENANT))
                .add(attempt);
=======
        Node node = root;
        for (Weight step : tree.weightsOf(attempt.query.tenant())) {
            Node parent = node;
            node = parent.children.computeIfAbsent(step, absent -> new Node(parent, step));
        }
        if (node.queries.add(attempt)) {
            node.run();
        }
>>>>>>> 55539368
    }

    void remove(Attempt attempt) {
<<<<<<< HEAD
        String tenant = attempt.query.tenant();
        Seat seat = byTenant.get(tenant);
        if (seat == null || !seat.queries.remove(attempt)) {
            return;
        }
        outdate(seat.number);
        if (seat.queries.isEmpty()) {
            byTenant.remove(tenant);
            order.unwatch(tenant, this);
            Seat last = seats.get(seats.size() - 1);
            outdate(last.number);
            last.number = seat.number;
            seats.set(seat.number, last);
            seats.remove(seats.size() - 1);
        }
    }

    /** The tenant's offers have changed, by more than the passing of rounds. */
    void changed(String tenant) {
        Seat seat = byTenant.get(tenant);
        if (seat != null) {
            outdate(seat.number);
||||||| constructed merge base
        NavigableSet<Attempt> own = byTenant.get(attempt.query.tenant());
        if (own != null && own.remove(attempt) && own.isEmpty()) {
            byTenant.remove(attempt.query.tenant());
=======
        Node node = root;
        for (Weight step : tree.weightsOf(attempt.query.tenant())) {
            node = node.children.get(step);
            if (node == null) {
                return;
            }
        }
        if (node.queries.remove(attempt)) {
            node.run();
            node.dropIfEmpty();
>>>>>>> 55539368
        }
    }

    boolean isEmpty() {
<<<<<<< HEAD
        return seats.isEmpty();
||||||| constructed merge base
        return byTenant.isEmpty();
=======
        return root.children.isEmpty();
>>>>>>> 55539368
    }

    @Nullable
    Attempt first() {
<<<<<<< HEAD
        return winnerOf(1);
    }

    private void outdate(int seat) {
        for (int match = winners.length / 2 + seat; match > 0; match /= 2) {
            standsUntil[match] = OUTDATED;
            winners[match] = null;
        }
    }

    private @Nullable Attempt winnerOf(int match) {
        if (standsUntil[match] > order.rounds()) {
            return winners[match];
        }
        int seat = match - winners.length / 2;
        if (seat >= 0) {
            winners[match] = seat < seats.size() ? seats.get(seat).queries.first() : null;
            standsUntil[match] = Double.POSITIVE_INFINITY;
        } else {
            play(match, winnerOf(2 * match), winnerOf(2 * match + 1));
        }
        return winners[match];
    }

    private void play(int match, @Nullable Attempt one, @Nullable Attempt other) {
        standsUntil[match] = Math.min(standsUntil[2 * match], standsUntil[2 * match + 1]);
        if (one == null || other == null) {
            winners[match] = one == null ? other : one;
            return;
||||||| constructed merge base
        Attempt first = null;
        for (NavigableSet<Attempt> own : byTenant.values()) {
            first = first == null || order.goesBefore(own.first(), first) ? own.first() : first;
=======
        if (tree != ranking.tree()) {
            List<Attempt> all = root.all().toList();
            all.forEach(this::remove);
            tree = ranking.tree();
            all.forEach(this::add);
        }
        if (rankedAtAge != ranking.age()) {
            rankedAtAge = ranking.age();
            while (!root.ranked.isEmpty()) {
                root.ranked.firstEntry().getValue().run();
            }
>>>>>>> 55539368
        }
<<<<<<< HEAD
        Attempt winner = order.goesBefore(one, other) ? one : other;
        winners[match] = winner;
        standsUntil[match] = Math.min(standsUntil[match], order.staysAheadUntil(winner, winner == one ? other : one));
||||||| constructed merge base
        return first;
=======
        return isEmpty() ? null : root.first(0);
>>>>>>> 55539368
    }
}
