package dev.tollgate.replica;

import dev.tollgate.admission.Answer;
import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.replica.store.Threads;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** One thread and a short queue for one kind of reading, so that it takes one core at most, and holds up no other kind. */
public final class ReadingDesk implements AutoCloseable {
    private final ExecutorService thread;
    private final Semaphore places;
    private final Answer busy;

    /** {@code what} is read here, in the plural. */
    public ReadingDesk(String what, int mostOpen) {
        thread = Executors.newSingleThreadExecutor(Threads.named("read-" + what.replace(' ', '-')));
        places = new Semaphore(mostOpen);
        busy = new Answer.Overloaded(mostOpen + " " + what + " are being read at this cell.");
    }

    /** The reading gives its own reply. If it cannot run, or throws, {@code refuse} gets the answer instead. */
    public void read(Runnable reading, Consumer<Answer> refuse) {
        if (!places.tryAcquire()) {
            refuse.accept(busy);
            return;
        }
        try {
            thread.execute(() -> {
                try {
                    reading.run();
                } catch (InvalidInputException fault) {
                    refuse.accept(new Answer.Invalid(fault.field(), fault.problem()));
                } catch (ArchiveException fault) {
                    refuse.accept(new Answer.Overloaded(String.valueOf(fault.getMessage()), true));
                } catch (RuntimeException fault) {
                    refuse.accept(new Answer.Unavailable("The history cannot be read: " + fault));
                } finally {
                    places.release();
                }
            });
        } catch (RejectedExecutionException closed) {
            places.release();
            refuse.accept(new Answer.Unavailable("The replica is stopping."));
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
