package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FolderWatchTest {
    @Test
    void aBreachEndsTheProcessAndAnOutageDoesNot() {
        List<String> ends = new ArrayList<>();

        FolderWatch.repeat(
                new PathCheck("s3a://a/", "read it", true, () -> {
                    throw new IOException("The store is down.");
                }),
                ends::add);
        FolderWatch.repeat(new PathCheck("s3a://a/", "read it", true, Optional::empty), ends::add);
        FolderWatch.repeat(new PathCheck("s3a://a/", "read it", true, () -> Optional.of("It is open.")), ends::add);

        assertThat(ends).containsExactly("It is open.");
    }
}
