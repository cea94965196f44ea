package dev.tollgate.admission;

/** What a cell's live leases take of each replica's heap, by the leader's estimate. Any thread may ask. */
public interface LeaseMemory {
    /** For a cell in virtual time, whose decisions must not depend on the machine. */
    LeaseMemory UNBOUNDED = new LeaseMemory() {
        @Override
        public long freeBytes() {
            return Long.MAX_VALUE >> 8;
        }

        @Override
        public long bytesOf(String tenant) {
            return 0;
        }
    };

    /** What leases and undecided queries may still take. It can be negative. */
    long freeBytes();

    long bytesOf(String tenant);
}
