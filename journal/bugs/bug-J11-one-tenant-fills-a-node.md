# One tenant's connections shut out the others

Status: fixed

Found by a reading of the code. One tenant could hold all 20,000 connections, or all the memory for bodies.

**Cause.** Both were first come, first served.

**Fix.** Bodies and answers are shared by the rule of `FairShare`. When connections run short, whoever has most loses the one that it used longest ago. Connections that have shown no token count as one holder. Without tokens all callers are one, since nothing tells them apart.

**Test.** `ClientConnectionsTest`, `RequestBodyTest`. On real processes, with 1,024 descriptors, one tenant opened 1,200 connections and 1,200 more never began a handshake. Another tenant's renewal took 0.08 s.
