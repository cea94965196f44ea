package dev.tollgate.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Cell;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListedTenantsTest {
    @Test
    void everyTenantSendsButACellsOwnFirstTenantSendsMost() {
        List<String> names = List.of("a", "b", "c", "d", "e");
        List<Cell> cells = Stream.of("x", "y")
                .map(name -> new Cell(name, List.of(name), List.of(name, name, name)))
                .toList();
        ListedTenants tenants = new ListedTenants(names, cells, 1);

        List<String> picks =
                Stream.generate(() -> tenants.pick(1)).limit(10_000).toList();

        assertThat(picks).containsAll(names);
        assertThat(Collections.frequency(picks, "b")).isBetween(5800, 6400);
        assertThat(Collections.frequency(picks, "d")).isBetween(3300, 3900);
    }
}
