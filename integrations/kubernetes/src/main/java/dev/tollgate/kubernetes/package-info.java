/** A controller that runs Kubernetes Jobs only while they are admitted. {@link dev.tollgate.kubernetes.JobKeeper} has the protocol. */
package dev.tollgate.kubernetes;
