package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.NamedResources;
import java.util.List;

/** Amounts of named resources as arrays of thousandths, in the order of {@link Estate#namedResources}. */
final class NamedAmounts {

    /** Stands for all zeros, so that a query which asks for none pays for no loop. */
    static final double[] NONE = {};

    private NamedAmounts() {}

    static double[] askedBy(Input input, Estate estate) {
        if (input.resources().isEmpty()) {
            return NONE;
        }
        List<String> names = estate.stockedNames();
        double[] amounts = new double[names.size()];
        for (int kind = 0; kind < amounts.length; kind++) {
            amounts[kind] =
                    (double) NamedResources.thousandthsAsked(input.resources().getOrDefault(names.get(kind), 0.0));
        }
        return amounts;
    }

    /** The most equal parts into which the input's whole resources divide, or 0 if it has none. */
    static long stepsOf(Input input, Estate estate) {
        long steps = 0;
        for (String name : estate.topology().wholeResources()) {
            double amount = input.resources().getOrDefault(name, 0.0);
            // A fraction can be left from before the resource was made whole, in a query that waits.
            for (long rest = amount == Math.rint(amount) ? (long) amount : 1; rest != 0; ) {
                long next = steps % rest;
                steps = rest;
                rest = next;
            }
        }
        return steps;
    }

    static double[] times(double[] amounts, double share) {
        double[] scaled = amounts.length == 0 ? NONE : new double[amounts.length];
        for (int kind = 0; kind < scaled.length; kind++) {
            scaled[kind] = share * amounts[kind];
        }
        return scaled;
    }

    /** It may return either array itself. */
    static double[] sum(double[] one, double[] other) {
        if (one.length == 0 || other.length == 0) {
            return one.length == 0 ? other : one;
        }
        double[] sum = one.clone();
        for (int kind = 0; kind < sum.length; kind++) {
            sum[kind] += other[kind];
        }
        return sum;
    }

    static int countAsked(double[] amounts) {
        int count = 0;
        for (double amount : amounts) {
            count += amount > 0 ? 1 : 0;
        }
        return count;
    }
}
