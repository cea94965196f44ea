package dev.tollgate.spare;

import org.jspecify.annotations.Nullable;

/**
 * Entries in order of a key, with the sums of their amounts and weights. A change, or a sum over all entries before some
 * point, takes logarithmic time. It is a treap. Sums are added up afresh at each change, so rounding errors do not grow.
 */
final class SumTree<T> {
    static final class Entry<T> {
        final T item;
        private final double key;
        private final long arrival;
        private final long priority;
        private final double weight;
        private double amount;
        private double amountSum;
        private double weightSum;
        private @Nullable Entry<T> parent;
        private @Nullable Entry<T> left;
        private @Nullable Entry<T> right;

        private Entry(T item, double key, long arrival, double amount, double weight) {
            this.item = item;
            this.key = key;
            this.arrival = arrival;
            this.amount = amount;
            this.weight = weight;
            long mixed = (arrival + 1) * 0x9E3779B97F4A7C15L;
            mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
            priority = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        }

        private void addUp() {
            amountSum = amountOf(left) + amount + amountOf(right);
            weightSum = weightOf(left) + weight + weightOf(right);
        }
    }

    private @Nullable Entry<T> root;
    private long arrivals;

    /** It goes after the entries of an equal key. */
    Entry<T> add(T item, double key, double amount, double weight) {
        Entry<T> entry = new Entry<>(item, key, arrivals++, amount, weight);
        for (Entry<T> at = root; at != null; at = key < at.key ? at.left : at.right) {
            entry.parent = at;
        }
        if (entry.parent == null) {
            root = entry;
        } else if (key < entry.parent.key) {
            entry.parent.left = entry;
        } else {
            entry.parent.right = entry;
        }
        while (entry.parent != null && entry.priority > entry.parent.priority) {
            rotateUp(entry, entry.parent);
        }
        addUpFrom(entry);
        return entry;
    }

    void remove(Entry<T> entry) {
        while (entry.left != null && entry.right != null) {
            rotateUp(entry.left.priority > entry.right.priority ? entry.left : entry.right, entry);
        }
        replace(entry, entry.left != null ? entry.left : entry.right);
        addUpFrom(entry.parent);
    }

    /**
     * What one more entry of that weight would get of the supply, by weighted max-min fairness, if it wanted all of it. Each
     * entry's key must be its amount over its weight.
     *
     * @param replaced an entry to leave out
     */
    double partOfGreedy(double supply, double weight, @Nullable Entry<T> replaced) {
        // The entries up to some key get all that they want. The rest get the same for each unit of weight.
        double satisfied = 0;
        double weightUnsatisfied = 0;
        boolean replacedIsSatisfied = false;
        for (Entry<T> at = root; at != null; ) {
            double upToHere = satisfied + amountOf(at.left) + at.amount;
            double weightAfter = weightUnsatisfied + weightOf(at.right);
            boolean pastReplaced = replaced != null && !isBefore(at, replaced);
            double leftOut = replaced == null ? 0 : pastReplaced ? replaced.amount : at.key * replaced.weight;
            if (upToHere + at.key * (weightAfter + weight) - leftOut <= supply) {
                satisfied = upToHere;
                replacedIsSatisfied = pastReplaced;
                at = at.right;
            } else {
                weightUnsatisfied = weightAfter + at.weight;
                at = at.left;
            }
        }
        if (replaced != null) {
            satisfied -= replacedIsSatisfied ? replaced.amount : 0;
            weightUnsatisfied -= replacedIsSatisfied ? 0 : replaced.weight;
        }
        return Math.max(0, supply - satisfied) * (weight / (weight + Math.max(0, weightUnsatisfied)));
    }

    private static boolean isBefore(Entry<?> one, Entry<?> other) {
        return one.key != other.key ? one.key < other.key : one.arrival < other.arrival;
    }

    private void rotateUp(Entry<T> child, Entry<T> parent) {
        replace(parent, child);
        Entry<T> moved = parent.left == child ? child.right : child.left;
        if (parent.left == child) {
            parent.left = moved;
            child.right = parent;
        } else {
            parent.right = moved;
            child.left = parent;
        }
        if (moved != null) {
            moved.parent = parent;
        }
        parent.parent = child;
        parent.addUp();
    }

    private void replace(Entry<T> old, @Nullable Entry<T> next) {
        if (next != null) {
            next.parent = old.parent;
        }
        if (old.parent == null) {
            root = next;
        } else if (old.parent.left == old) {
            old.parent.left = next;
        } else {
            old.parent.right = next;
        }
    }

    private static void addUpFrom(@Nullable Entry<?> lowest) {
        for (Entry<?> at = lowest; at != null; at = at.parent) {
            at.addUp();
        }
    }

    private static double amountOf(@Nullable Entry<?> subtree) {
        return subtree == null ? 0 : subtree.amountSum;
    }

    private static double weightOf(@Nullable Entry<?> subtree) {
        return subtree == null ? 0 : subtree.weightSum;
    }
}
