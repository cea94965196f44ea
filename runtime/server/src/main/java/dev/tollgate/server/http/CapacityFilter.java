package dev.tollgate.server.http;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import dev.tollgate.model.Resource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The resources, and with them the loans, that a reader of the capacity view asks for. With 10,000 tenants, all of it is many megabytes.
 *
 * @param mostQuotas only so many are kept, the fullest
 * @param cursor the index in the estate at which the page starts
 */
record CapacityFilter(
        Resource.@Nullable Kind kind,
        @Nullable String site,
        @Nullable String tenant,
        long mostQuotas,
        long limit,
        long cursor) {
    private static final Map<String, Resource.Kind> KINDS = Map.of(
            "site",
            Resource.Kind.COMPUTE,
            "link",
            Resource.Kind.LINK,
            "resource",
            Resource.Kind.NAMED,
            "quota",
            Resource.Kind.QUOTA);

    /** @param next the next page's cursor, or null if there is none */
    record Page(@JsonUnwrapped CapacityView view, @Nullable String next) {}

    CapacityFilter {
        if (limit == 0) {
            throw new InvalidInputException("limit", "is 0. Give 1 or more.");
        }
    }

    static CapacityFilter of(HttpExchange exchange) {
        String kind = exchange.text("kind");
        if (kind != null && !KINDS.containsKey(kind)) {
            throw new InvalidInputException("kind", "is none of site, link, resource and quota. Give one of them.");
        }
        return new CapacityFilter(
                kind == null ? null : KINDS.get(kind),
                exchange.text("site"),
                exchange.text("tenant"),
                exchange.count("quotas", Long.MAX_VALUE),
                exchange.count("limit", Long.MAX_VALUE),
                exchange.count("cursor", 0));
    }

    /** The estate must be no older than the view. */
    Page apply(CapacityView view, Estate estate) {
        if (site != null && estate.siteIndex(site) == Estate.NONE) {
            throw Require.unknownSite("site", site, estate.topology().sites());
        }
        List<ResourceView> wanted = view.resources().stream()
                .filter(one -> matches(resource(estate, one), estate))
                .toList();
        Set<String> emptierQuotas = wanted.stream()
                .filter(one -> resource(estate, one).kind() == Resource.Kind.QUOTA)
                .sorted(Comparator.comparingDouble(one -> -(double) one.reserved() / Math.max(1, one.capacity())))
                .skip(mostQuotas)
                .map(ResourceView::name)
                .collect(Collectors.toSet());
        List<ResourceView> rest = wanted.stream()
                .filter(one -> !emptierQuotas.contains(one.name()) && estate.resourceIndex(one.name()) >= cursor)
                .sorted(Comparator.comparingInt(one -> estate.resourceIndex(one.name())))
                .toList();
        List<ResourceView> page = rest.stream().limit(limit).toList();
        Set<String> names = page.stream().map(ResourceView::name).collect(Collectors.toSet());
        return new Page(
                new CapacityView(
                        page,
                        view.cells(),
                        view.loans().stream()
                                .filter(loan -> names.contains(loan.resource()))
                                .toList(),
                        view.problems()),
                page.size() == rest.size()
                        ? null
                        : String.valueOf(
                                estate.resourceIndex(rest.get(page.size()).name())));
    }

    private boolean matches(Resource resource, Estate estate) {
        return (kind == null || resource.kind() == kind)
                && (site == null
                        || resource.from() == estate.siteIndex(site)
                        || resource.to() == estate.siteIndex(site))
                && (tenant == null || tenant.equals(tenantOf(resource)));
    }

    /** A quota is named {@code KIND:TENANT}, and a guarantee {@code KIND:SITE:TENANT}. */
    private static @Nullable String tenantOf(Resource resource) {
        int fields = resource.isPool() ? 3 : 2;
        String[] name = resource.name().split(":", fields);
        return name.length == fields ? name[fields - 1] : null;
    }

    private static Resource resource(Estate estate, ResourceView view) {
        return estate.resource(estate.resourceIndex(view.name()));
    }
}
