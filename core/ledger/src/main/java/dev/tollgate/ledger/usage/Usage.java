package dev.tollgate.ledger.usage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums up histories over a range of time, holding only the running queries in memory. A decision, with its whole bill,
 * counts when it was made, and cores count while they were held. So the reports of adjoining ranges add up.
 * Time never goes back here: an event counts no earlier than the one before it.
 */
public final class Usage {
    /** An admitted query's cores by site, which are counted up to {@code since}. */
    public record Holding(String tenant, Instant since, Map<String, Long> millicores) {}

    /**
     * What it takes to go on from the middle of a history.
     *
     * @param time the latest so far
     * @param topologySeq the last event that gave a topology
     */
    public record Bookmark(long seq, Instant time, long topologySeq, Map<String, Holding> holdings) {
        public static final Bookmark START = new Bookmark(0, Instant.EPOCH, 0, Map.of());
    }

    /** The body of {@code GET /v1/usage}. */
    public record Rows(List<UsageRow> rows) {}

    private final Instant from;
    private final Instant to;
    private final Map<Account.Key, Account> accounts = new HashMap<>();
    private final Map<String, Holding> holdings = new HashMap<>();
    /** As the history being read last had it, which gives the links' prices of the time. */
    private @Nullable Estate estate;

    private long topologySeq;
    private long seq;
    private Instant now = Instant.EPOCH;

    /** The range includes {@code from}, but not {@code to}. */
    public Usage(Instant from, Instant to) {
        if (!from.isBefore(to)) {
            throw new InvalidInputException(
                    "", "The range from " + from + " to " + to + " is empty. Start it earlier.");
        }
        this.from = from;
        this.to = to;
    }

    /** Takes one cell's history, in order and from its first event, and then {@link #endHistory}. */
    public void add(Event event) {
        seq = event.seq();
        now = event.time().isAfter(now) ? event.time() : now;
        if (event instanceof Event.Amend amend) {
            topologySeq = seq;
            estate = new Estate(amend.charter());
        } else if (event instanceof Event.Admit admit) {
            admit(admit.query(), admit.decision().placement(), now);
        } else if (event instanceof Event.Reject reject && reject.query() != null && inRange(now)) {
            refuse(reject.query().tenant(), reject.decision());
        } else if (event instanceof Event.Release release) {
            Holding holding = requireNonNull(holdings.remove(release.id()), "a release came with no admission");
            hold(holding, now);
            if (release.actual() != null && inRange(now)) {
                tenant(holding.tenant()).report(release.actual());
                requireNonNullElse(release.actual().linkBytes(), Map.<String, Long>of())
                        .forEach((link, bytes) -> measure(holding.tenant(), link, bytes));
            }
        }
    }

    /** Takes the sums of another history, or of another part of one. */
    public void add(UsageRow row) {
        account(Grouping.named(row.by()), row.tenant(), row.place()).add(row);
    }

    /** In place of a history's first events. The topology is the event that the bookmark names. */
    public void resume(Bookmark bookmark, Event.Amend topology) {
        add(topology);
        seq = bookmark.seq();
        now = bookmark.time();
        holdings.putAll(bookmark.holdings());
    }

    /** Counts what is held up to the latest event, so that the sums so far and those from the bookmark on add up. */
    public Bookmark bookmark() {
        holdings.values().forEach(holding -> hold(holding, now));
        holdings.replaceAll((id, holding) -> new Holding(holding.tenant(), now, holding.millicores()));
        return new Bookmark(seq, now, topologySeq, Map.copyOf(holdings));
    }

    /** What is still held counts up to the end of the range. */
    public void endHistory() {
        holdings.values().forEach(holding -> hold(holding, to));
        holdings.clear();
        now = Instant.EPOCH;
    }

    public List<UsageRow> allRows() {
        return accounts.entrySet().stream()
                .map(entry -> entry.getValue().row(entry.getKey()))
                .toList();
    }

    /** The largest bill first. */
    public List<UsageRow> rows(Grouping by) {
        return accounts.entrySet().stream()
                .filter(entry -> entry.getKey().by() == by)
                .map(entry -> entry.getValue().row(entry.getKey()))
                .sorted(Comparator.comparingDouble((UsageRow row) -> -row.usd())
                        .thenComparing(row -> row.tenant() + " " + row.place()))
                .toList();
    }

