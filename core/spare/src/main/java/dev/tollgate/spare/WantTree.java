package dev.tollgate.spare;

import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Weight;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What tenants want of one resource, and their idle guarantees, as running sums over the tenant tree. Nobody can divide
 * among thousands of tenants for each query. Here a change, or a question about one tenant, takes logarithmic time.
 *
 * <p>Guaranteed cores that nobody has reserved are lent first to their own tenant's queries, then to its siblings', and then
 * to those under each further ancestor. What none of them wants is spare like any other. Loans and spare are both divided
 * by weighted max-min fairness at each level: what a tenant does not want of its part goes to its siblings first.
 */
public final class WantTree {
    private static final class Node {
        final Weight step;
        final Map<Weight, Node> byStep;
        final List<Node> children;
        /** The children that lack something: how much, and their weights, in order of the one over the other. */
        private final SumTree<Node> lacking = new SumTree<>();

        /** The children whose entries there are out of date. Changes are many, and a question reads only one path. */
        private final List<Node> unsorted = new ArrayList<>();

        private boolean isUnsorted;

        SumTree.@Nullable Entry<Node> entry;
        int placeAmongSiblings;
        long ownIdle;

        // Of this node and all below it.
        long wanted;
        long idle;

        /** The idle guarantees of its children that nobody below them wants. */
        long passedUp;

        /** In the last division, before it was cut to the spare. */
        double lent;

        Node(Weight step) {
            this.step = step;
            byStep = step.group() ? new HashMap<>() : Map.of();
            children = step.group() ? new ArrayList<>() : List.of();
        }

        Node child(Weight next) {
            return byStep.getOrDefault(next, ABSENT);
        }

        /** Call it before any child's entry is read. */
        SumTree<Node> lacking() {
            while (!unsorted.isEmpty()) {
                Node child = unsorted.remove(unsorted.size() - 1);
                if (child.entry != null) {
                    lacking.remove(child.entry);
                }
                double lacks = (double) (child.wanted - child.idle);
                double weight = child.step.weight();
                child.entry = lacks > 0 ? lacking.add(child, lacks / weight, lacks, weight) : null;
                child.isUnsorted = false;
            }
            return lacking;
        }

        void changed(Node child) {
            if (!child.isUnsorted) {
                child.isUnsorted = true;
                unsorted.add(child);
            }
            // Children that have been dropped would otherwise pile up.
            if (unsorted.size() > 2 * children.size()) {
                lacking();
            }
        }

        Node adopt(Weight next) {
            Node child = new Node(next);
            child.placeAmongSiblings = children.size();
            children.add(child);
            return child;
        }

        void drop(Node child) {
            byStep.remove(child.step);
            Node last = children.remove(children.size() - 1);
            if (last != child) {
                last.placeAmongSiblings = child.placeAmongSiblings;
                children.set(last.placeAmongSiblings, last);
            }
        }
    }

    private static final Node ABSENT = new Node(new Weight("", true, 1));

    private final TenantTree tree;
    private final Node root = new Node(ABSENT.step);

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

