/** Checks the four promises against what clients saw and the event history. */
package dev.tollgate.audit;
