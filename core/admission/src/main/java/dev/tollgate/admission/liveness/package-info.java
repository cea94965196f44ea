/** Probes of sites and links. */
package dev.tollgate.admission.liveness;
