/** Takes a query from its plan to its record in the log. */
package dev.tollgate.admission.scheduling;
