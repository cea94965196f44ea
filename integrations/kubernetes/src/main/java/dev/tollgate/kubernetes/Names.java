package dev.tollgate.kubernetes;

/** The names that the controller reads and writes. deploy/kubernetes/controller.yaml has some of them too. */
final class Names {
    static final String PREFIX = "tollgate.dev/";

    /** The label that hands a Job to the controller, with the value "true". */
    static final String MANAGED = PREFIX + "managed";

    /** The label of a site's nodes, and an annotation of pods. */
    static final String SITE = PREFIX + "site";

    /** The label of a Job's pods. Kubernetes leaves its own out if the Job has a manual selector. */
    static final String JOB_UID = PREFIX + "job-uid";

    static final String GATE = PREFIX + "admitted";
    static final String FINALIZER = PREFIX + "lease";
    static final String STATE = PREFIX + "state";

    static final String QUERY_ID = PREFIX + "query-id";
    static final String PLACEMENT = PREFIX + "placement";
    static final String RELAY = PREFIX + "relay";

    /** Kubernetes' own finalizer. It counts the ending only of a pod that has it. */
    static final String TRACKING = "batch.kubernetes.io/job-tracking";

    private Names() {}
}
