package dev.tollgate.admission.requests;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.admission.attempts.Bulk;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import org.jspecify.annotations.Nullable;

/**
 * What follows from a request and the topology alone. A query is some twenty objects, and the leader's thread would miss
 * its cache for each. So the thread that has just decoded the request works this out, and the leader reads only the result.
 *
 * @param home the cell of the request's ID. {@link Estate#NONE} if it has no ID, or the estate lacks the ID's site or cell.
 * @param bulk null unless it is a submit
 * @param fault why the estate cannot take that submit's query as a new one
 * @param draft null unless a thread that has time for it has worked out an edit of the topology
 */
public record Screening(
        Estate estate,
        int home,
        @Nullable Bulk bulk,
        Answer.@Nullable Invalid fault,
        @Nullable DraftedVersion draft) {

    /** Any thread may call it. */
    public static Screening of(Request request, Estate estate) {
        int home = request instanceof Request.OfId about && estate.knowsHomeOf(about.id())
                ? estate.homeOf(about.id())
                : Estate.NONE;
        return request instanceof Request.Submit submit
                ? new Screening(estate, home, Bulk.of(submit.query()), faultOf(submit.query(), estate), null)
                : new Screening(estate, home, null, null, null);
    }

    public static Screening of(DraftedVersion draft) {
        return new Screening(draft.basis().estate(), Estate.NONE, null, null, draft);
    }

    static Answer.@Nullable Invalid faultOf(Query query, Estate estate) {
        try {
            estate.checkSites(query);
            estate.checkLevel(query);
            estate.checkResources(query);
            return null;
        } catch (InvalidInputException fault) {
            return new Answer.Invalid(fault.field(), fault.problem());
        }
    }
}