    private void admit(Query query, Placement placement, Instant time) {
        String tenant = query.tenant();
        holdings.put(query.id(), new Holding(tenant, time, placement.reserved().millicores()));
        if (inRange(time)) {
            tenant(tenant).admit();
            placement.reserved().millicores().keySet().forEach(site -> atPlace(tenant, site, Account::admit));
            placement.reserved().kbps().keySet().forEach(link -> atPlace(tenant, link, Account::admit));
            bill(tenant, gbByLink(query, placement), placement.usd());
        }
    }

    /** The recorded bill is shared out, since a price may have changed between the plan and its record. */
    private void bill(String tenant, Map<Resource, Double> gbByLink, double usd) {
        double listed = gbByLink.entrySet().stream()
                .mapToDouble(entry -> entry.getValue() * entry.getKey().usdPerGb())
                .sum();
        gbByLink.forEach((link, gb) -> {
            double share = listed > 0 ? gb * link.usdPerGb() / listed : 1.0 / gbByLink.size();
            onLink(tenant, link, account -> account.transfer(gb, share * usd));
        });
    }

    /** The holder gave the name, so it may be of no link. */
    private void measure(String tenant, String link, long bytes) {
        Estate known = requireNonNull(estate);
        int index = known.resourceIndex(link);
        if (index != Estate.NONE) {
            onLink(tenant, known.resource(index), account -> account.measure(bytes / 1e9));
        }
    }

    private void onLink(String tenant, Resource link, Consumer<Account> change) {
        change.accept(tenant(tenant));
        atPlace(tenant, link.name(), change);
        atPlace(tenant, requireNonNull(estate).site(link.from()).name(), change);
    }

    private Map<Resource, Double> gbByLink(Query query, Placement placement) {
        Map<Resource, Double> gbByLink = new HashMap<>();
        for (Placement.Part part : placement.parts()) {
            Input input = query.inputs().get(part.input());
            carry(part.route(), part.share() * input.gb(), gbByLink);
            carry(part.resultRoute(), part.share() * input.outputGb(), gbByLink);
        }
        return gbByLink;
    }

    private void carry(List<String> route, double gb, Map<Resource, Double> gbByLink) {
        Estate known = requireNonNull(estate, "a history starts with a topology");
        for (int hop = 1; hop < route.size() && gb > 0; hop++) {
            int link = known.resourceIndex(Resource.linkName(route.get(hop - 1), route.get(hop)));
            gbByLink.merge(known.resource(link), gb, Double::sum);
        }
    }

    private void refuse(String tenant, Decision.Rejection rejection) {
        tenant(tenant).refuse(rejection.reason());
        rejection.blockedBy().stream()
                .map(Decision.Blocker::resource)
                .filter(resource -> !resource.contains(":")) // A quota is no place.
                .distinct()
                .forEach(place -> atPlace(tenant, place, account -> account.refuse(rejection.reason())));
    }

    private void hold(Holding holding, Instant until) {
        Instant start = holding.since().isAfter(from) ? holding.since() : from;
        Instant end = until.isBefore(to) ? until : to;
        if (start.isBefore(end)) {
            double hours = Duration.between(start, end).toMillis() / 3.6e6;
            holding.millicores().forEach((site, millicores) -> {
                Consumer<Account> hold = account -> account.hold(hours * millicores / 1e3);
                hold.accept(tenant(holding.tenant()));
                atPlace(holding.tenant(), site, hold);
            });
        }
    }

    private boolean inRange(Instant time) {
        return !time.isBefore(from) && time.isBefore(to);
    }

    private Account tenant(String tenant) {
        return account(Grouping.TENANT, tenant, null);
    }

    private void atPlace(String tenant, String place, Consumer<Account> change) {
        boolean link = place.contains(">");
        change.accept(account(link ? Grouping.LINK : Grouping.SITE, null, place));
        change.accept(account(link ? Grouping.TENANT_LINK : Grouping.TENANT_SITE, tenant, place));
    }

    private Account account(Grouping by, @Nullable String tenant, @Nullable String place) {
        return accounts.computeIfAbsent(new Account.Key(by, tenant, place), unused -> new Account());
    }
}
