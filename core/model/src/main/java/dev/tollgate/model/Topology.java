package dev.tollgate.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The sites, the links between them and the tenants' limits, as the operator writes them.
 *
 * @param admissionUsd what admitting a query of value 1 is worth in dollars, or null to leave that to the prices
 * @param wholeResources the {@link NamedResources} of which no part may hold a fraction
 */
@JsonIgnoreProperties("version") // That of a SavedTopology.
public record Topology(
        List<Site> sites,
        List<Link> links,
        List<TenantLimit> tenants,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double admissionUsd,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> wholeResources) {
    public static final int MAX_SITES = 1000;
    public static final int MAX_TENANTS = 20_000;

    /** Release 0.5.0 cannot read a topology with more. */
    private static final int MAX_TENANTS_OF_OLD_NODES = 1000;

    /** The marks of a glob, a regular expression, SQL's LIKE and Trino's templates. */
    private static final Pattern WILDCARD = Pattern.compile("[*?]|\\.\\+|\\[.+]|\\$\\{|^\\^|%$");

    public Topology {
        sites = Require.entries("sites", sites, 1, MAX_SITES);
        links = Require.entries("links", requireNonNullElse(links, List.of()), 0, 20_000);
        tenants = Require.entries("tenants", requireNonNullElse(tenants, List.of()), 0, MAX_TENANTS);
        Require.distinctNames("sites", sites, Site::name);
        Require.distinctNames("tenants", tenants, TenantLimit::name);
        checkLinks(sites, links);
        Guarantees.check(sites, tenants);
        TenantTree.check(tenants);
        admissionUsd = admissionUsd == null ? null : Require.between("admission_usd", admissionUsd, 1e-6, 1e9);
        wholeResources = List.copyOf(new TreeSet<>(Require.entries(
                "whole_resources", requireNonNullElse(wholeResources, List.of()), 0, NamedResources.MOST)));
        NamedResources.check(sites, wholeResources, tenants);
    }

    /** With no whole resources. */
    public Topology(List<Site> sites, List<Link> links, List<TenantLimit> tenants, @Nullable Double admissionUsd) {
        this(sites, links, tenants, admissionUsd, List.of());
    }

    public Topology(List<Site> sites, List<Link> links, List<TenantLimit> tenants) {
        this(sites, links, tenants, null);
    }

    public Topology(List<Site> sites, List<Link> links) {
        this(sites, links, List.of());
    }

    public Topology withAdmissionUsd(@Nullable Double usd) {
        return new Topology(sites, links, tenants, usd, wholeResources);
    }

    public Topology withSites(List<Site> other) {
        return new Topology(other, links, tenants, admissionUsd, wholeResources);
    }

    public Topology withLinks(List<Link> other) {
        return new Topology(sites, other, tenants, admissionUsd, wholeResources);
    }

    public Topology withTenants(List<TenantLimit> other) {
        return new Topology(sites, links, other, admissionUsd, wholeResources);
    }

    public Topology withWholeResources(List<String> other) {
        return new Topology(sites, links, tenants, admissionUsd, other);
    }

    /**
     * Earlier releases stored topologies that fail these checks, so only a new one is checked. It may keep the names that
     * are in force, since otherwise one of them would block every change, such as draining a site.
     */
    void checkNewTenants(List<TenantLimit> inForce, int featureLevel) {
        if (tenants.size() > MAX_TENANTS_OF_OLD_NODES && !Capability.MANY_TENANTS.isIn(featureLevel)) {
            throw new InvalidInputException(
                    "tenants",
                    "has " + tenants.size() + " entries. Give at most " + MAX_TENANTS_OF_OLD_NODES
                            + " until every replica and agent runs this release.");
        }
        for (int i = 0; i < sites.size(); i++) {
            // No other field can name a resource unless a site does.
            if (!sites.get(i).resources().isEmpty()) {
                Capability.NAMED_RESOURCES.requireFor("sites[" + i + "].resources", featureLevel);
            }
        }
        Set<String> known = inForce.stream().map(TenantLimit::name).collect(Collectors.toSet());
        for (int i = 0; i < tenants.size(); i++) {
            try {
                if (!known.contains(tenants.get(i).name())) {
                    checkNoPattern(tenants.get(i).name());
                }
                tenants.get(i).checkLevel(featureLevel);
            } catch (InvalidInputException fault) {
                throw fault.within("tenants[" + i + "]");
            }
        }
    }

    private static void checkNoPattern(String name) {
        if (!name.equals(TenantLimit.OTHERS) && WILDCARD.matcher(name).find()) {
            throw new InvalidInputException(
                    "name",
                    "is '" + name
                            + "', which looks like a pattern, but names are matched exactly. List each tenant, and give"
                            + " them one parent that has the limit, or use * alone for all that are not listed.");
        }
    }

    /** Earlier releases stored such topologies, so only a new one is checked. */
    void checkBlankTenants() {
        if (tenants.stream().filter(tenant -> tenant.name().isEmpty()).count() > 1) {
            throw new InvalidInputException("tenants", "has two with an empty name. Give each a name of its own.");
        }
    }

    private static void checkLinks(List<Site> sites, List<Link> links) {
        Set<String> names = sites.stream().map(Site::name).collect(Collectors.toSet());
        Set<Set<String>> joined = new HashSet<>();
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            String field = "links[" + i + "]";
            if (!names.contains(link.a())) {
                throw Require.unknownSite(field + ".a", link.a(), sites);
            }
            if (!names.contains(link.b())) {
                throw Require.unknownSite(field + ".b", link.b(), sites);
            }
            if (!joined.add(Set.of(link.a(), link.b()))) {
                throw new InvalidInputException(
                        field,
                        "joins " + link.a() + " and " + link.b()
                                + " again. Keep one link: it carries both directions.");
            }
        }
    }
}
