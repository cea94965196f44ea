package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tollgate.model.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResidencyTest {
    private static final List<String> SITES = List.of("fra", "iad", "lon");
    private static final List<String> ENTRIES = List.of(
            "*", "a.*", "b.*", "c.*", "a.s.*", "b.s.*", "c.s.*", "a.s.t", "b.s.t", "c.s.t", "a.r.t", "a.s.t$files");

    /** The rules drop most open entries and have a lookup of their own, so they could drift from the catalog. */
    @Property(seed = "11", tries = 300)
    void theRulesAllowWhatTheCatalogAllowsUnderEveryNameOfATable(@ForAll Random random) {
        Catalog catalog = randomCatalog(random);
        Residency residency = Residency.of(
                catalog, Bench.parse("metastores: [[a, b], [c]]\nown_storage: [a.*]", ResidencyConfig.class));
        for (String own : List.of("a", "b", "c")) {
            List<String> sharing = own.equals("c") ? List.of("c") : List.of("a", "b");
            for (String rest : List.of(".s.t", ".s.u", ".r.t", ".r.u", ".s.t$files", ".s.t$history")) {
                for (String site : SITES) {
                    boolean allowed = sharing.stream()
                            .flatMap(each -> catalog.entries(each + rest).stream())
                            .allMatch(shard -> shard.allows(site));
                    assertThat(residency.allows(own + rest, site))
                            .as("%s at %s in %s", own + rest, site, catalog.tables())
                            .isEqualTo(allowed);
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {administrators: [a]}                             | metastores
            {metastores: [[]]}                                | metastores[0]
            {metastores: [[hive.sales]]}                      | names of Trino's catalogs
            {metastores: [[hive, ice], [ICE]]}                | repeats ice
            {metastores: [[hive]], safe_routines: [query]}    | catalog.schema.name
            {metastores: [[hive]], own_storage: [hive.s]}     | catalog.schema.table
            {metastores: [[hive]], administrator: [a]}        | administrator
            """)
    void aFaultyResidencySectionNamesItsFault(String yaml, String named) {
        assertThatThrownBy(() -> Bench.parse("---\n" + yaml, ResidencyConfig.class))
                .hasMessageContaining(named);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hive.hr                 | false
            hive                    | false
            hive.sales."cards-2026" | false
            hive.`hr`.*             | false
            hive.hr.pay.*           | false
            hive.hr.pay.salary      | false
            hive..pay               | false
            hive. hr.pay            | false
            hive.hr.pay_%           | false
            hive.web.clicks#eu      | false
            hive.sales.cards-2026   | true
            hive.sales.odd name     | true
            hive.hr.*               | true
            *                       | true
            """)
    void aRestrictedEntryThatCouldMatchNoTableIsRefused(String name, boolean sound) {
        Catalog catalog = new Catalog(List.of(new Catalog.Table(name, SITES, 1, List.of("iad"))));
        Throwable refusal =
                catchThrowable(() -> Residency.of(catalog, Bench.parse("metastores: [[hive]]", ResidencyConfig.class)));
        if (sound) {
            assertThat(refusal).isNull();
        } else {
            assertThat(refusal).hasMessageContainingAll(name, "catalog.schema.table");
        }
    }

    @Test
    void tablesThatDifferInAllowedSitesNeedAWordOnTheirStorage() {
        ResidencyConfig silent = Bench.parse("metastores: [[hive, ice], [pg]]", ResidencyConfig.class);

        assertThatThrownBy(() -> Residency.of(Bench.CATALOG, silent)).hasMessageContaining("residency.own_storage");
    }

    @Test
    void withNoWordOnStorageEveryTableGoesToWhereAllAreAllowed() {
        Catalog catalog = new Catalog(List.of(
                new Catalog.Table("hive.hr.*", SITES, 1, List.of("iad")), new Catalog.Table("hive.*", SITES, 1, null)));
        Residency residency = Residency.of(catalog, Bench.parse("metastores: [[hive]]", ResidencyConfig.class));
        Statement read = Statement.of(Bench.request("Query", "", "hive.sales.orders"), List.of(), null);

        assertThat(StatementNames.of(read, catalog).allowedAmong(SITES, residency))
                .containsExactly("iad");
    }

    private static Catalog randomCatalog(Random random) {
        List<Catalog.Table> tables = new ArrayList<>(List.of(new Catalog.Table("d.s.t", SITES, 1, null)));
        for (String name : ENTRIES) {
            int shards = random.nextInt(3);
            for (int shard = 0; shard < shards; shard++) {
                List<String> allowed = Stream.generate(() -> SITES.get(random.nextInt(3)))
                        .limit(random.nextInt(3))
                        .toList();
                tables.add(new Catalog.Table(
                        name, "s" + shard, SITES, 1, allowed.isEmpty() ? null : allowed, null, null, null));
            }
        }
        return new Catalog(tables);
    }
}
