# DOC1. The manual contradicts itself, or the changelog

Status: fixed

Two readings of 0.4.0's manual listed 27 places, some of which are only loose wording.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** A summary on one page left out an exception that another page gave. "The last release" had also changed its meaning twice.

**Fix.** Each summary now gives its exception, or links to it, and releases are named by number. The changelog's old entries describe their own releases, and stay.
Who may complete a replaced query was stated rightly in api.md, and the README's line on running jobs had gone with its bug.

**Test.** None: no program checks the manual's meaning.

A second reader, also a model, found six places that the first pass had left, in spark.md, model.md, guarantees.md and topology-changes.md. They were then mended.
