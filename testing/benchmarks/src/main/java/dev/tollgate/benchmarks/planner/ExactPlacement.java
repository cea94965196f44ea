package dev.tollgate.benchmarks.planner;

import com.google.ortools.Loader;
import com.google.ortools.linearsolver.MPConstraint;
import com.google.ortools.linearsolver.MPSolver;
import com.google.ortools.linearsolver.MPVariable;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The placement problem as flows on links, solved by OR-Tools. It shares no code with the planner. */
final class ExactPlacement {
    /** The cost is infinite if nothing fits. The time leaves out building the model. */
    record Result(double cost, long solveNanos) {
        boolean fits() {
            return cost < Double.POSITIVE_INFINITY;
        }

        /** By what share another cost is above this one, which may be 0. */
        double gapOf(double other) {
            return (other + 1e-6) / (cost + 1e-6) - 1;
        }
    }

    private record Segment(int resource, MPVariable filled, double amount, double cost) {}

    static {
        Loader.loadNativeLibraries();
    }

    private final Estate estate;
    private final Query query;
    private final AvailableCapacity room;
    private final Costs costs;
    private final MPSolver solver;
    private final MPConstraint bill;
    private final MPConstraint[] outputsAt;
    /** By resource. Each row is in shares of what is free, which keeps its tolerance relative. */
    private final Map<Integer, MPConstraint> loads = new HashMap<>();

    private final Map<Integer, Double> mostLoad = new HashMap<>();
    private final Map<String, MPVariable> sharesOfWholeWork = new HashMap<>();
    private final List<Segment> drawn = new ArrayList<>();
    private final double outputGb;

    private ExactPlacement(Situation situation, Costs costs, MPSolver solver) {
        this.costs = costs;
        this.solver = solver;
        estate = situation.estate();
        query = situation.query();
        room = situation.room();
        bill = solver.makeConstraint(0, query.maxUsd() == null ? MPSolver.infinity() : query.maxUsd());
        outputsAt = balances();
        outputGb = query.inputs().stream()
                .filter(input -> unitsOf(input, estate) == 0)
                .mapToDouble(Input::outputGb)
                .sum();
    }

    /** Each resource's cost is drawn with that many straight segments. */
    static Result solve(Situation situation, Costs costs, int segments) {
        Query query = situation.query();
        boolean linear = !query.singleSite()
                && query.inputs().stream()
                        .allMatch(input -> input.splittable() && unitsOf(input, situation.estate()) == 0);
        MPSolver solver = MPSolver.createSolver(linear ? "GLOP" : "SCIP");
        try {
            solver.suppressOutput();
            return new ExactPlacement(situation, costs, solver).solve(segments);
        } finally {
            solver.delete();
        }
    }

    private Result solve(int segments) {
        IntStream.range(0, query.inputs().size()).forEach(this::addInput);
        if (outputGb > 0) {
            addOutputs(outputsAt, outputGb, 0);
        }
        loads.keySet().stream().sorted().forEach(resource -> addCost(resource, segments));
        long start = CpuTime.nanos();
        MPSolver.ResultStatus status = solver.solve();
        long nanos = CpuTime.nanos() - start;
        return switch (status) {
            case OPTIMAL -> new Result(trueCost(), nanos);
            case INFEASIBLE -> new Result(Double.POSITIVE_INFINITY, nanos);
            default -> throw new IllegalStateException("OR-Tools ended with " + status + " on " + query);
        };
    }

    private void addInput(int index) {
        Input input = query.inputs().get(index);
        MPConstraint[] balances = balances();
        MPConstraint whole = solver.makeConstraint(1, 1);
        MPConstraint[] ownOutput = unitsOf(input, estate) > 0 && input.outputGb() > 0 ? balances() : outputsAt;
        if (ownOutput != outputsAt) {
            addOutputs(ownOutput, input.outputGb(), unitsOf(input, estate));
        }
        for (int site = 0; site < estate.siteCount(); site++) {
            if (!isOpen(site, input.allowedSites())) {
                continue;
            }
            if (input.sites().contains(estate.site(site).name())) {
                balances[site].setCoefficient(solver.makeNumVar(0, 1, ""), 1);
            }
            if (isOpen(site, query.computeSites()) && estate.site(site).state() == Site.State.ACTIVE) {
                MPVariable share = share(index, site);
                whole.setCoefficient(share, 1);
                balances[site].setCoefficient(share, -1);
                if (unitsOf(input, estate) > 0 && input.outputGb() > 0) {
                    add(ownOutput[site], share, 1);
                } else {
                    add(outputsAt[site], share, outputGb == 0 ? 0 : input.outputGb() / outputGb);
                }
                use(estate.compute(site), share, input.cores() * 1000);
                for (Map.Entry<String, Double> asked : input.resources().entrySet()) {
                    int stock = estate.named(site, asked.getKey());
                    if (stock == Estate.NONE) {
                        share.setUb(0);
                    } else {
                        use(stock, share, Math.ceil(asked.getValue() * 1000));
                    }
                }
                keepWhole(share, unitsOf(input, estate));
            }
        }
        addLinks(balances, input.gb(), input.allowedSites(), unitsOf(input, estate));
    }

