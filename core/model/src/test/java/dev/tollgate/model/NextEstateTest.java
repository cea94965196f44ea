package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** An estate that is built from the one before shares much with it, and must not differ for that. */
class NextEstateTest {
    private static final List<Site> SITES = IntStream.range(0, 4)
            .mapToObj(site -> new Site("s" + site, "r" + site % 2, 10, 8))
            .toList();

    private final Estate first = Estate.of(new Topology(SITES, links(10), tenants(new Random(1))));

    @Property(seed = "1", tries = 100)
    void itIsTheSameAsOneThatIsBuiltAfresh(@ForAll long seed) {
        Random random = new Random(seed);
        List<Estate> versions = new ArrayList<>(List.of(first));
        for (int edit = 0; edit < 12; edit++) {
            ClusterConfig next = edit(versions.get(edit).charter(), random);
            versions.add(versions.get(edit).next(next));
            // A node may miss versions, or go back to an earlier one.
            Estate any = versions.get(random.nextInt(versions.size()));

            assertThat(describe(versions.get(edit + 1))).isEqualTo(describe(new Estate(next)));
            assertThat(describe(any.next(next))).isEqualTo(describe(new Estate(next)));
            assertThat(describe(versions.get(edit + 1).next(any.charter()))).isEqualTo(describe(any));
        }
    }

    @Test
    void anEditOfALinkBuildsNothingOfTheTenantsAgain() {
        Estate next = first.next(first.charter().amend(first.topology().withLinks(links(11))));

        assertThat(next.tenants()).isSameAs(first.tenants());
        for (int index = 0; index < next.resourceCount(); index++) {
            if (next.resource(index).kind() == Resource.Kind.LINK) {
                assertThat(next.resource(index).capacity()).isEqualTo(11_000_000);
            } else {
                assertThat(next.resource(index)).isSameAs(first.resource(index));
            }
        }
    }

    @Test
    void aVersionIsBuiltOnce() {
        ClusterConfig edited = first.charter().amend(first.topology().withTenants(tenants(new Random(2))));
        Estate built = first.next(edited);

        assertThat(first.next(edited)).isSameAs(built);
    }

    @Test
    void aConfigurationSharesItsEqualTenantsWithAnother() {
        List<TenantLimit> tenants = new ArrayList<>(tenants(new Random(1)));
        ClusterConfig alike = first.charter().amend(first.topology().withTenants(tenants));
        tenants.set(0, tenants.get(0).toBuilder().maxCores(999.0).build());
        ClusterConfig unlike = first.charter().amend(first.topology().withTenants(tenants));

        assertThat(alike.sharingWith(first.charter()).topology().tenants())
                .isSameAs(first.topology().tenants());
        assertThat(unlike.sharingWith(first.charter())).isEqualTo(unlike);
        assertThat(unlike.sharingWith(first.charter()).topology().tenants().get(1))
                .isSameAs(first.topology().tenants().get(1));
    }

    private static ClusterConfig edit(ClusterConfig config, Random random) {
        Topology topology = config.topology();
        String cell = "r" + random.nextInt(2);
        Amendment amendment = new Amendment(config, List.of());
        return switch (random.nextInt(5)) {
            case 0 -> amendment.edit(topology.withLinks(links(random.nextInt(3))));
            case 1 -> amendment.edit(topology.withTenants(tenants(random)));
            case 2 ->
                amendment.edit(topology.withSites(SITES.stream()
                        .map(site -> new Site(site.name(), site.region(), 10 + random.nextInt(3), 8))
                        .toList()));
            case 3 -> amendment.assign(cell, moving(List.of("s" + random.nextInt(4)), List.of()));
            default -> amendment.assign(cell, moving(List.of(), List.of("department")));
        };
    }

    private static Assignment moving(List<String> sites, List<String> tenants) {
        return new Assignment(false, sites, tenants, null, null);
    }

    private static List<Link> links(int gbps) {
        return gbps == 0 ? List.of() : List.of(new Link("s0", "s1", gbps, 0.01, 5), new Link("s2", "s3", gbps, 0, 5));
    }

    private static List<TenantLimit> tenants(Random random) {
        List<TenantLimit> tenants = new ArrayList<>(List.of(new TenantLimit("department", 100.0, null, null)));
        for (int team = random.nextInt(2); team < 5; team++) {
            tenants.add(TenantLimit.named("team:" + team)
                    .parent(random.nextBoolean() ? "department" : null)
                    .maxCores(random.nextBoolean() ? Double.valueOf(5 + random.nextInt(2)) : null)
                    .maxDailyUsd(random.nextBoolean() ? Double.valueOf(10) : null)
                    .guaranteedCores(random.nextBoolean() ? Map.of("s" + random.nextInt(4), 2.0) : Map.of())
                    .build());
        }
        return tenants;
    }

    private static List<Object> describe(Estate estate) {
        List<Object> facts = new ArrayList<>();
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource resource = estate.resource(index);
            facts.add(List.of(resource, estate.resourceIndex(resource.name()), estate.successor(index)));
        }
        for (TenantLimit limit : estate.topology().tenants()) {
            Tenant tenant = estate.tenants().of(limit.name());
            facts.add(List.of(tenant.levels(), estate.keptCoresOf(tenant)));
        }
        SITES.forEach(site -> facts.add(estate.hasGuarantees(site.name())));
        return facts;
    }
}
