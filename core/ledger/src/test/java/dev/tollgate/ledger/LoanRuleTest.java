package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoanRuleTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
        # resource,             rule,         ahead, lapses, standing share
        fra,                    SITE_OR_LINK, true,  true,   0
        fra>iad,                SITE_OR_LINK, true,  true,   0
        shared:fra,             SHARED_POOL,  true,  true,   0
        guaranteed:fra:shared:, GUARANTEE,    false, true,   0
        cores:shared:,          QUOTA,        true,  true,   4000
        usd-day:shared:,        BUDGET,       true,  false,  600000
        """)
    void eachKindOfResourceHasItsRule(String name, LoanRule rule, boolean ahead, boolean lapses, long share) {
        TenantLimit tenant =
                new TenantLimit("shared:", 8.0, null, null, null, null, null, 3.0, null, Map.of("fra", 5.0));
        Estate estate = new TwoCells(FeatureLevel.TWO, tenant).estate();
        Resource resource = estate.resource(estate.resourceIndex(name));

        assertThat(LoanRule.of(resource)).isEqualTo(rule);
        assertThat(List.of(rule.isLentAhead(), rule.lapsesWithTheTerm())).containsExactly(ahead, lapses);
        assertThat(rule.standingShare(resource, estate)).isEqualTo(share);
    }
}