    /** The number of its whole units, of which each part holds a whole number. The cases have one whole resource at most. */
    private static long unitsOf(Input input, Estate estate) {
        return estate.topology().wholeResources().stream()
                .mapToLong(name -> Math.round(input.resources().getOrDefault(name, 0.0)))
                .sum();
    }

    private void keepWhole(MPVariable share, long units) {
        if (units > 0) {
            MPConstraint row = solver.makeConstraint(0, 0);
            row.setCoefficient(share, (double) units);
            row.setCoefficient(solver.makeIntVar(0, (double) units, ""), -1);
        }
    }

    /** All outputs go to one site, so they are one commodity, but for those that travel in whole units. */
    private void addOutputs(MPConstraint[] balances, double gb, long units) {
        int site = estate.siteIndex(String.valueOf(query.resultSite()));
        if (isOpen(site, null)) {
            balances[site].setCoefficient(solver.makeNumVar(0, 1, ""), -1);
        }
        addLinks(balances, gb, null, units);
    }

    /** Inputs that must run together share their variables, so each one's row makes the others choose alike. */
    private MPVariable share(int index, int site) {
        Input input = query.inputs().get(index);
        if (input.splittable() && !query.singleSite()) {
            return solver.makeNumVar(0, 1, "");
        }
        String work = query.singleSite() ? "all" : input.group() == null ? "input " + index : "group " + input.group();
        return sharesOfWholeWork.computeIfAbsent(site + " " + work, key -> newChoice(work));
    }

    private MPVariable newChoice(String work) {
        MPConstraint oneSite = solver.lookupConstraintOrNull(work);
        MPVariable choice = solver.makeBoolVar("");
        (oneSite == null ? solver.makeConstraint(1, 1, work) : oneSite).setCoefficient(choice, 1);
        return choice;
    }

    private void addLinks(MPConstraint[] balances, double gb, @Nullable List<String> allowed, long units) {
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource link = estate.resource(index);
            if (link.kind() == Resource.Kind.LINK
                    && link.capacity() > 0
                    && room.reachable(index)
                    && isOpen(link.from(), allowed)
                    && isOpen(link.to(), allowed)) {
                MPVariable share = solver.makeNumVar(0, 1, "");
                keepWhole(share, units);
                balances[link.from()].setCoefficient(share, -1);
                balances[link.to()].setCoefficient(share, 1);
                bill.setCoefficient(share, gb * link.usdPerGb());
                solver.objective().setCoefficient(share, costs.usdWeight() * gb * link.usdPerGb());
                use(index, share, gb * 8e6 / query.durationS());
            }
        }
    }

    private void use(int resource, MPVariable share, double amount) {
        if (amount > 0 && room.free(resource) == 0) {
            share.setUb(0);
        } else if (amount > 0) {
            double ofFree = amount / room.free(resource);
            add(loads.computeIfAbsent(resource, key -> solver.makeConstraint(0, 0)), share, ofFree);
            mostLoad.merge(resource, ofFree, Double::sum);
        }
    }

    private void addCost(int resource, int segments) {
        double most = mostLoad.getOrDefault(resource, 0.0);
        double range = Math.min(1, most * 1.001);
        double free = (double) room.free(resource);
        MPConstraint load = loads.computeIfAbsent(resource, key -> solver.makeConstraint(0, 0));
        for (int index = 0; index < segments; index++) {
            double start = range * narrowingTowardTheTop((double) index / segments);
            double end = range * narrowingTowardTheTop((index + 1.0) / segments);
            MPVariable filled = solver.makeNumVar(0, 1, "");
            load.setCoefficient(filled, start - end);
            double cost = costs.cost(resource, end * free) - costs.cost(resource, start * free);
            solver.objective().setCoefficient(filled, cost);
            drawn.add(new Segment(resource, filled, (end - start) * free, cost));
        }
    }

    private static double narrowingTowardTheTop(double step) {
        return (step + 1 - (1 - step) * (1 - step)) / 2;
    }

    /** The solution's cost on the curves themselves, which lie under their segments. */
    private double trueCost() {
        double cost = solver.objective().value();
        Map<Integer, Double> amounts = new TreeMap<>();
        for (Segment segment : drawn) {
            cost -= segment.filled.solutionValue() * segment.cost;
            amounts.merge(segment.resource, segment.filled.solutionValue() * segment.amount, Double::sum);
        }
        for (Map.Entry<Integer, Double> amount : amounts.entrySet()) {
            cost += costs.cost(amount.getKey(), amount.getValue());
        }
        return cost;
    }

    private boolean isOpen(int site, @Nullable List<String> among) {
        return estate.site(site).state() != Site.State.RETIRED
                && room.reachable(estate.compute(site))
                && (among == null || among.contains(estate.site(site).name()));
    }

    private MPConstraint[] balances() {
        return IntStream.range(0, estate.siteCount())
                .mapToObj(site -> solver.makeConstraint(0, 0))
                .toArray(MPConstraint[]::new);
    }

    private static void add(MPConstraint row, MPVariable variable, double amount) {
        row.setCoefficient(variable, row.getCoefficient(variable) + amount);
    }
}
