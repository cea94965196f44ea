package dev.tollgate.ledger;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class HandlersTest {
    private final Handlers handlers = new Handlers();

    @Test
    void aTypeOfRecordWithNoHandlerIsFoundBeforeAnyIsApplied() {
        handlers.always(Entry.Barrier.class, barrier -> {});
        assertThatThrownBy(handlers::requireAll).hasMessageContaining("has no handler");
    }

    @Test
    void twoManagersCannotClaimOneTypeOfRecord() {
        handlers.always(Entry.Barrier.class, barrier -> {});
        assertThatThrownBy(() -> handlers.always(Entry.Barrier.class, barrier -> {}))
                .hasMessageContaining("two handlers");
    }
}
