# The trial of Kubernetes Jobs expected an empty line after kills

Status: fixed

`testing/kubernetes/trial full` failed with "no end of the old queries". The history shows that both of that case's queries had been cancelled in time.

**Cause.** The case required that no query at all was waiting. But while a cell is silent, a copy asks another cell, under another ID. If it is then killed, no other copy knows that ID.
The query is listed as `not_asked` until its hour is up, and [gets no room](../../docs/waiting.md#keep-asking).

The failed run did not print what was left. Its history has such IDs from a killed copy, and any of them that was asked for would have been admitted, since the sites were empty. A kill during a cell's freeze left such a row at the first try.

**Fix.** Two cases now read every page of the line. They excuse only `not_asked` queries of the crowd's Jobs, during which copies are killed, and require that no cell is silent. They print what is left.

The first fix excused any earlier Job's `not_asked` query. A second reader found that this also hid a live controller's failure to cancel one.
