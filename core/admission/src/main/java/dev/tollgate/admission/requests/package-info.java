/** Answers clients and operators. */
package dev.tollgate.admission.requests;
