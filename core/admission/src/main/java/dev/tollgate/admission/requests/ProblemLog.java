package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.admission.status.CellReport;
import dev.tollgate.admission.status.Problems;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Problem;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes what this leader sees to be wrong into the log, whenever that changes, so that it outlives the leader. */
public final class ProblemLog {
    /** A new leader needs this long to find out what is silent. Sooner, it would report every problem as over. */
    private static final long SETTLING = 3 * Timeline.SECOND;

    private static final int MOST_PROBLEMS = 100;

    private final LeaderContext context;
    private final long settledAt;
    private Set<String> seenLast = Set.of();
    private @Nullable List<Problem> logged;

    public ProblemLog(LeaderContext context) {
        this.context = context;
        settledAt = context.time().now() + SETTLING;
    }

    public void register(Parts parts, Supplier<CellReport> reports) {
        parts.serve(Request.LogProblems.class, (request, reply) -> {
            CellReport report = reports.get().withReplicas(request.replicas());
            look(report);
            reply.accept(new Answer.Reported(report));
        });
    }

    /** A problem counts once two looks in a row have seen it, so a hiccup leaves no record. */
    private void look(CellReport report) {
        List<Problem> seen = Problems.seenBy(context.states().estate(), report);
        List<Problem> lasting = seen.stream()
                .filter(problem -> seenLast.contains(key(problem)))
                .limit(MOST_PROBLEMS)
                .toList();
        seenLast = seen.stream().map(ProblemLog::key).collect(Collectors.toSet());
        if (context.time().now() >= settledAt && !lasting.equals(logged)) {

            logged = lasting;
            context.proposals().add(new Entry.Problems(context.node(), lasting), outcome -> {});
        }
    }

    private static String key(Problem problem) {
        return problem.kind() + " " + problem.subject();
    }
}
