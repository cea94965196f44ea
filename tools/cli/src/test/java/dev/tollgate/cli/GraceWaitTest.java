package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.FeatureLevel;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.GraceNotes;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.HistoryOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GraceWaitTest {
    @ParameterizedTest
    @CsvSource({
        "60, 0, true, 0",
        "60, 0, false, 60",
        "60, 600, true, 540",
        "60, 600, false, 600",
        "86400, 600, true, 0",
        "86400, 0, false,"
    })
    void theNewGenerationWaitsForWhatTheCommandHasNotOutwaited(
            int graceS, int earlierLeasesS, boolean outwaited, @Nullable Integer waitS) {
        assertThat(GraceWait.leasesEndInS(new GraceNotes.Binding(graceS, earlierLeasesS), outwaited))
                .isEqualTo(waitS);
    }

    @Test
    void aFencedCellThatWasNeverBoundGetsTheLongestWait() {
        assertThat(GraceWait.leasesEndInS(null, false)).isNull();
    }

    @Test
    @Timeout(120)
    void aStoreThatFailsAtTheEndDoesNotCostTheWait(@TempDir Path folder) throws Exception {
        Path root = folder.resolve("store");
        try (ObjectStore store = withGraceOfRelease06(root)) {
            GraceWait wait = new GraceWait(store, generationIn(store));
            List<String> warnings = new ArrayList<>();

            // The store is away from the first question until the first warning.
            wait.await(
                    () -> warnings.isEmpty()
                            && !root.toFile().renameTo(folder.resolve("away").toFile()),
                    warning -> {
                        warnings.add(warning);
                        assertThat(folder.resolve("away").toFile().renameTo(root.toFile()))
                                .isTrue();
                    });

            assertThat(warnings).singleElement().asString().contains("tried again");
            assertThat(wait.seconds()).isZero();
        }
    }

    @Test
    void anArchiveWithNoNotesOfReadersCountsOnlyIfTheCellHadNotBeenUpgraded(@TempDir Path folder) throws IOException {
        try (ObjectStore store = withGraceOfRelease06(folder)) {
            assertThat(GraceWait.whyItMayRunOn(store, generationIn(store), FeatureLevel.FIVE))
                    .isNull();
            assertThat(GraceWait.whyItMayRunOn(store, generationIn(store), FeatureLevel.SIX))
                    .contains("old copy");
        }
    }

    private static ObjectStore withGraceOfRelease06(Path root) throws IOException {
        Path grace = Files.createDirectories(root.resolve("id/eu/1/grace"));
        Files.writeString(grace.resolve("period.json"), "{\"seconds\": 1}");
        Files.writeString(grace.resolve("binding.json"), "{\"grace_s\": 1, \"earlier_leases_s\": 0}");
        return ObjectStore.open("file://" + root, null);
    }

    private static List<CellArchive> generationIn(ObjectStore store) {
        return List.of(new CellArchive(store, "id/eu/1/", new HistoryOwner("id", "eu", 1), 0));
    }
}
