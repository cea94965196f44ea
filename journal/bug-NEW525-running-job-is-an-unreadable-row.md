# NEW525. The import calls a running job an unreadable row

Status: open

A tester that was a model saw it once, and it has no test yet. The manual says that a job with an empty duration and `End=Unknown` is left out.
By the tester's reading, `reasonToLeaveOut` asks whether the duration's column exists, and not whether it has a value.
