# MA53. A refused save of a model leaves an unfinished folder

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

The manual says "A refusal changes no table", but a refusal halfway through an MLlib save leaves part of a model, and the next save to that path is refused until it is deleted.

**Where it was admitted.** `journal/bugs/bug-NEW2372-refusal-leaves-half-a-model.md`, `docs/spark.md` (Writes), `CHANGELOG.md`

**The code.** `integrations/spark/src/main/java/dev/tollgate/spark/files/ModelOverwrites.java`.

**It takes** plain use.

**A cure to try.** Allow an overwrite of a folder that the extension has marked as unfinished.
