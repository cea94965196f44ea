# A quick build hid faults from the static checks

Status: fixed

After `bin/tollgate` had built, `./mvnw verify` compiled nothing, and so passed code that a fresh clone refused.

**Found by** a tester that was a model.

**Cause.** Both builds use the same folders, and the checks run inside the compiler.

**Fix.** A build with the checks first deletes the module's classes. Separate folders were the other option, but ArchUnit knows tests only by the standard folder's name.

**Cost.** Each `./mvnw verify` compiles everything.
