package dev.tollgate.console;

import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CapacityView.Figures;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Reasons;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decisions and amounts, in words for people. */
public final class Wording {
    private Wording() {}

    /** The query, if it is known, gives the inputs their names. */
    public static List<String> of(QueryRecord record, @Nullable Query query) {
        List<String> lines = new ArrayList<>(List.of(headline(record)));
        lines.addAll(details(record.decision(), query));
        return lines;
    }

    public static String headline(QueryRecord record) {
        Lease lease = record.lease();
        String state = lease == null
                ? ""
                : record.held()
                        ? " The lease is held for " + number(lease.remainingS()) + " s more."
                        : " The lease has ended: " + lease.state().name().toLowerCase(Locale.ROOT) + "."
                                + (lease.preempted() == null
                                        ? ""
                                        : " It was preempted at "
                                                + lease.preempted().at() + ".");
        String down = lease == null || lease.down().isEmpty() ? "" : " DOWN: " + String.join(", ", lease.down()) + ".";
        String unreserved = lease != null && lease.unreserved()
                ? " Its tenant is preemptible, so nothing is reserved. Run it with 'tollgate run', which follows its speed."
                : "";
        return record.id() + " was " + outcome(record.decision()) + "." + state + down + unreserved;
    }

    public static String undecided(String id, TollgateClient.Lookup found) {
        return id + (found.waiting() ? " is waiting for its decision." : " is not known to the cluster.");
    }

    public static String outcome(Decision decision) {
        return decision instanceof Decision.Admission admission
                ? "admitted at " + String.join(", ", sites(admission.placement())) + ", with a transfer bill of $"
                        + number(admission.placement().usd()) + terms(admission.placement())
                : "rejected as " + ((Decision.Rejection) decision).reason();
    }

    public static List<String> details(Decision decision, @Nullable Query query) {
        return decision instanceof Decision.Admission admission
                ? parts(admission.placement(), query)
                : obstacles((Decision.Rejection) decision);
    }

    public static List<String> sites(Placement placement) {
        return placement.parts().stream().map(Placement.Part::site).distinct().toList();
    }

    public static String inputName(int index, @Nullable Query query) {
        String name = query == null || index >= query.inputs().size()
                ? ""
                : query.inputs().get(index).name();
        return name.isEmpty() ? "input " + index : name;
    }

    /** From millicores, kbit/s, thousandths of a named resource, queries or millionths of a dollar. */
    public static String amount(String resource, long amount) {
        if (CoreHours.isBudget(resource)) {
            return number(amount / CoreHours.UNITS_PER_HOUR) + " core-hours";
        }
        if (BillingPeriod.of(resource) != null) {
            return "$" + number(amount / 1e6);
        }
        if (Quota.of(resource) == Quota.RUNNING) {
            return "%,d %s".formatted(amount, amount == 1 ? "query" : "queries");
        }
        String named = NamedResources.nameIn(resource);
        if (named != null) {
            return number(amount / 1e3) + " " + named;
        }
        boolean bandwidth = resource.contains(">") || resource.startsWith("bandwidth:");
        return bandwidth ? number(amount / 1e6) + " Gbit/s" : number(amount / 1e3) + " cores";
    }

    /** Of what is healthy, as on the web page. */
    public static String fill(ResourceView resource) {
        return resource.figures() == Figures.UNKNOWN ? "?" : percent(resource.reserved(), resource.healthy());
    }

    /** All that a reader must know beside a resource's figures. It is empty if they are fresh, and all is well. */
    public static String caveats(ResourceView resource) {
        List<String> caveats = new ArrayList<>();
        if (resource.figures() != Figures.FRESH) {
            String age = resource.ageS() == null ? "unknown" : "partly as of " + duration(resource.ageS()) + " ago";
            caveats.add(age + ": " + resource.owner() + " is UNREACHABLE");
        } else if (!resource.reachable()) {
            caveats.add("UNREACHABLE");
        } else if (resource.healthy() < resource.capacity()) {
            caveats.add(percent(resource.healthy(), resource.capacity()) + " healthy");
        }
        if (resource.stranded() > 0) {
            caveats.add(amount(resource.name(), resource.stranded()) + " stranded");
        }
        if (resource.held() > 0) {
            caveats.add(amount(resource.name(), resource.held()) + " held for waiting queries");
        }
        return String.join(", ", caveats);
    }

    public static String time(Instant time) {
        return time.truncatedTo(ChronoUnit.SECONDS).toString();
    }

    public static String duration(double seconds) {
        return seconds < 120
                ? Math.round(seconds) + " s"
                : seconds < 7200 ? Math.round(seconds / 60) + " min" : number(seconds / 3600) + " h";
    }

    public static String percent(long part, long whole) {
        return whole == 0 ? "-" : "%.0f%%".formatted(100.0 * part / whole);
    }

    /** Only full speed reads as 100%, and only a standstill as 0%. */
    public static String speed(double share) {
        long percent = Math.round(100 * share);
        return (share == 0 || share == 1 ? percent : Math.min(99, Math.max(1, percent))) + "%";
    }

    /** Three significant digits, but every digit before the point. */
    public static String number(double value) {
        return Math.abs(value) >= 100 || !Double.isFinite(value)
                ? "%,.0f".formatted(value)
                : Math.abs(value) < 1e-6
                        ? "0"
                        : BigDecimal.valueOf(value)
                                .round(new MathContext(3))
                                .stripTrailingZeros()
                                .toPlainString();
    }

    private static String terms(Placement placement) {
        Placement.Deadline deadline = placement.deadline();
        String within = deadline == null ? "" : ", to finish within " + number(deadline.finishWithinS()) + " s";
        String floor = placement.floor() == 0 ? ", on spare alone" : ", with a floor of " + speed(placement.floor());
        return placement.paced() ? within + (placement.preemptible() != null ? ", as preemptible work" : floor) : "";
    }

    private static List<String> parts(Placement placement, @Nullable Query query) {
        TextTable table = new TextTable("INPUT", "SHARE>", "RUNS AT", "DATA", "OUTPUT");
        for (Placement.Part part : placement.parts()) {
            table.row(
                    inputName(part.input(), query),
                    number(100 * part.share()) + "%",
                    part.site(),
                    route(part.route()),
                    route(part.resultRoute()));
        }
        return table.lines();
    }

    private static List<String> obstacles(Decision.Rejection rejection) {
        // A congested query fitted, so what was needed and free would not read as an obstacle.
        TextTable table = new TextTable(
                rejection.reason().equals(Reasons.CONGESTED) ? "IN HIGH DEMAND" : "IN THE WAY", "NEEDED>", "FREE>");
        for (Decision.Blocker blocker : rejection.blockedBy()) {
            String resource = blocker.resource();
            table.row(resource, amount(resource, blocker.needed()), amount(resource, blocker.free()));
        }
        List<String> lines = new ArrayList<>(List.of(rejection.message()));
        lines.addAll(table.lines());
        return lines;
    }

    private static String route(List<String> sites) {
        return sites.size() == 1 ? "stays" : String.join(" > ", sites);
    }
}
