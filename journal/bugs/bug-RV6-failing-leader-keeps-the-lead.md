# A leader whose turn threw started again without limit

Status: fixed

Found by a model's review. No input is known that triggers it, so the tests plant the fault.

**Cause.** After an exception the leader opened a new epoch, and never gave up Raft's lead. The request whose handler had thrown got no answer.

**Fix.** That request is answered with 503. From the third fault, with under 30 s between them, it gets 400, which nobody tries again. The leader then hands over to a fit replica, and is not handed the lead for a minute.

**Tests.** `HalfAliveTest.aLeaderWhoseTurnsKeepFailingMakesWay` and `aRequestWhoseHandlerFailsIsAnsweredAndInTheEndRefused`.

**Cost.** Two small allocations for each request.
