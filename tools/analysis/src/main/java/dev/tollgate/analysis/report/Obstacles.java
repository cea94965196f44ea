package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.report.Obstacle.Kind;
import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Guarantees;
import dev.tollgate.model.KeptCores;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Quota;
import dev.tollgate.model.Reasons;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TraceLine;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Why queries were refused, gave up or ended late, and what stood in their way. */
final class Obstacles {
    /**
     * Several limits share one reason, and each has its own cure.
     *
     * @param name the reason, or else the tenant's limit that is behind it
     * @param reason that of the first such rejection, or null if they were admitted
     * @param example its message
     */
    record Cause(
            String name,
            long refused,
            @Nullable String reason,
            @Nullable String example) {
        Cause plus(Cause other) {
            return new Cause(name, refused + other.refused, reason, example);
        }
    }

    private record Key(Kind kind, String name) {}

    private static final class Tally {
        final Set<Resource> resources = new HashSet<>();
        long refused;
        double blame;
        long needed;
        boolean contended;
    }

    private final Estate estate;
    private final Loads loads;
    private final Map<String, Cause> causes = new TreeMap<>();
    private final Map<Key, Tally> tallies = new LinkedHashMap<>();
    private final Map<Key, Obstacle> caps = new LinkedHashMap<>();
    private double shortestWaitS = Double.MAX_VALUE;

    Obstacles(Estate estate, double originS) {
        this.estate = estate;
        loads = new Loads(estate, originS);
    }

    /** Decisions come in order of time. */
    void add(TraceLine line, Decision decision, double billedUsd, double atS) {
        if (decision instanceof Decision.Rejection rejection) {
            refused(line, rejection, atS);
        } else if (decision instanceof Decision.Admission admission) {
            loads.admitted(line, admission.placement(), billedUsd, atS);
        }
    }

    void endEarly(Holdings.Holding replaced, double atS) {
        loads.hold(replaced, -1, atS);
    }

    void ended(TraceLine line, Placement placement) {
        loads.ended(line, placement);
    }

    /** An admitted query has given up, or ended late. */
    void missed(TraceLine line, Placement placement, @Nullable Resource slowedBy) {
        String cause = placement.floor() == 0 ? "short_of_spare" : "overran";
        causes.merge(cause, new Cause(cause, 1, null, null), Cause::plus);
        if (slowedBy != null) {
            blame(
                    new Key(kind(slowedBy), name(slowedBy)),
                    slowedBy,
                    line.query().value());
        }
    }

    /** {@code budget} is null if a {@code max_run_s} stopped the query. */
    void cutShort(TraceLine line, @Nullable String budget) {
        String cause = budget == null ? "max_run_s" : "core_hours";
        causes.merge(cause, new Cause(cause, 1, null, null), Cause::plus);
        if (budget == null) {
            capped(Kind.RUN_CAP, line.query(), TenantLimit::maxRunS);
        } else {
            Resource spent = estate.resource(estate.resourceIndex(budget));
            blame(new Key(Kind.CORE_HOURS, name(spent)), spent, line.query().value());
        }
    }

    private void blame(Key key, Resource resource, double value) {
        Tally tally = tallies.computeIfAbsent(key, unused -> new Tally());
        tally.resources.add(resource);
        tally.refused++;
        tally.blame += value;
        tally.contended = true;
    }

    /** The commonest first. */
    List<Cause> causes() {
        return causes.values().stream()
                .sorted(Comparator.comparingLong(Cause::refused).reversed())
                .toList();
    }

    /** The worst first. */
    List<Obstacle> obstacles() {
        return Stream.concat(
                        tallies.entrySet().stream().map(one -> obstacle(one.getKey(), one.getValue())),
                        caps.values().stream())
                .sorted(Comparator.comparingDouble(Obstacle::blame).reversed())
                .toList();
    }

    /** The least that a query could wait, of those that were told to try later before their deadlines. */
    double shortestWaitS() {
        return shortestWaitS;
    }

