package dev.tollgate.placement.flow;

import dev.tollgate.model.Decision.Blocker;
import dev.tollgate.model.NamedResources;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a rejection tells a person: what stood in the way, and what would help. */
final class Messages {
    private static final MathContext UP = new MathContext(3, RoundingMode.CEILING);
    private static final MathContext DOWN = new MathContext(3, RoundingMode.FLOOR);

    private final FlowNetwork network;

    Messages(FlowNetwork network) {
        this.network = network;
    }

    /** To three digits, so that a person can type it. */
    static BigDecimal roundedUp(double number) {
        return BigDecimal.valueOf(number).round(UP).stripTrailingZeros();
    }

    String congested(List<Blocker> blockers, BigDecimal valueNeeded) {
        String busy = blockers.isEmpty() ? "The estate" : subject(blockers.get(0));
        return busy + " is in high demand. Try later, set max_wait_s, or raise value to " + valueNeeded.toPlainString()
                + ".";
    }

    String noCapacity(List<Blocker> blockers) {
        return shortfall(blockers, " free") + "Try later, or set max_wait_s.";
    }

    String notFound(List<Blocker> blockers) {
        return "The search ended without a placement, though one may exist. " + noCapacity(blockers);
    }

    String tooLarge(List<Blocker> blockers) {
        String name = blockers.isEmpty()
                ? null
                : NamedResources.nameIn(blockers.get(0).resource());
        return "The query would not fit even on an idle estate. "
                + shortfall(blockers, " in all")
                + (name == null ? "Ask for fewer cores or a longer duration_s" : "Ask for less " + name)
                + ", or let the work use more sites.";
    }

    String noRoute(FlowDemand demand) {
        for (Commodity commodity : demand.commodities) {
            if (commodity.copies().length == 0) {
                return "Every copy of inputs[" + commodity.input()
                        + "] is at a retired site or outside its allowed_sites. Name a copy that may be read.";
            }
        }
        for (FlowTask task : demand.tasks) {
            Set<String> names = new TreeSet<>();
            for (Commodity member : task.members()) {
                names.addAll(
                        demand.query.inputs().get(member.input()).resources().keySet());
            }
            if (!names.isEmpty() && demand.lacksOnlyResources(task)) {
                return "No site at which inputs[" + task.members()[0].input() + "] may run has "
                        + String.join(" and ", names)
                        + ". Check its resources, allowed_sites, group, compute_sites and single_site.";
            }
        }
        return "No site that takes work is linked to the inputs and to result_site within the query's limits. "
                + "Check " + (NamedResources.areAskedBy(demand.query) ? "the inputs' resources, " : "")
                + "allowed_sites, compute_sites, the groups and single_site.";
    }

    String unreachable(List<Blocker> blockers) {
        return subject(blockers.get(0))
                + " is not answering, and the query cannot do without it. Try later, or set max_wait_s.";
    }

    String overBudgetNow(double usd) {
        return "The cheaper placements are full. Try later, set max_wait_s, or raise max_usd to "
                + roundedUp(usd).toPlainString() + ".";
    }

    String overBudgetForGood(@Nullable Double usd) {
        return "Even on an idle estate the transfers would cost more than max_usd. Raise it"
                + (usd == null ? "" : " to " + roundedUp(usd).toPlainString()) + ".";
    }

    private String shortfall(List<Blocker> blockers, String which) {
        if (blockers.isEmpty()) {
            return "";
        }
        Blocker blocker = blockers.get(0);
        return subject(blocker) + " has " + amount(blocker, blocker.free(), DOWN) + which
                + ", and the nearest placement needs " + amount(blocker, blocker.needed(), UP) + ". ";
    }

    private String amount(Blocker blocker, long amount, MathContext rounding) {
        boolean link = isLink(blocker);
        BigDecimal number = BigDecimal.valueOf(amount, link ? 6 : 3).round(rounding);
        return number.stripTrailingZeros().toPlainString()
                + (link ? " Gbit/s" : NamedResources.nameIn(blocker.resource()) == null ? " cores" : "");
    }

    private String subject(Blocker blocker) {
        String kind = NamedResources.nameIn(blocker.resource()) == null ? "The site " : "The resource ";
        return (isLink(blocker) ? "The link " : kind) + blocker.resource();
    }

    private boolean isLink(Blocker blocker) {
        return network.isLink(network.estate.resourceIndex(blocker.resource()));
    }
}
