package dev.tollgate.analysis.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tollgate.formats.Json;
import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.ledger.usage.UsageRow;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChargebackTest {
    private static final String TOPOLOGY = """
            {"sites": [{"name": "a", "region": "r", "servers": 1, "cores_per_server": 8}], "links": [],
             "tenants": [{"name": "firm"}, {"name": "finance", "parent": "firm"}, {"name": "tax", "parent": "finance"},
                         {"name": "ads", "parent": "firm"}, {"name": "misc"}, {"name": "*", "parent": "misc"}]}""";
    private static final Map<String, Double> PRICES = Map.of("a", 1.0, "*", 10.0);

    @Test
    void aDepartmentHasItsOwnUsageAndThatOfAllBeneathIt() throws IOException {
        assertThat(chargeback(PRICES).rows("department"))
                .extracting(UsageRow::tenant, UsageRow::admitted, UsageRow::coreUsd)
                .containsExactly(tuple("firm", 4L, 105.0), tuple("finance", 3L, 25.0), tuple("misc", 1L, 16.0));
    }

    @Test
    void aLabelsRowsSpanTenantsAndAddUpToTheWholeBill() throws IOException {
        assertThat(chargeback(PRICES).rows("label:project"))
                .extracting(UsageRow::label, UsageRow::tenant, UsageRow::coreHours, UsageRow::coreUsd)
                .containsExactly(
                        tuple("x", null, 9.0, 81.0), tuple(null, null, 18.0, 36.0), tuple(null, "finance", 4.0, 4.0));
    }

    @Test
    void spareCostsAsMuchAsReservedCoresUnlessItIsGivenAShare() throws IOException {
        Usage usage = new Usage();
        for (String place : new String[] {null, "a"}) {
            usage.add(new UsageRow(
                    place == null ? "tenant" : "tenant-site",
                    "ads",
                    place,
                    1,
                    0,
                    2,
                    0,
                    0,
                    null,
                    null,
                    Map.of(),
                    null,
                    null,
                    null,
                    8,
                    null,
                    Map.of()));
        }
        Chargeback chargeback = chargeback(PRICES).of(usage, List.of());

        assertThat(chargeback.rows("tenant"))
                .extracting(UsageRow::coreUsd, UsageRow::spareUsd)
                .containsExactly(tuple(2.0, 8.0));
        assertThat(chargeback.withSpareAt(0.25).rows("tenant").get(0).spareUsd())
                .isEqualTo(2);
        assertThatThrownBy(() -> chargeback.withSpareAt(-1)).hasMessageContaining("--spare-share");
    }

    @Test
    void badGroupsAndPricesAreNamed() {
        for (String by : List.of("label", "label:", "tenant:x", "label:a,label:b", "label:tollgate.holder", "")) {
            assertThatThrownBy(() -> Chargeback.needs(List.of(by.split(",")), false), by)
                    .isInstanceOf(InvalidInputException.class);
        }
        assertThatThrownBy(() -> chargeback(Map.of("fra", 1.0))).hasMessageContaining("'fra', which is no site");
        assertThatThrownBy(() -> chargeback(Map.of("*", Double.NaN))).hasMessageContaining("--core-price");
        assertThatThrownBy(() -> chargeback(Map.of("a", 1.0)).rows("tenant")).hasMessageContaining("no price for gone");
    }

    @Test
    void aSiteHasOnePriceAndItIsAPlainNumber() {
        assertThat(Chargeback.corePrices(List.of("a=.5", " *=2e-2"))).isEqualTo(Map.of("a", 0.5, "*", 0.02));
        for (String given : List.of("a=1,a=2", "a=1d", "a=0x1p3", "a=-1", "a=", "=1", "a")) {
            assertThatThrownBy(() -> Chargeback.corePrices(List.of(given.split(","))), given)
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContaining("--core-price");
        }
    }

    private static Chargeback chargeback(Map<String, Double> prices) throws IOException {
        Usage usage = new Usage();
        use(usage, "tax", "a", 1, true, "x");
        use(usage, "tax", "gone", 2, false, null);
        use(usage, "finance", "a", 4, true, null);
        use(usage, "ads", "gone", 8, true, "x");
        use(usage, "unlisted", "a", 16, false, null);
        Topology topology = Json.STRICT.readValue(TOPOLOGY, Topology.class);
        return new Chargeback(usage, List.of(new Chargeback.Era(new TenantTree(topology), usage)), topology, prices);
    }

    private static void use(Usage usage, String tenant, String site, double hours, boolean labelled, String value) {
        usage.add(row("tenant", tenant, null, null, hours));
        usage.add(row("site", null, site, null, hours));
        usage.add(row("tenant-site", tenant, site, null, hours));
        if (labelled) {
            usage.add(row("label:project", tenant, null, value, hours));
            usage.add(row("label-site:project", tenant, site, value, hours));
        }
    }

    private static UsageRow row(String by, String tenant, String place, String label, double hours) {
        return new UsageRow(
                by, tenant, place, 1, 0, hours, 0, 0, null, null, Map.of(), null, label, null, 0, null, Map.of());
    }
}
