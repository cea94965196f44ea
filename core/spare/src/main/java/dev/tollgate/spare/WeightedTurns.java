package dev.tollgate.spare;

import dev.tollgate.model.Weight;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whose turn it is, where things are handed out one at a time. This is start-time fair queueing at each level of the tenant
 * tree: of siblings, the one that has had least for its weight goes next.
 */
public final class WeightedTurns {
    /** A tenant that asks but cannot be served keeps credit for about this many turns, or it would later shut the rest out. */
    private static final int LEAST_CREDIT_TURNS = 64;

    private static final int CREDIT_ROUNDS = 8;
    private static final int MOST_IDLE = 1000;

    /** One tenant or group. Times are virtual: amounts over weights. */
    private static final class Node {
        final double weight;
        double nextTurnAt;
        int seatsAsking;

        // The rest is about its children.
        final Map<Weight, Node> children = new HashMap<>();
        int asking;
        double askingWeight;
        double now;
        double oldestCreditAt;
        double lastMarkAt;
        int turnsSinceMark;

        Node(double weight, double nextTurnAt) {
            this.weight = weight;
            this.nextTurnAt = nextTurnAt;
        }

        /** An idle child is remembered for a while, or asking for one thing at a time would always come first. */
        Node child(Weight step) {
            if (children.size() > MOST_IDLE + 2 * asking) {
                children.values().removeIf(child -> child.seatsAsking == 0);
            }
            return children.computeIfAbsent(step, absent -> new Node(step.weight(), now));
        }

        void beginTurnOf(Node child) {
            if (++turnsSinceMark >= Math.max(LEAST_CREDIT_TURNS, CREDIT_ROUNDS * asking)) {
                oldestCreditAt = lastMarkAt;
                lastMarkAt = now;
                turnsSinceMark = 0;
            }
            child.nextTurnAt = Math.max(child.nextTurnAt, oldestCreditAt);
        }

        /** How long the amount would take if all that ask were served at once. */
        double timeFor(double amount, Node child) {
            return amount / Math.max(askingWeight, child.weight);
        }
    }

    /** One caller's place in the order. A tenant may have several, which share its turns. */
    public final class Seat {
        private final List<Weight> weights;
        /** From the root down. */
        private final Node[] path;

        private Seat(List<Weight> weights) {
            this.weights = weights;
            path = new Node[weights.size() + 1];
            findPath();
        }

        /** Time in which a tenant has asked for nothing earns it nothing. Calls alternate with {@link #stopAsking}. */
        public void ask() {
            findPath();
            for (int level = 1; level < path.length; level++) {
                Node node = path[level];
                Node parent = path[level - 1];
                if (node.seatsAsking++ == 0) {
                    node.nextTurnAt = Math.max(node.nextTurnAt, parent.now);
                    parent.asking++;
                    parent.askingWeight += node.weight;
                }
            }
        }

        public void stopAsking() {
            for (int level = 1; level < path.length; level++) {
                if (--path[level].seatsAsking == 0) {
                    path[level - 1].asking--;
                    path[level - 1].askingWeight -= path[level].weight;
                }
            }
        }

        public void takeTurn(double amount) {
            for (int level = 1; level < path.length; level++) {
                Node node = path[level];
                Node parent = path[level - 1];
                parent.beginTurnOf(node);
                parent.now = Math.max(parent.now, node.nextTurnAt + parent.timeFor(amount, node));
                node.nextTurnAt += amount / node.weight;
            }
        }

        /** An earlier turn has taken that much more than it was charged, or less if it is negative. */
        public void correct(double amount) {
            for (int level = 1; level < path.length; level++) {
                path[level].nextTurnAt += amount / path[level].weight;
                path[level - 1].now += path[level - 1].timeFor(amount, path[level]);
            }
        }

        /** Of siblings at that depth, the lowest goes first. The top level is 0. */
        public double nextTurnAt(int depth) {
            return path[depth + 1].nextTurnAt;
        }

        /** Negative if this one's turn comes first, and 0 within one tenant. It is decided where their ways part. */
        public int compareTurn(Seat other) {
            for (int level = 1; level < Math.min(path.length, other.path.length); level++) {
                if (path[level] != other.path[level]) {
                    return Double.compare(path[level].nextTurnAt, other.path[level].nextTurnAt);
                }
            }
            return 0;
        }

        private void findPath() {
            path[0] = root;
            for (int level = 1; level < path.length; level++) {
                path[level] = path[level - 1].child(weights.get(level - 1));
            }
        }
    }

    private final Node root = new Node(1, 0);

    public Seat seat(List<Weight> weights) {
        return new Seat(weights);
    }
}
