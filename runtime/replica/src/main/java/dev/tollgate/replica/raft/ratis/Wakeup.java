package dev.tollgate.replica.raft.ratis;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/** Wakes one thread. Ratis's own forgets a signal that comes between that thread's last look for work and its wait. */
public final class Wakeup extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(0);

    public Wakeup(Object name) {
        super(name);
    }

    @Override
    public void await() throws InterruptedException {
        signals.acquire();
        signals.drainPermits();
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
        boolean signalled = signals.tryAcquire(time, unit);
        signals.drainPermits();
        return signalled;
    }

    @Override
    public void signal() {
        signals.release();
    }
}
