package dev.tollgate.spare;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries in order of a key, each with two figures that are not negative. A change, or a sum over all entries before one,
 * takes logarithmic time. It is a treap. Sums are added up afresh at each change, so rounding errors do not grow.
 */
final class SumTree<T> {
    /** Only the tree changes it. */
    static final class Entry<T> {
        final T item;
        final double key;
        double first;
        double second;

        @Nullable
        Entry<T> left;

        @Nullable
        Entry<T> right;

        private final long arrival;
        private @Nullable Entry<T> parent;
        private double firstSum;
        private double secondSum;

        private Entry(T item, double key, long arrival) {
            this.item = item;
            this.key = key;
            this.arrival = arrival;
        }

        boolean isBefore(Entry<T> other) {
            return key != other.key ? key < other.key : arrival < other.arrival;
        }

        /** The sum of both figures over all earlier entries. */
        double bothBefore() {
            double sum = firstSum(left) + secondSum(left);
            for (Entry<T> at = this; at.parent != null; at = at.parent) {
                if (at.parent.right == at) {
                    sum += at.parent.first + at.parent.second + firstSum(at.parent.left) + secondSum(at.parent.left);
                }
            }
            return sum;
        }

        double secondBefore() {
            double sum = secondSum(left);
            for (Entry<T> at = this; at.parent != null; at = at.parent) {
                if (at.parent.right == at) {
                    sum += at.parent.second + secondSum(at.parent.left);
                }
            }
            return sum;
        }

        /** The nearest earlier entry whose second figure is not 0. */
        @Nullable
        Entry<T> previousWithSecond() {
            Entry<T> found = latestWithSecond(left);
            for (Entry<T> at = this; found == null && at.parent != null; at = at.parent) {
                if (at.parent.right == at) {
                    found = at.parent.second > 0 ? at.parent : latestWithSecond(at.parent.left);
                }
            }
            return found;
        }

        void set(double nextFirst, double nextSecond) {
            first = nextFirst;
            second = nextSecond;
            addUpFrom(this);
        }

        private void addUp() {
            firstSum = firstSum(left) + first + firstSum(right);
            secondSum = secondSum(left) + second + secondSum(right);
        }

        /** It looks random, and is the same in every run. */
        private long priority() {
            long mixed = (arrival + 1) * 0x9E3779B97F4A7C15L;
            mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
            return (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        }
    }

    private @Nullable Entry<T> root;
    private long arrivals;

    /** It goes after the entries of an equal key. */
    Entry<T> add(T item, double key, double first, double second) {
        Entry<T> entry = new Entry<>(item, key, arrivals++);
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
        while (entry.parent != null && entry.priority() > entry.parent.priority()) {
            rotateUp(entry, entry.parent);
        }
        entry.set(first, second);
        return entry;
    }

    void remove(Entry<T> entry) {
        while (entry.left != null && entry.right != null) {
            rotateUp(entry.left.priority() > entry.right.priority() ? entry.left : entry.right, entry);
        }
        replace(entry, entry.left != null ? entry.left : entry.right);
        addUpFrom(entry.parent);
    }

    /** Null if there is no entry. */
    @Nullable
    Entry<T> root() {
        return root;
    }

    double firstSum() {
        return firstSum(root);
    }

    double secondSum() {
        return secondSum(root);
    }

    static double firstSum(@Nullable Entry<?> subtree) {
        return subtree == null ? 0 : subtree.firstSum;
    }

    static double secondSum(@Nullable Entry<?> subtree) {
        return subtree == null ? 0 : subtree.secondSum;
    }

    @Nullable
    Entry<T> latestWithFirst() {
        Entry<T> at = root;
        while (at != null && (firstSum(at.right) > 0 || at.first == 0)) {
            at = firstSum(at.right) > 0 ? at.right : at.left;
        }
        return at;
    }

    @Nullable
    Entry<T> earliestWithSecond() {
        Entry<T> at = root;
        while (at != null && (secondSum(at.left) > 0 || at.second == 0)) {
            at = secondSum(at.left) > 0 ? at.left : at.right;
        }
        return at;
    }

    @Nullable
    Entry<T> latestWithSecond() {
        return latestWithSecond(root);
    }

    /** In order. */
    void forEach(Consumer<T> action) {
        forEach(root, action);
    }

    private static <T> void forEach(@Nullable Entry<T> subtree, Consumer<T> action) {
        if (subtree != null) {
            forEach(subtree.left, action);
            action.accept(subtree.item);
            forEach(subtree.right, action);
        }
    }

    private static <T> @Nullable Entry<T> latestWithSecond(@Nullable Entry<T> subtree) {
        Entry<T> at = subtree;
        while (at != null && (secondSum(at.right) > 0 || at.second == 0)) {
            at = secondSum(at.right) > 0 ? at.right : at.left;
        }
        return at;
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
}
