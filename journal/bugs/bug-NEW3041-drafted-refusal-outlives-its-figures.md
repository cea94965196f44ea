# NEW3041. A drafted refusal passes for certain once fresh figures have come

Status: fixed

A crowd is drafted on figures that show another cell's site as full. Gossip then says that it is idle, and the queries are rejected as `no_capacity`. A model found it by reading, and a test of the leader showed it. It was never released.

**Cause.** Drafts are made while the leader takes its next inputs. `Doubts` then judged the old refusal by the new figures, and so found nothing unconfirmed. It needs a query whose wait for news is already over.

**Fix.** A drafted refusal that gossip, an echo or a reading of the date could overturn is planned again. Refusals for price, and a lone cell's shortages, still stand.

**Test.** `LateInputsTest.aDraftedRefusalDoesNotOutliveTheFiguresThatItRestsOn`.
