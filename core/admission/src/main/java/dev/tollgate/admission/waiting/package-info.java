/** Queries that wait for capacity, and the capacity that is held for them. */
package dev.tollgate.admission.waiting;
