/** Borrows other cells' resources, and lends this one's. */
package dev.tollgate.admission.loans;
