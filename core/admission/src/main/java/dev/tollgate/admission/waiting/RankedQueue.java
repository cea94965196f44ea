package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A priority queue of tenants, each with a priority queue of its queries. A tenant stands at the {@link Rank} of its first
 * query. That changes with what the tenant runs, so it is marked stale then, and ranked again when the queue is next read.
 * Where tenants have weights, a parent stands in it as one, with a queue of its children.
 */
final class RankedQueue {
    /** Where the ranks between tenants come from. */
    interface Ranking {
        /** Empty unless tenants have weights. */
        TenantTree tree();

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
        Node node = root;
        for (Weight step : tree.weightsOf(attempt.query.tenant())) {
            Node parent = node;
            node = parent.children.computeIfAbsent(step, absent -> new Node(parent, step));
        }
        if (node.queries.add(attempt)) {
            node.run();
        }
    }

    void remove(Attempt attempt) {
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
        }
    }

    boolean isEmpty() {
        return root.children.isEmpty();
    }

    @Nullable
    Attempt first() {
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
        }
        return isEmpty() ? null : root.first(0);
    }
}
