package dev.tollgate.analysis.querylog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an import is given and does not use, it names. */
class UnusedInputTest implements TraceImport.Listener {
    private final List<String> said = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void aCatalogsColumnAResultWithNoSiteAndTeamsWithNoUsersEachGetANote() throws IOException {
        Catalog catalog =
                CatalogFile.read(save("catalog.csv", "table,sites,gb,owner\nt,a,1,bo"), Spelling.LEARNED, this::note);
        TeamsFile teams = TeamsFile.read(save("teams.yaml", "teams: {finance: [ana]}"), Spelling.LEARNED);
        try (TraceImport all =
                new TraceImport(new QueryMaker(catalog, teams, null, true, 0), null, this, folder, 4000)) {
            all.read(
                    save("log.csv", "start,duration_s,cpu_s,tables,output_gb,tenant\n2026-03-17 09:00,3,3,t,50,ana"),
                    Spelling.LEARNED);
            all.finish();
        }
        assertThat(said)
                .satisfiesExactly(
                        note -> assertThat(note).endsWith("not read: owner"),
                        note -> assertThat(note).contains("--result-site"),
                        note -> assertThat(note).contains("no team"));
    }

    @Test
    void aColumnOfPermittedSitesIsNotIgnored() throws IOException {
        Path catalog = save("catalog.csv", "table,sites,gb,permitted_sites\nt,a,1,a");
        assertThatThrownBy(() -> CatalogFile.read(catalog, Spelling.LEARNED))
                .hasMessageContaining("Name it allowed_sites");
    }

    @Override
    public void fault(String text) {
        said.add(text);
    }

    @Override
    public void note(String text) {
        said.add(text);
    }

    private Path save(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }
}
