package dev.tollgate.analysis.usage;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the cells' sums into what people are charged: by department, by a label's value, and with a price on cores. */
public final class Chargeback {
    public static final String DEPARTMENT = "department";
    private static final String OTHER_SITES = "*";
    private static final double MOST_USD = 1e6;
    private static final Pattern CORE_PRICE = Pattern.compile("([^=]+)=(\\d*\\.?\\d+(?:[eE][-+]?\\d+)?)");

    /** Where the cores of a grouping's rows were. */
    private static final Map<Grouping, Grouping> BY_SITE = Map.of(
            Grouping.TENANT, Grouping.TENANT_SITE,
            Grouping.TENANT_SITE, Grouping.TENANT_SITE,
            Grouping.SITE, Grouping.SITE,
            Grouping.LABEL, Grouping.LABEL_SITE,
            Grouping.LABEL_SITE, Grouping.LABEL_SITE);

    private record Payer(
            @Nullable String tenant,
            @Nullable String place,
            @Nullable String label) {}

    /** What was used while tenants had those parents. */
    public record Era(TenantTree tenants, Usage usage) {}

    private final Usage usage;
    private final List<Era> eras;
    private final Map<String, Double> corePrices;
    private final double spareShare;

    /**
     * @param eras the same usage in parts, for the rows of departments
     * @param corePrices USD for a core and hour, by site. Empty leaves cores unpriced.
     */
    public Chargeback(Usage usage, List<Era> eras, Topology topology, Map<String, Double> corePrices) {
        this(usage, eras, corePrices, 1);
        Set<String> sites = new HashSet<>(Set.of(OTHER_SITES));
        topology.sites().stream().map(Site::name).forEach(sites::add);
        usage.rows(Grouping.SITE).forEach(row -> sites.add(row.place())); // Some may have been removed since.
        corePrices.forEach((site, usd) -> {
            if (!sites.contains(site)) {
                throw new InvalidInputException("--core-price", "names '" + site + "', which is no site.");
            }
            if (!(usd >= 0 && usd <= MOST_USD)) {
                throw new InvalidInputException(
                        "--core-price", "is " + usd + " for " + site + ". Give 0 to 1,000,000.");
            }
        });
    }

    private Chargeback(Usage usage, List<Era> eras, Map<String, Double> corePrices, double spareShare) {
        this.spareShare = spareShare;
        this.usage = usage;
        this.eras = eras;
        this.corePrices = corePrices;
    }

    /** Charges other usage alike. */
    public Chargeback of(Usage other, List<Era> itsEras) {
        return new Chargeback(other, itsEras, corePrices, spareShare);
    }

    /** Charges a spare core that share of a reserved one's price, and not all of it. */
    public Chargeback withSpareAt(double share) {
        if (!(share >= 0 && share <= 1)) {
            throw new InvalidInputException("--spare-share", "is " + share + ". Give 0 to 1.");
        }
        return new Chargeback(usage, eras, corePrices, share);
    }

    /** Reads prices that are written as {@code SITE=USD}. */
    public static Map<String, Double> corePrices(List<String> given) {
        Map<String, Double> prices = new HashMap<>();
        for (String one : given) {
            Matcher price = CORE_PRICE.matcher(one.strip());
            if (!price.matches()) {
                throw new InvalidInputException("--core-price", "has '" + one + "'. Give SITE=USD, such as fra=0.04.");
            }
            if (prices.put(price.group(1), Double.valueOf(price.group(2))) != null) {
                throw new InvalidInputException("--core-price", "names '" + price.group(1) + "' twice.");
            }
        }
        return prices;
    }

