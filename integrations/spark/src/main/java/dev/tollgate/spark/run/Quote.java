package dev.tollgate.spark.run;

import dev.tollgate.model.Decision;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.settings.Caller;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;

/** What Tollgate would answer to a statement now. It reserves nothing, and leaves no record. */
public final class Quote {
    /** {@code action} is admit, queue or allow. */
    public record Verdict(String action, String details) {}

    private Quote() {}

    /**
     * Only a statement's bill and its first stage can be refused, so those are quoted. A refusal is thrown.
     *
     * @param queries the fragments of each, in the order in which they would run
     */
    public static Verdict of(SparkSession session, Caller caller, List<List<Fragment>> queries) {
        if (queries.isEmpty()) {
            return new Verdict("allow", "It needs no admission of its own.");
        }
        Statement statement = new Statement(session, caller, observer -> {});
        Admission admission = statement.admission;
        List<StageSizes> sizes = queries.stream()
                .map(fragments -> new StageSizes(statement, fragments, Set.of()))
                .toList();
        double usd = admission.checkBill(sizes.stream()
                .flatMap(query -> query.toQuote().stream())
                .filter(Demand::crossesSites)
                .toList());
        while (true) {
            Demand first = sizes.get(0).narrow();
            Request request = first.request()
                    .withRoom(sizes.get(0).request(first, true).room())
                    .anywhere(statement.application.settings.home());
            Decision answer = admission.quote(request);
            if (answer instanceof Decision.Admission yes) {
                return new Verdict(
                        "admit",
                        String.format(
                                Locale.ROOT,
                                "Its transfers would cost about $%.6f. Its first stage: %s.",
                                usd,
                                parts(first, yes)));
            }
            Decision.Rejection no = (Decision.Rejection) answer;
            if (no.retryable() && caller.terms().maxWaitS() > 0) {
                return new Verdict(
                        "queue",
                        "It would wait up to " + caller.terms().maxWaitS() + " s. " + no.message() + " (" + no.reason()
                                + ")");
            }
            if (!Admission.isTooLarge(no)
                    || !(sizes.get(0).dropRoom(request) || sizes.get(0).halve(first))) {
                throw admission.quotedRefusal(no);
            }
        }
    }

    private static String parts(Demand stage, Decision.Admission yes) {
        return yes.placement().parts().stream()
                .filter(part -> part.input() < stage.inputs.size())
                .map(part -> stage.inputs.get(part.input()).name().replaceFirst("#\\d+$", "") + " at " + part.site()
                        + (part.route().size() > 1 ? " along " + String.join(">", part.route()) : ""))
                .distinct()
                .collect(Collectors.joining(", "));
    }
}