    private void refused(TraceLine line, Decision.Rejection rejection, double atS) {
        Query query = line.query();
        Set<Key> named = new HashSet<>();
        Kind worst = null;
        List<Resource> resources =
                rejection.blockedBy().stream().map(this::resource).toList();
        for (Decision.Blocker blocker : rejection.blockedBy()) {
            Resource resource = resource(blocker);
            Kind kind = wantsIdleGuarantees(query, resource, blocker, atS) ? Kind.GUARANTEES : kind(resource);
            worst = worst == null ? kind : worst;
            Key key = new Key(kind, name(resource));
            Tally tally = tallies.computeIfAbsent(key, unused -> new Tally());
            tally.resources.add(resource);
            boolean first = named.add(key);
            tally.refused += first ? 1 : 0;
            tally.blame += query.value() * shareOfBlame(resource, resources);
            // One that is only full, and could relieve another, is said to lack a single unit.
            boolean tooSmall = !rejection.retryable() && blocker.needed() > blocker.free() + 1;
            tally.needed = Math.max(tally.needed, tooSmall ? blocker.needed() : 0);
            tally.contended |= rejection.retryable();
            if (first || kind != Kind.CORE_QUOTA) {
                loads.refused(line, resource.name(), blocker.needed(), atS);
            }
            if (first && KeptCores.isRest(blocker.resource())) {
                blameIdleGuarantees(query, name(resource), query.value() * shareOfBlame(resource, resources), atS);
            }
        }
        String cause = cause(query, rejection.reason(), worst);
        causes.merge(cause, new Cause(cause, 1, rejection.reason(), rejection.message()), Cause::plus);
        TenantLimit rules = estate.rulesOf(query.tenant());
        if (cause.equals("max_query_usd")) {
            capped(Kind.BILL_CAP, query, TenantLimit::maxQueryUsd);
        } else if (cause.equals("max_lease_s")) {
            capped(Kind.LEASE_CAP, query, TenantLimit::maxLeaseS);
        }
        Double finishWithinS = rules.finishWithinS(query);
        if (rejection.retryable() && (finishWithinS == null || rules.longestWaitS(query) < finishWithinS)) {
            shortestWaitS = Math.min(shortestWaitS, rules.longestWaitS(query));
        }
    }

    /** A tenant inherits the tightest cap of its levels, so only a change at that level helps. */
    private void capped(Kind kind, Query query, Function<TenantLimit, @Nullable Double> cap) {
        Tenant tenant = estate.tenants().of(query.tenant());
        Double tightest = requireNonNull(cap.apply(tenant.rules()));
        String setter = tenant.levels().stream()
                .filter(level -> tightest.equals(cap.apply(level)))
                .findFirst()
                .orElseThrow()
                .name();
        caps.merge(new Key(kind, setter), Obstacle.ofCap(kind, setter, tightest, query.value()), Obstacle::plus);
    }

    /** Guarantees under a department take from its {@code max_cores}, used or not. */
    private void blameIdleGuarantees(Query query, String department, double value, double atS) {
        estate.topology().tenants().stream()
                .filter(other -> !other.guaranteedCores().isEmpty()
                        && !other.name().equals(department)
                        && estate.tenants().of(other.name()).isWithin(department))
                .flatMap(other -> other.guaranteedCores().keySet().stream())
                .distinct()
                .filter(site -> loads.idleGuarantees(site, query.tenant(), atS) > 0)
                .forEach(site ->
                        blame(new Key(Kind.GUARANTEES, site), estate.resource(estate.resourceIndex(site)), value));
    }

    /** The part of the tenant's {@code max_cores} that is kept for guarantees under it, in millicores. */
    private long keptUnder(String tenant) {
        int rest = estate.resourceIndex(KeptCores.restOf(tenant));
        return rest == Estate.NONE
                ? 0
                : coreQuota(tenant).capacity() - estate.resource(rest).capacity();
    }

    private Resource coreQuota(String tenant) {
        return estate.resource(estate.resourceIndex(Quota.CORES.resourceName(tenant)));
    }

    /** An operator sets no pool, and no part of a quota, so each stands for the whole that it is a part of. */
    private Resource resource(Decision.Blocker blocker) {
        Resource resource = estate.resource(estate.resourceIndex(blocker.resource()));
        if (KeptCores.isRest(resource.name())) {
            return coreQuota(name(resource));
        }
        if (KeptCores.isKept(resource.name())) {
            return estate.tenants().of(name(resource)).levels().stream()
                    .skip(1)
                    .filter(above -> above.maxCores() != null)
                    .map(above -> coreQuota(above.name()))
                    .min(Comparator.comparingLong(Resource::capacity))
                    .orElseThrow();
        }
        return resource.isPool() ? estate.resource(estate.compute(resource.from())) : resource;
    }

