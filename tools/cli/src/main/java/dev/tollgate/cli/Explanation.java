package dev.tollgate.cli;

import dev.tollgate.console.TextTable;
import dev.tollgate.console.Wording;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Why a query was, or would be, decided as it is.
 *
 * @param record what the cluster has recorded under its ID
 * @param pace null unless that query runs, with a deadline
 * @param quote what would be decided now; null if the query itself is not known
 * @param resources the present state of the sites and links that the decision or the query names
 */
record Explanation(
        @Nullable Query query,
        @Nullable QueryRecord record,
        @Nullable Pace pace,
        @Nullable Decision quote,
        List<Alternative> alternatives,
        List<ResourceView> resources) {

    /** What would be decided now after one change to the query. */
    record Alternative(String change, Decision decision) {}

    /** By resource, what a decision reserves or lacked. */
    static Map<String, Long> amounts(Decision decision) {
        Map<String, Long> amounts = new TreeMap<>();
        if (decision instanceof Decision.Admission admission) {
            amounts.putAll(admission.placement().reserved().millicores());
            amounts.putAll(admission.placement().reserved().kbps());
            amounts.putAll(admission.placement().reserved().thousandths());
        } else if (decision instanceof Decision.Rejection rejection) {
            rejection.blockedBy().forEach(blocker -> amounts.put(blocker.resource(), blocker.needed()));
        }
        return amounts;
    }

    /** The site and links that a part uses, whether or not it reserves any of them. */
    static List<String> resources(Placement.Part part) {
        List<String> names = new ArrayList<>(List.of(part.site()));
        for (List<String> route : List.of(part.route(), part.resultRoute())) {
            for (int hop = 1; hop < route.size(); hop++) {
                names.add(Resource.linkName(route.get(hop - 1), route.get(hop)));
            }
        }
        return names;
    }

    List<String> lines() {
        List<String> lines = new ArrayList<>();
        if (record != null) {
            lines.add(Wording.headline(record));
            if (pace != null) {
                lines.add(pace.sentence());
            }
            explain(record.decision(), lines);
        } else if (quote != null) {
            lines.add("Now the query would be " + Wording.outcome(quote) + ".");
            explain(quote, lines);
        }
        TextTable changes = new TextTable("UNDER A NEW ID, WITH", "IT WOULD NOW BE");
        if (record != null && quote != null) {
            changes.row("no change", Wording.outcome(quote));
        }
        alternatives.forEach(other -> changes.row(other.change(), Wording.outcome(other.decision())));
        lines.addAll(changes.lines());
        if (query == null) {
            lines.addAll(List.of("", "Give the query's file in place of its ID to see what would change this."));
        }
        return lines;
    }

    private void explain(Decision decision, List<String> lines) {
        lines.addAll(Wording.details(decision, query));
        lines.add("");
        if (decision instanceof Decision.Admission admission) {
            lines.addAll(choice(admission));
            lines.addAll(moves(admission.placement()));
        } else if (decision instanceof Decision.Rejection rejection) {
            lines.add(meaning(rejection));
        }
        lines.addAll(fills(amounts(decision)));
    }

    private static List<String> choice(Decision.Admission admission) {
        String reserved = admission.placement().reserved().resources().isEmpty()
                ? "nothing is reserved"
                : "only its resources are reserved";
        if (admission.placement().preemptible() != null) {
            return List.of(
                    "It or its tenant is preemptible, so " + reserved + ", and it runs on what others leave spare.",
                    admission.placement().rigid()
                            ? "It cannot slow, so it is stopped and cancelled if a reservation needs its room."
                            : "It is slowed when others need its room.");
        }
        if (admission.placement().floor() == 0) {
            return List.of(
                    "It could buy no floor, so " + reserved + ", and it runs on what others leave spare.",
                    "It gives up once even full speed would be late.");
        }
        return List.of(
                "Of the placements that fit, this had the lowest sum of congestion prices and transfer bill.",
                "It cost " + Wording.number(admission.cost()) + " more than on an idle estate, within its threshold of "
                        + Wording.number(admission.threshold()) + ".");
    }

    /** The rule that moves an input away from its copies, or else the prices. */
    private List<String> moves(Placement placement) {
        Query known = query;
        return known == null
                ? List.of()
                : placement.parts().stream()
                        .filter(part -> part.route().size() > 1
                                && part.input() < known.inputs().size())
                        .map(part -> Wording.inputName(part.input(), known) + " travels to " + part.site() + " because "
                                + cause(known, known.inputs().get(part.input())) + ".")
                        .distinct()
                        .toList();
    }

    private static String cause(Query query, Input input) {
        if (query.computeSites() != null && input.sites().stream().noneMatch(query.computeSites()::contains)) {
            return "compute_sites names none of its copies";
        }
        boolean bound = query.singleSite() || input.group() != null;
        List<Input> together = query.inputs().stream()
                .filter(other -> query.singleSite()
                        || (input.group() != null && input.group().equals(other.group())))
                .toList();
        if (bound
                && input.sites().stream()
                        .noneMatch(site -> together.stream()
                                .allMatch(other -> other.sites().contains(site)))) {
            return (query.singleSite()
                            ? "single_site keeps the work together"
                            : "it is joined in group " + input.group())
                    + ", and no site has a copy of all of it";
        }
        return "running at " + String.join(" or ", input.sites()) + " cost more, or had no room";
    }

    private static String meaning(Decision.Rejection rejection) {
        return switch (rejection.reason()) {
            case Reasons.CONGESTED -> "It fitted, but the room that it would take was priced above its value.";
            case Reasons.NO_CAPACITY -> "No placement had room at that moment. With max_wait_s it would wait for room.";
            case Reasons.NEVER_FITS -> "It would not fit on an idle estate, so waiting or a higher value cannot help.";
            case Reasons.UNREACHABLE -> "Every placement needs a site or link that gave no sign of life.";
            case Reasons.OVER_BUDGET ->
                rejection.blockedBy().stream().anyMatch(blocker -> BillingPeriod.of(blocker.resource()) != null)
                        ? "It needs more than is left of a budget that the operator has set."
                        : "Every placement that fits has a transfer bill above its max_usd, or its tenant's max_query_usd.";
            case Reasons.OVER_QUOTA -> "It would take its tenant past a limit that the operator has set.";
            case Reasons.CANCELLED -> "Its ID was cancelled before it was decided.";
            default -> rejection.retryable() ? "A later attempt may succeed." : "A later attempt would fail too.";
        };
    }

    private List<String> fills(Map<String, Long> amounts) {
        TextTable table = new TextTable("RESOURCE", "THIS QUERY>", "CAPACITY NOW>", "FULL NOW>", "");
        for (ResourceView resource : resources) {
            Long amount = amounts.get(resource.name());
            table.row(
                    resource.name(),
                    amount == null ? "-" : Wording.amount(resource.name(), amount),
                    Wording.amount(resource.name(), resource.capacity()),
                    Wording.fill(resource),
                    Wording.caveats(resource));
        }
        return table.lines();
    }
}