    /** The groupings to ask the cells for, in order to report by those. */
    public static List<String> needs(List<String> by, boolean priced) {
        List<Breakdown> asked = by.stream()
                .map(name -> Breakdown.named(name.equals(DEPARTMENT) ? "tenant" : name))
                .toList();
        String labelKey = Breakdown.labelKeyOf(asked);
        Set<Grouping> groupings =
                new LinkedHashSet<>(asked.stream().map(Breakdown::grouping).toList());
        if (groupings.contains(Grouping.LABEL)) {
            groupings.add(Grouping.TENANT);
        }
        if (priced) {
            groupings.addAll(groupings.stream()
                    .map(one -> BY_SITE.getOrDefault(one, one))
                    .toList());
            groupings.add(Grouping.SITE);
        }
        return groupings.stream()
                .map(one -> new Breakdown(one, one.isByLabel() ? labelKey : null).toString())
                .toList();
    }

    public List<UsageRow> rows(String by) {
        Stream<UsageRow> rows;
        if (by.equals(DEPARTMENT)) {
            rows = departments();
        } else {
            Grouping grouping = Breakdown.named(by).grouping();
            rows = grouping == Grouping.LABEL ? values(by) : priced(grouping);
        }
        return rows.sorted(UsageRow.LARGEST_BILL_FIRST).toList();
    }

    /** A row for each tenant that was a parent, with all that was beneath it at the time. */
    private Stream<UsageRow> departments() {
        Map<String, UsageRow> totals = new HashMap<>();
        for (Era era : eras) {
            of(era.usage, List.of()).priced(Grouping.TENANT).forEach(row -> {
                for (Tenant level = era.tenants.find(requireNonNull(row.tenant()));
                        level != null;
                        level = level.parent()) {
                    if (!level.children().isEmpty()) {
                        totals.merge(level.name(), row.as(DEPARTMENT, level.name()), UsageRow::plus);
                    }
                }
            });
        }
        return totals.values().stream();
    }

    /** Each value over all tenants, and then what has no such label, so that the rows add up to the whole bill. */
    private Stream<UsageRow> values(String by) {
        Map<Payer, UsageRow> totals = new HashMap<>();
        priced(Grouping.LABEL).forEach(row -> {
            String tenant = row.label() == null ? row.tenant() : null;
            totals.merge(new Payer(tenant, null, row.label()), row.as(by, tenant), UsageRow::plus);
        });
        List<UsageRow> rows = new ArrayList<>(totals.values());
        priced(Grouping.TENANT)
                .reduce(UsageRow::plus)
                .map(all -> totals.values().stream()
                        .reduce(UsageRow::plus)
                        .map(all::minus)
                        .orElse(all)
                        .as(by, null))
                .filter(rest -> !rest.isBlank())
                .ifPresent(rows::add);
        return rows.stream();
    }

    private Stream<UsageRow> priced(Grouping by) {
        Grouping bySite = BY_SITE.get(by);
        if (corePrices.isEmpty() || bySite == null) {
            return usage.rows(by).stream();
        }
        Map<Payer, Double> usd = new HashMap<>();
        Map<Payer, Double> spareUsd = new HashMap<>();
        for (UsageRow row : usage.rows(bySite)) {
            if (row.coreHours() + row.spareCoreHours() > 0) {
                Payer payer = new Payer(row.tenant(), by == bySite ? row.place() : null, row.label());
                usd.merge(payer, row.coreHours() * price(row.place()), Double::sum);
                spareUsd.merge(payer, row.spareCoreHours() * spareShare * price(row.place()), Double::sum);
            }
        }
        return usage.rows(by).stream().map(row -> {
            Payer payer = new Payer(row.tenant(), row.place(), row.label());
            return row.withPrices(usd.getOrDefault(payer, 0.0), spareUsd.getOrDefault(payer, 0.0));
        });
    }

    private double price(@Nullable String site) {
        Double usd = corePrices.containsKey(site) ? corePrices.get(site) : corePrices.get(OTHER_SITES);
        if (usd == null) {
            throw new InvalidInputException(
                    "--core-price", "has no price for " + site + ". Give one, or '*=USD' for all other sites.");
        }
        return usd;
    }
}
