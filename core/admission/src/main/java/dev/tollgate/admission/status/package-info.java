/** What a cell reports about itself. */
package dev.tollgate.admission.status;
