package dev.tollgate.placement.flow;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;

/**
 * Numbered trees, each made when a planner first asks for it. A tree depends on nothing but its number, so it makes no
 * difference which thread asks first, or whether two make the same one.
 */
final class RouteTrees {
    private final AtomicReferenceArray<RouteTree> trees;
    private final IntFunction<RouteTree> maker;

    RouteTrees(int count, IntFunction<RouteTree> maker) {
        trees = new AtomicReferenceArray<>(count);
        this.maker = maker;
    }

    /** One toward each site. Nobody may change the lengths. */
    static RouteTrees towardSites(FlowNetwork network, double[] lengths) {
        return new RouteTrees(network.sites, goal -> RouteTree.toward(goal, network, lengths));
    }

    RouteTree get(int number) {
        RouteTree tree = trees.get(number);
        if (tree == null) {
            tree = maker.apply(number);
            trees.set(number, tree);
        }
        return tree;
    }
}
