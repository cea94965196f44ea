/** What a cell leader does: plan, prove life, borrow, propose and answer. Pure. */
package dev.tollgate.admission;
