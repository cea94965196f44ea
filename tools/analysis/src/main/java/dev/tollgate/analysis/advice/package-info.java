/** Advice on which newest days of which tables to copy where. {@link dev.tollgate.analysis.advice.Advisor} leads. */
package dev.tollgate.analysis.advice;
