package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.replica.raft.Consensus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An old cell's index of IDs is on the disk, so the threads that renew leases must not read it for a request. */
class ColdIndexTest {
    @TempDir
    Path root;

    private final Set<String> readers = ConcurrentHashMap.newKeySet();

    private volatile CompletableFuture<Void> diskAnswers = CompletableFuture.completedFuture(null);

    @Test
    void requestsAboutOldIdsAreLookedUpApartFromTheLeaderAndTheLog() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            List<QueryRecord> old = cell.settle("old", 30);
            cell.admitUntilPurged(0, 150);
            cell.awaitAgreement();
            for (int replica = 0; replica < 3; replica++) {
                watchIndex(cell.get(replica));
            }

            for (int number = 0; number < old.size(); number++) {
                String id = old.get(number).id();
                Request request = List.of(
                                new Request.Get(id),
                                new Request.Submit(Samples.query(id), 10_000),
                                new Request.Complete(id, null),
                                new Request.Cancel(id),
                                new Request.Renew(id))
                        .get(number % 5);
                Answer answer = cell.ask(request);
                assertThat(answer)
                        .isEqualTo(
                                request instanceof Request.Renew
                                        ? new Answer.Conflict(old.get(number))
                                        : new Answer.Recorded(old.get(number)));
            }
            cell.awaitAgreement();

            assertThat(readers).isNotEmpty().allMatch(thread -> thread.contains("read-"));
        }
    }

    @Test
    void aLeaderWhoseReadOfTheIndexHangsMakesWay() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            QueryRecord old = cell.settle("old", 1).get(0);
            cell.admitUntilPurged(0, 150);
            cell.awaitAgreement();
            int leader = cell.leader();
            diskAnswers = new CompletableFuture<>();
            watchIndex(cell.get(leader));
            try {
                cell.get(leader).request(new Request.Get(old.id()), unheard -> {});

                TestCell.awaitTrue(() -> Stream.of((leader + 1) % 3, (leader + 2) % 3)
                        .anyMatch(other ->
                                cell.ask(other, new Request.Get(old.id())).equals(new Answer.Recorded(old))));
            } finally {
                diskAnswers.complete(null);
            }
        }
    }

    /** Notes which threads search the pages of the runs that it has now. */
    private void watchIndex(Replica replica) throws ReflectiveOperationException, IOException {
        Object history = ((Consensus) Internals.read(replica, "consensus")).history();
        Object index = Internals.read(Internals.read(Internals.read(history, "copy"), "segments"), "index");
        Set<Object> merging = castToSet(Internals.read(index, "merging"));
        List<Object> runs = new ArrayList<>();
        // Runs that count as being merged are left alone, so these stay, and nobody else reads them.
        TestCell.awaitTrue(() -> {
            synchronized (index) {
                return merging.isEmpty() && runs.addAll(runsOf(index)) && merging.addAll(runs);
            }
        });
        for (Object run : runs) {
            Internals.field(run, "file").set(run, watching((Path) Internals.read(run, "path")));
        }
    }

    private static List<?> runsOf(Object index) {
        try {
            return (List<?>) Internals.read(index, "runs");
        } catch (ReflectiveOperationException renamed) {
            throw new LinkageError("The index has no runs.", renamed);
        }
    }

    @SuppressWarnings("unchecked")
    private static Set<Object> castToSet(Object set) {
        return (Set<Object>) set;
    }

    private RandomAccessFile watching(Path file) throws IOException {
        return new RandomAccessFile(file.toFile(), "r") {
            @Override
            public void seek(long position) throws IOException {
                if (StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getMethodName().equals("peek")))) {
                    readers.add(Thread.currentThread().getName());
                    diskAnswers.join();
                }
                super.seek(position);
            }
        };
    }
}
