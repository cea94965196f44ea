package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tollgate.testing.KnownBug;
import org.junit.jupiter.api.Test;

class BatchSplittingTest {
    @Test
    @KnownBug("NEW2009")
    void aHugeFieldNameInOneEntryDoesNotFailTheList() {
        byte[] json = ("{\"ops\": [{\"" + "x".repeat(60_000) + "\": 1}, {}]}").getBytes(UTF_8);
        assertThatCode(() -> JsonList.split(json, "ops", 10)).doesNotThrowAnyException();
    }
}
