package dev.tollgate.sparktrial;

import java.io.File;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Another application sweeps sin's scratch folder while a statement's rows wait there, as it would after a week. */
record LostScratch(Trial trial, Analyst analyst) {
    void run() throws Exception {
        String label = "its rows are swept away at sin";
        String sql = "SELECT count(DISTINCT checksum) FROM readings WHERE origin <> 'fra' AND day = 1";
        Processes.await("earlier statements' files to go", () -> rowsAtSin().isEmpty());
        CompletableFuture<Analyst.Reply> running;
        try (Hold hold = Hold.under(trial.lake.root().resolve("readings/origin=iad"))) {
            running = analyst.send(label, sql);
            hold.awaitTask(running);
            Processes.await("its rows at sin", () -> !rowsAtSin().isEmpty());
            for (File file : rowsAtSin()) {
                FileUtils.deleteDirectory(file.getParentFile());
            }
        }
        Analyst.Reply reply = running.join();
        System.out.println("== " + label + ": " + reply.rows() + reply.error());
        trial.checks.that(reply.rows().equals(trial.reference.rows(sql)), "the result is not plain Spark's");
        trial.checks.that(trial.estate.bill(label).isEachReleasedOnce(), "a lease was not released");
    }

    private List<File> rowsAtSin() {
        return list(trial.estate.scratch("sin").toFile())
                .flatMap(LostScratch::list)
                .toList();
    }

    private static Stream<File> list(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }
}
