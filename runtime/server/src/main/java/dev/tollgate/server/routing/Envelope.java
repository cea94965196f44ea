package dev.tollgate.server.routing;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Message;
import dev.tollgate.admission.Request;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Recipient;
import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.server.usage.UsageRange;
import dev.tollgate.spare.sites.SpareMessage;
import org.jspecify.annotations.Nullable;

/** What replicas and agents send each other over the mesh, each in a {@link Packet} that names its recipient. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Envelope {
    /** A message between leaders and agents. */
    @JsonTypeName("Tell")
    record Tell(Message message) implements Envelope {}

    /**
     * Release 0.5.0 cannot read it. Only a query with a floor, or a leader's report of its reservations, leads to one, and
     * neither exists without {@link dev.tollgate.model.Capability#DEADLINES}.
     */
    @JsonTypeName("Spare")
    record Spare(SpareMessage message) implements Envelope {}

    /**
     * A client's request, on its one hop to a leader.
     *
     * @param cell named so that a wrong address can never get an ID decided away from its home
     * @param events what to read from the history once the request, a sync, is done
     * @param seen the furthest that the sender has seen the cell commit
     * @param featureLevel the highest that the sender can run. Release 0.3.0 refuses a request without it.
     * @param tellIfItWaits the sender wants a {@link Waits} for this submit. Release 0.5.0 skips it.
     */
    @JsonTypeName("Ask")
    record Ask(
            int cell,
            long call,
            Request request,
            @Nullable EventRange events,
            @Nullable Commit seen,
            int featureLevel,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tellIfItWaits)
            implements Envelope {
        public Ask(
                int cell,
                long call,
                Request request,
                @Nullable EventRange events,
                @Nullable Commit seen,
                int featureLevel) {
            this(cell, call, request, events, seen, featureLevel, false);
        }

        /** Whether its answer may be large, and is not urgent. */
        boolean isReport() {
            return events != null || request instanceof Request.ListQueries || request instanceof Request.ReadActivity;
        }
    }

    /** The reply to an {@link Ask}. The page of events is in its public form. */
    @JsonTypeName("Reply")
    record Reply(
            int cell,
            long call,
            Answer answer,
            byte @Nullable [] page,
            @Nullable Commit committed,
            @Nullable InForce inForce)
            implements Envelope {
        /** From this node itself. */
        public Reply(int cell, long call, Answer answer, byte @Nullable [] page) {
            this(cell, call, answer, page, null, null);
        }
    }

    /** Before the {@link Reply}, to a node that asked for it: the query has been planned, and waits for room. */
    @JsonTypeName("Waits")
    record Waits(int cell, long call) implements Envelope {}

    /** In place of a {@link Reply}, from a node that does not lead, or has stopped leading. */
    @JsonTypeName("Declined")
    record Declined(int cell, long call, String by, String why) implements Envelope {}

    /**
     * To all the replicas of a cell. Only the leader answers.
     *
     * @param featureLevel the highest that the sender can run
     * @param seen the furthest that the sender has seen the cell commit
     * @param startingIn from a replica that has just started or would raise the level, to any node: its cell, about which it wants to be asked
     * @param heapBytes the most heap that the sender may use
     * @param recalled it saw that before it last started, so its own disk may have gone back in time since
     */
    @JsonTypeName("WhoLeads")
    record WhoLeads(
            @Nullable String node,
            int featureLevel,
            @Nullable Commit seen,
            @Nullable Integer startingIn,
            long heapBytes,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean recalled)
            implements Envelope {}

    /** A hint, firsthand if it comes from the leader itself. A replica also gives it when it is taken for the leader. */
    @JsonTypeName("Leads")
    record Leads(
            int cell,
            String leader,
            boolean firsthand,
            @Nullable Commit committed,
            @Nullable InForce inForce) implements Envelope {}

    /** From a node that has dropped a packet, since it is not that recipient. */
    @JsonTypeName("Bounced")
    record Bounced(Recipient wanted) implements Envelope {}

    /**
     * What a leader goes by, so that a node can tell when its own view is old.
     *
     * @param fences how many cells it knows to be fenced
     * @param settledSites how many of the sites every cell has heard of
     */
    record InForce(long version, int featureLevel, int fences, int settledSites) {}

    /**
     * An entry of a cell's log that is committed. If all its replicas go back in time, other nodes still know of it.
     *
     * @param stamp tells its term from another of the same number.
     * @param generation that of the cell. Release 0.3.0 sends none.
     */
    record Commit(
            int cell,
            long term,
            long index,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stamp,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long generation) {
        /** Whether it is of a log that was founded apart from the other's, or that an override has parted from it since. */
        boolean partsFrom(@Nullable Commit other) {
            if (other == null) {
                return false;
            }
            boolean bothKnow =
                    generation != Recipient.UNKNOWN_GENERATION && other.generation != Recipient.UNKNOWN_GENERATION;
            return (bothKnow && generation != other.generation)
                    || Epochs.overridesBefore(term) > Epochs.overridesBefore(other.term);
        }

        boolean follows(@Nullable Commit other) {
            return other == null || term > other.term || (term == other.term && index > other.index);
        }
    }

    /**
     * Up to {@code limit} events that follow {@code after}, or else the sums over a range of time.
     *
     * @param restored the history of an earlier generation, which is read in place of the cell's own
     */
    record EventRange(
            long after,
            int limit,
            @Nullable UsageRange usage,
            @Nullable ArchivedCell restored) {

        public EventRange(long after, int limit, @Nullable UsageRange usage) {
            this(after, limit, usage, null);
        }

        public EventRange(long after, int limit) {
            this(after, limit, null);
        }
    }
}
