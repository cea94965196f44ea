/** What all parts of a leader share: its time, its proposals and its view of the resources. */
package dev.tollgate.admission.state;
