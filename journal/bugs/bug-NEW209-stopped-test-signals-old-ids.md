# NEW209. A stopped `testing/spark/run short` signalled the IDs of parts that had ended

Status: fixed

A developer that was a model stopped a run of which three parts had ended minutes before. In the same seconds, a relay and an executor of another run on that machine vanished. The link was not proved.

**Cause.** The script's trap signalled every part's process ID. A busy machine had given out its 32,768 IDs again by then.

**Fix.** It signals only the shell's running jobs.

**Test.** None is kept. The new trap was tried once in a small script, with one ended job and one running, and signalled only the second.