    /** The tenant's weighted part of the supply, if it wanted all of it. Others want only what their guarantees leave. */
    public double partOf(String tenant, long supply) {
        double part = (double) supply;
        Node parent = root;
        for (Weight step : tree.weightsOf(tenant)) {
            Node node = parent.child(step);
            part = step.weight() * level(parent.lacking(), part, step.weight(), node.entry);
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
        Node top = root.child(path.get(0));
        double lent = 0;
        Node parent = top;
        for (Weight step : path.subList(1, path.size())) {
            Node node = parent.child(step);
            double supply = lent + (double) (parent.ownIdle + parent.passedUp + morePassedUp(node, more));
            lent = Math.min(
                    (double) Math.max(0, node.wanted + more - node.idle),
                    step.weight() * level(parent.lacking(), supply, step.weight(), node.entry));
            parent = node;
        }
        lent = Math.min((double) spare, lent + (double) parent.ownIdle);
        return lent * cutTo(spare, lentToAll() - morePassedUp(top, more));
    }

    /** What is left of that much spare once the idle guarantees are lent. */
    long beyondLoans(long spare) {
        return Math.max(0, spare - lentToAll());
    }

    /** Tells each tenant that wants something its loan, plus its part of the rest if any has a weight. It takes linear time. */
    void divide(long spare, ObjDoubleConsumer<String> parts) {
        root.children.forEach(top -> lend(top, 0));
        divide(root, tree.hasWeights() ? (double) beyondLoans(spare) : 0, cutTo(spare, lentToAll()), parts);
    }

    private long lentToAll() {
        return root.idle - root.passedUp;
    }

    /** Rigid work or unhealthy servers can leave less spare than is idle. */
    private static double cutTo(long spare, long lent) {
        return lent > spare ? (double) spare / (double) lent : 1;
    }

    private static void lend(Node node, double fromAbove) {
        node.lent = Math.min((double) node.wanted, fromAbove + (double) node.idle);
        if (!node.children.isEmpty()) {
            double level = level(node.lacking(), fromAbove + (double) (node.ownIdle + node.passedUp), 0, null);
            for (Node child : node.children) {
                lend(child, child.entry == null ? 0 : Math.min(child.entry.first, level * child.step.weight()));
            }
        }
    }

    private static void divide(Node node, double supply, double cut, ObjDoubleConsumer<String> parts) {
        if (!node.step.group()) {
            if (node.wanted > 0) {
                parts.accept(node.step.tenant(), node.lent * cut + supply);
            }
            return;
        }
        double level = supply == 0 ? 0 : levelAfterLoans(node.children, supply, cut);
        for (Node child : node.children) {
            divide(child, Math.min(unlent(child, cut), level * child.step.weight()), cut, parts);
        }
    }

    /** Each pass raises the level by what the satisfied leave. That settles in a few passes, and needs no sorting. */
    private static double levelAfterLoans(List<Node> siblings, double supply, double cut) {
        double level = 0;
        while (true) {
            double left = supply;
            double weightLeft = 0;
            for (Node node : siblings) {
                if (unlent(node, cut) <= level * node.step.weight()) {
                    left -= unlent(node, cut);
                } else {
                    weightLeft += node.step.weight();
                }
            }
            if (weightLeft == 0 || left / weightLeft <= level) {
                return level;
            }
            level = left / weightLeft;
        }
    }

    private static double unlent(Node node, double cut) {
        return Math.max(0, (double) node.wanted - node.lent * cut);
    }

    /**
     * What each unit of weight gets of the supply, among the siblings that get less than they lack.
     *
     * @param greedyWeight that of one more sibling, which wants all that it can get
     * @param replaced a sibling to leave out
     */
    private static double level(
            SumTree<Node> siblings, double supply, double greedyWeight, SumTree.@Nullable Entry<Node> replaced) {
        double satisfied = 0;
        double weightUnsatisfied = 0;
        boolean replacedIsSatisfied = false;
        for (SumTree.Entry<Node> at = siblings.root(); at != null; ) {
            double upToHere = satisfied + SumTree.firstSum(at.left) + at.first;
            double weightAfter = weightUnsatisfied + SumTree.secondSum(at.right);
            boolean pastReplaced = replaced != null && !at.isBefore(replaced);
            double leftOut = replaced == null ? 0 : pastReplaced ? replaced.first : at.key * replaced.second;
            if (upToHere + at.key * (weightAfter + greedyWeight) - leftOut <= supply) {
                satisfied = upToHere;
                replacedIsSatisfied = pastReplaced;
                at = at.right;
            } else {
                weightUnsatisfied = weightAfter + at.second;
                at = at.left;
            }
        }
        if (replaced != null) {
            satisfied -= replacedIsSatisfied ? replaced.first : 0;
            weightUnsatisfied -= replacedIsSatisfied ? 0 : replaced.second;
        }
        double weight = greedyWeight + Math.max(0, weightUnsatisfied);
        return weight == 0 ? Double.POSITIVE_INFINITY : Math.max(0, supply - satisfied) / weight;
    }

    private static long morePassedUp(Node node, long moreWanted) {
        return Math.max(0, node.idle - node.wanted - moreWanted) - Math.max(0, node.idle - node.wanted);
    }

    private Node find(List<Weight> path) {
        Node node = root;
        for (Weight step : path) {
            node = node.child(step);
        }
        return node;
    }

    private void add(List<Weight> path, long wanted, long idle) {
        root.idle += idle;
        Node parent = root;
        for (Weight step : path) {
            Node node = parent.byStep.computeIfAbsent(step, parent::adopt);
            parent.passedUp += morePassedUp(node, wanted - idle);
            node.wanted += wanted;
            node.idle += idle;
            parent.changed(node);
            if (node.wanted == 0 && node.idle == 0) {
                parent.drop(node);
            }
            parent = node;
        }
        parent.ownIdle += idle;
    }
}
