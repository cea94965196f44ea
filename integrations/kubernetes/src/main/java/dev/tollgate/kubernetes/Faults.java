package dev.tollgate.kubernetes;

import dev.tollgate.client.TollgateException;
import java.util.concurrent.CompletionException;

/** What a failed call to Tollgate means. */
final class Faults {
    private Faults() {}

    /** Whether the same call may work later, once Tollgate is back or the token has been mended. */
    static boolean mayPass(Throwable fault) {
        return isOfToken(fault) || (cause(fault) instanceof TollgateException failed && failed.status() == 0);
    }

    /** For a Job's owner, who has no say in the controller's token. */
    static String explain(Throwable fault, String otherwise) {
        String what = isOfToken(fault)
                ? "Tollgate refuses the controller's token, which needs --grant queries --tenant '*'."
                : otherwise;
        return what + " " + cause(fault).getMessage();
    }

    static boolean isOfToken(Throwable fault) {
        return cause(fault) instanceof TollgateException refused
                && (refused.status() == 401 || refused.status() == 403);
    }

    private static Throwable cause(Throwable fault) {
        return fault instanceof CompletionException && fault.getCause() != null ? fault.getCause() : fault;
    }
}
