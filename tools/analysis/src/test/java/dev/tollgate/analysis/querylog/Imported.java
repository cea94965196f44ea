package dev.tollgate.analysis.querylog;

import dev.tollgate.formats.TraceReader;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.TraceLine;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that comes of one import, with so little memory that a few rows spill to disk. */
record Imported(List<TraceLine> trace, List<String> faults, List<String> notes, Map<String, Long> leftOut)
        implements TraceImport.Listener {
    static Imported of(Path log, Catalog catalog, TeamsFile teams, Path folder) throws IOException {
        return of(log, Spelling.LEARNED, catalog, teams, folder);
    }

    static Imported of(Path log, Spelling spelling, Catalog catalog, TeamsFile teams, Path folder) throws IOException {
        return of(log, spelling, catalog, teams, null, folder);
    }

    static Imported of(Path log, Spelling spelling, Catalog catalog, TeamsFile teams, Estate estate, Path folder)
            throws IOException {
        Imported result = new Imported(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
        Path trace = folder.resolve("imported.jsonl");
        try (TraceImport all =
                        new TraceImport(new QueryMaker(catalog, teams, "fra", true, 0), estate, result, folder, 4000);
                OutputStream out = Files.newOutputStream(trace)) {
            all.read(log, spelling);
            all.finish();
            all.writeTo(out);
            result.leftOut.putAll(all.leftOut());
        }
        result.trace.addAll(TraceReader.readAll(trace));
        return result;
    }

    List<Input> firstInputs() {
        return trace.get(0).query().inputs();
    }

    @Override
    public void fault(String text) {
        faults.add(text);
    }

    @Override
    public void note(String text) {
        notes.add(text);
    }
}
