package dev.tollgate.replica.raft.peers;

import dev.tollgate.model.CapacityView.ReplicaView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells the others about its disk and processor.
 *
 * @param syncMs how long entries have lately waited for its disk
 * @param lateMs how long a thread has lately waited for a processor
 * @param peakCores the most that its process has ever used, and so is known to be allowed
 * @param ailments as in {@link ReplicaView}
 * @param backingOff it gave up the lead for slowness, and has not been well for long
 * @param supply null on a system that does not show it
 */
public record Vitals(
        double syncMs,
        double lateMs,
        double peakCores,
        List<String> ailments,
        boolean backingOff,
        @Nullable CoreSupply supply) {
    /** For the log. The generated one is linked at its first use, which takes a starved process half a second. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder("syncs of ").append(Math.round(syncMs));
        text.append(" ms, wakes ").append(Math.round(lateMs)).append(" ms late");
        if (supply != null) {
            text.append(", uses ").append(Math.round(1000 * supply.used()));
            text.append(" of ").append(Math.round(1000 * supply.obtainable())).append(" obtainable millicores, ");
            text.append(Math.round(100 * supply.stolenShare())).append("% stolen");
        }
        return text.toString();
    }

    public boolean slow() {
        return ailments.contains(ReplicaView.SLOW_DISK) || ailments.contains(ReplicaView.SHORT_OF_CPU);
    }

    public boolean full() {
        return ailments.contains(ReplicaView.DISK_FULL);
    }

    public boolean wantsLead() {
        return ailments.isEmpty() && !backingOff;
    }
}
