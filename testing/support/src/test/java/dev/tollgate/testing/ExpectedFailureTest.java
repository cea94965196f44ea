package dev.tollgate.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void aFailedAssertionIsExpected() {
        assertThatThrownBy(() -> ExpectedFailure.expect("X1", () -> {
                    throw new AssertionError("overbooked");
                }))
                .isInstanceOf(TestAbortedException.class)
                .hasMessage("X1 is open: overbooked");
    }

    @Test
    void aPassIsNot() {
        assertThatThrownBy(() -> ExpectedFailure.expect("X1", () -> null)).hasMessageContaining("X1 did not show");
    }

    @Test
    void norIsABrokenSetUp() {
        assertThatThrownBy(() -> ExpectedFailure.expect("X1", () -> {
                    throw new IOException("no such file");
                }))
                .isInstanceOf(IOException.class);
    }
}
