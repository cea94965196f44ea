/** What a cell's leader is asked, answers and tells. The packages below are the leader itself. Pure. */
package dev.tollgate.admission;