    /**
     * A rejection at a full site also names each link that could have carried the work away. Equal shares would blame
     * those links many times as much as the site, so all the links have one share between them.
     */
    private static double shareOfBlame(Resource resource, List<Resource> named) {
        long links =
                named.stream().filter(one -> one.kind() == Resource.Kind.LINK).count();
        long shares = named.size() - links + Math.min(1, links);
        return 1.0 / shares / (resource.kind() == Resource.Kind.LINK ? links : 1);
    }

    /** Whether the site had the room, and other tenants' unused guarantees made it too scarce or too dear. */
    private boolean wantsIdleGuarantees(Query query, Resource site, Decision.Blocker blocker, double atS) {
        if (site.kind() != Resource.Kind.COMPUTE || !estate.hasGuarantees(site.name())) {
            return false;
        }
        long unused = site.capacity() - loads.held(site.name(), atS);
        long idle = loads.idleGuarantees(site.name(), query.tenant(), atS);
        return idle > 0 && blocker.needed() <= unused && (blocker.needed() > unused - idle || 2 * idle >= unused);
    }

    private String cause(Query query, String reason, @Nullable Kind worst) {
        TenantLimit rules = estate.rulesOf(query.tenant());
        if (worst != null && worst.isBudget()) {
            String budget = worst == Kind.CORE_HOURS ? "core_hours" : "budget";
            return reason.equals(Reasons.OVER_BUDGET) ? budget : reason;
        }
        if (reason.equals(Reasons.OVER_BUDGET)) {
            return rules.capBill(query).equals(query) ? "max_usd" : "max_query_usd";
        }
        if (reason.equals(Reasons.OVER_QUOTA) && !rules.allowsLease(query)) {
            return "max_lease_s";
        }
        return worst == Kind.GUARANTEES && !reason.equals(Reasons.UNREACHABLE) ? "guaranteed_cores" : reason;
    }

    private Obstacle obstacle(Key key, Tally tally) {
        double scale = key.kind().scale;
        Map<String, Double> peakUse = new TreeMap<>();
        double guaranteed = 0;
        for (TenantLimit tenant : estate.topology().tenants()) {
            Double cores = tenant.guaranteedCores().get(key.name());
            if (cores != null && (key.kind() == Kind.SITE || key.kind() == Kind.GUARANTEES)) {
                guaranteed += cores;
                peakUse.put(tenant.name(), loads.peakHeld(Guarantees.ownPool(key.name(), tenant.name())) / scale);
            }
        }
        long capacity = tally.resources.iterator().next().capacity();
        long wanted = tally.resources.stream()
                .mapToLong(resource -> loads.peakWanted(resource.name()))
                .max()
                .orElseThrow();
        wanted += key.kind() == Kind.CORE_QUOTA ? keptUnder(key.name()) : 0;
        return new Obstacle(
                key.kind(),
                key.name(),
                key.kind() == Kind.GUARANTEES ? guaranteed : capacity / scale,
                tally.refused,
                tally.blame,
                tally.needed / scale,
                wanted / scale + guaranteed,
                tally.contended,
                peakUse);
    }

    private static Kind kind(Resource resource) {
        if (NamedResources.nameIn(resource.name()) != null) {
            return resource.kind() == Resource.Kind.NAMED ? Kind.RESOURCE : Kind.RESOURCE_QUOTA;
        }
        if (resource.kind() != Resource.Kind.QUOTA) {
            return resource.kind() == Resource.Kind.LINK ? Kind.LINK : Kind.SITE;
        }

        if (CoreHours.isBudget(resource.name())) {
            return Kind.CORE_HOURS;
        }
        if (resource.isBudget()) {
            return BillingPeriod.of(resource.name()) == BillingPeriod.DAY ? Kind.DAILY_BUDGET : Kind.MONTHLY_BUDGET;
        }
        return switch (requireNonNull(Quota.of(resource.name()))) {
            case CORES -> Kind.CORE_QUOTA;
            case BANDWIDTH -> Kind.BANDWIDTH_QUOTA;
            case RUNNING -> Kind.RUNNING_QUOTA;
        };
    }

    private String name(Resource resource) {
        String named = NamedResources.nameIn(resource.name());
        return switch (resource.kind()) {
            case COMPUTE, NAMED -> resource.name();
            case QUOTA ->
                resource.name().substring(resource.name().indexOf(':') + 1) + (named == null ? "" : "/" + named);
            case LINK ->
                estate.site(Math.min(resource.from(), resource.to())).name()
                        + Obstacle.BOTH_WAYS
                        + estate.site(Math.max(resource.from(), resource.to())).name();
        };
    }
}
