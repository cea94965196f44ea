package dev.tollgate.analysis.bound;

import com.google.ortools.Loader;
import com.google.ortools.linearsolver.MPConstraint;
import com.google.ortools.linearsolver.MPSolver;
import com.google.ortools.linearsolver.MPVariable;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The best schedule by OR-Tools, with flows on links and capacity checked at every start. It has no slots or prices. */
final class ExactSchedule {
    private static final double WAIT_STEP_S = 0.5;

    private record Use(int resource, double fromS, double toS, MPVariable share, double amount) {}

    private final Estate estate;
    private final MPSolver solver;
    private final boolean whole;
    private final List<Use> uses = new ArrayList<>();

    private ExactSchedule(Estate estate, boolean whole) {
        Loader.loadNativeLibraries();
        this.estate = estate;
        this.whole = whole;
        solver = MPSolver.createSolver(whole ? "SCIP" : "GLOP");
    }

    /** Unless {@code whole}, a query may be admitted in part, and any work may be split. */
    static double mostValue(Estate estate, List<TraceLine> trace, boolean whole) {
        ExactSchedule schedule = new ExactSchedule(estate, whole);
        trace.forEach(schedule::offer);
        return schedule.solve();
    }

    private void offer(TraceLine line) {
        MPConstraint once = solver.makeConstraint(0, 1);
        for (double waitS = 0; waitS <= line.query().maxWaitS(); waitS += WAIT_STEP_S) {
            MPVariable admitted = solver.makeVar(0, 1, whole, "");
            once.setCoefficient(admitted, 1);
            solver.objective().setCoefficient(admitted, line.query().value());
            place(line.query(), admitted, line.atS() + waitS, line.atS() + waitS + line.runsS());
        }
    }

    private void place(Query query, MPVariable admitted, double fromS, double toS) {
        Map<String, MPVariable[]> shared = new HashMap<>();
        double gbpsPerGb = 8 / query.durationS();
        for (Input input : query.inputs()) {
            String group = query.singleSite() ? "" : input.group();
            MPVariable[] shares = group == null
                    ? shares(query, admitted, !input.splittable())
                    : shared.computeIfAbsent(group, unused -> shares(query, admitted, true));
            for (int site = 0; site < shares.length; site++) {
                uses.add(new Use(estate.compute(site), fromS, toS, shares[site], input.cores() * 1e3));
                if (!permits(input.allowedSites(), site)) {
                    shares[site].setUb(0);
                }
            }
            flow(shares, input.sites(), input.allowedSites(), true, fromS, toS, input.gb() * gbpsPerGb * 1e6);
            if (input.outputGb() > 0) {
                List<String> result = List.of(Objects.requireNonNull(query.resultSite()));
                flow(shares, result, null, false, fromS, toS, input.outputGb() * gbpsPerGb * 1e6);
            }
        }
    }

    private MPVariable[] shares(Query query, MPVariable admitted, boolean oneSite) {
        MPVariable[] shares = new MPVariable[estate.siteCount()];
        MPConstraint all = solver.makeConstraint(0, 0);
        all.setCoefficient(admitted, -1);
        for (int site = 0; site < shares.length; site++) {
            shares[site] = solver.makeVar(0, permits(query.computeSites(), site) ? 1 : 0, whole && oneSite, "");
            all.setCoefficient(shares[site], 1);
        }
        return shares;
    }

    /** Brings each share from the ends to its site if {@code toWork}, and otherwise the other way. */
    private void flow(
            MPVariable[] shares,
            List<String> ends,
            List<String> allowed,
            boolean toWork,
            double fromS,
            double toS,
            double kbps) {
        MPConstraint[] balance = new MPConstraint[shares.length];
        for (int site = 0; site < shares.length; site++) {
            balance[site] = solver.makeConstraint(permits(ends, site) ? -1 : 0, 0);
            balance[site].setCoefficient(shares[site], -1);
        }
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource link = estate.resource(index);
            if (link.kind() == Resource.Kind.LINK && permits(allowed, link.from()) && permits(allowed, link.to())) {
                MPVariable carried = solver.makeNumVar(0, 1, "");
                balance[link.to()].setCoefficient(carried, toWork ? 1 : -1);
                balance[link.from()].setCoefficient(carried, toWork ? -1 : 1);
                uses.add(new Use(index, fromS, toS, carried, kbps));
            }
        }
    }

    private boolean permits(List<String> names, int site) {
        return names == null || names.contains(estate.site(site).name());
    }

    private double solve() {
        for (double atS : uses.stream().mapToDouble(Use::fromS).distinct().toArray()) {
            Map<Integer, MPConstraint> limits = new HashMap<>();
            for (Use use : uses) {
                if (use.fromS() <= atS && atS < use.toS()) {
                    MPConstraint limit = limits.computeIfAbsent(use.resource(), unused -> solver.makeConstraint(0, 1));
                    double fill = use.amount() / estate.resource(use.resource()).capacity();
                    limit.setCoefficient(use.share(), limit.getCoefficient(use.share()) + fill);
                }
            }
        }
        solver.objective().setMaximization();
        if (solver.solve() != MPSolver.ResultStatus.OPTIMAL) {
            throw new IllegalStateException("OR-Tools found no optimum");
        }
        return solver.objective().value();
    }
}
