# SU3. A cut-off cell accepted a fence of a cell that a third still heard

Status: fixed

Found by a tester that was a model, on real processes. It took a false `--stopped-for-good`.

**Cause.** A silent cell counted as one that does not hear the victim.

**Fix.** The node that takes the request refuses it while any other standing cell does not answer, unless the operator has asked that node to fence that cell too, within 10 minutes. So two lost cells are fenced by three commands, with no new option or message. It also asks each cell that answers whether it hears the victim.

**What failed.** I first left that last question to the leader that logs the fence. A second tester, also a model, cut that leader off from the others, and fenced through an agent that reached them all.

**Tests.** `TopologyTest.noCellIsFencedWhileAnotherThatMayHearItIsSilent`, `noCellIsFencedThatAThirdHearsUnknownToTheFirst`, and `aCellIsFencedThoughTheFirstOtherOneIsLostToo`, which now names both lost cells.

**Cost.** A lost cell cannot be fenced while another is down for a time. Nothing could be moved then anyway. An operator who calls every other cell lost is still believed: see [J5](bug-J5-fence-of-a-running-cell.md).
