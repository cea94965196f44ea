package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailuresTest {
    @TempDir
    Path folder;

    @Test
    void aMissingFileIsNamedAndNothingIsMade() {
        assertThat(refusal("up", "--topology", path("absent.yaml"), "--dir", path("cluster")))
                .contains("absent.yaml: no such file");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aBadFieldIsNamed() throws IOException {
        Files.writeString(folder.resolve("t.yaml"), "sites: [{name: a, region: r, servers: -1, cores_per_server: 1}]");
        assertThat(refusal("up", "--topology", path("t.yaml"), "--dir", path("cluster")))
                .contains("sites[0].servers", "t.yaml");
    }

    @Test
    void aFolderWithNoClusterIsNamed() {
        assertThat(refusal("down", "--dir", folder.toString())).contains("holds no cluster");
        assertThat(refusal("wan", "--dir", folder.toString(), "heal")).contains("holds no cluster");
    }

    @Test
    void aFolderInPlaceOfAFileIsNamed() {
        StringWriter errors = new StringWriter();
        int status = Tollgate.commandLine().setErr(new PrintWriter(errors)).execute("topology", "apply", path(""));
        assertThat(status).isEqualTo(2);
        assertThat(errors.toString()).startsWith("tollgate topology apply: '" + folder + "' is a folder.");
    }

    @Test
    void aQueryFileIsNotTakenForAnId() throws IOException {
        Files.writeString(folder.resolve("query.yaml"), "id: q");
        assertThat(refusal("cancel", path("query.yaml"))).contains("query.yaml' is a file");
        assertThat(refusal("status", path("query.yaml"))).contains("query.yaml' is a file");
    }

    @Test
    void aWorkbookIsNotTakenForText() {
        assertThat(refusal("import", path("log.csv"), "--catalog", path("Tables.XLSX"), "--out", path("trace.jsonl")))
                .contains("Tables.XLSX is a workbook. Save its sheet as CSV.");
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }

    private static String refusal(String... args) {
        StringWriter errors = new StringWriter();
        assertThat(Tollgate.commandLine().setErr(new PrintWriter(errors)).execute(args))
                .isEqualTo(2);
        assertThat(errors.toString()).hasLineCount(1);
        return errors.toString();
    }
}
