package dev.tollgate.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TenantPatternTest {
    @Test
    void aNewLimitWhoseNameLooksLikeAPatternIsRefused() {
        List<Site> sites = List.of(new Site("a", "r", 1, 100));
        ClusterConfig founding = ClusterConfig.found(new Topology(sites, List.of()));

        assertThatThrownBy(
                        () -> founding.amend(new Topology(
                                sites, List.of(), List.of(new TenantLimit("finance.*", 10.0, null, null)))),
                        "a limit for finance.*")
                .isInstanceOf(InvalidInputException.class);
    }
}
