/** A query on its way to a decision, and the placement that is booked for it. */
package dev.tollgate.admission.attempts;
