package dev.tollgate.spare;

import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What tenants want of one resource, and their idle guarantees, as running sums over the tenant tree. A leader asks for one
 * tenant's part in every plan, and cannot divide among thousands each time. Here a change or a question takes logarithmic
 * time, and gives what {@link FairPart#byWeight} or {@link IdleGuarantees#lend} would.
 */
public final class WantTree {
    private static final class Node {
        final Map<Weight, Node> children = new HashMap<>();
        /** The children that lack something, by how much for their weight. */
        final SumTree<Node> lacking = new SumTree<>();

        SumTree.@Nullable Entry<Node> entry;
        long ownIdle;

        // Of this node and all below it.
        long wanted;
        long idle;

        /** The idle guarantees of its children that nobody below them wants. */
        long passedUp;
    }

    private static final Node ABSENT = new Node();

    private final TenantTree tree;
    private final Node root = new Node();

    public WantTree(TenantTree tree) {
        this.tree = tree;
    }

    public TenantTree tree() {
        return tree;
    }

    /** A negative amount takes back what was added. */
    public void addWanted(String tenant, long amount) {
        if (amount != 0) {
            add(tree.weightsOf(tenant), amount, 0);
        }
    }

    /** Sets how much of the tenant's own guarantee nobody has reserved. */
    public void setIdle(String tenant, long amount) {
        List<Weight> path = tree.weightsOf(tenant);
        boolean group = path.size() > 1 && path.get(path.size() - 2).tenant().equals(tenant);
        path = group ? path.subList(0, path.size() - 1) : path;
        long more = amount - find(path).ownIdle;
        if (more != 0) {
            add(path, 0, more);
        }
    }

    /** The tenant's weighted part of the supply, if it wanted all of it. There must be no idle guarantees. */
    public double partOf(String tenant, long supply) {
        double part = (double) supply;
        Node parent = root;
        for (Weight step : tree.weightsOf(tenant)) {
            Node node = parent.children.getOrDefault(step, ABSENT);
            part = parent.lacking.partOfGreedy(part, step.weight(), node.entry);
            parent = node;
        }
        return part;
    }

    /** What the tenant would be lent of the idle guarantees, if it wanted all the spare. */
    public double loanOf(String tenant, long spare) {
        if (root.idle == 0) {
            return 0;
        }
        List<Weight> path = tree.weightsOf(tenant);
        long more = spare - find(path).wanted;
        Node top = root.children.getOrDefault(path.get(0), ABSENT);
        double lent = 0;
        Node parent = top;
        for (Weight step : path.subList(1, path.size())) {
            Node node = parent.children.getOrDefault(step, ABSENT);
            double supply = lent + (double) (parent.ownIdle + parent.passedUp + morePassedUp(node, more));
            lent = Math.min(
                    (double) Math.max(0, node.wanted + more - node.idle),
                    parent.lacking.partOfGreedy(supply, step.weight(), node.entry));
            parent = node;
        }
        lent = Math.min((double) spare, lent + (double) parent.ownIdle);
        long lentToAll = root.idle - root.passedUp - morePassedUp(top, more);
        return lentToAll > spare ? lent * (double) spare / (double) lentToAll : lent;
    }

    private static long morePassedUp(Node node, long moreWanted) {
        return Math.max(0, node.idle - node.wanted - moreWanted) - Math.max(0, node.idle - node.wanted);
    }

    private Node find(List<Weight> path) {
        Node node = root;
        for (Weight step : path) {
            node = node.children.getOrDefault(step, ABSENT);
        }
        return node;
    }

    private void add(List<Weight> path, long wanted, long idle) {
        root.wanted += wanted;
        root.idle += idle;
        Node parent = root;
        for (Weight step : path) {
            Node node = parent.children.computeIfAbsent(step, absent -> new Node());
            parent.passedUp += morePassedUp(node, wanted - idle);
            node.wanted += wanted;
            node.idle += idle;
            if (node.entry != null) {
                parent.lacking.remove(node.entry);
            }
            double lacks = (double) (node.wanted - node.idle);
            node.entry = lacks > 0 ? parent.lacking.add(node, lacks / step.weight(), lacks, step.weight()) : null;
            if (node.wanted == 0 && node.idle == 0) {
                parent.children.remove(step);
            }
            parent = node;
        }
        parent.ownIdle += idle;
    }
}
