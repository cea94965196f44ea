# TS3. Spark's trial of a killed driver tested nothing

Status: fixed

A tester that was a model ran `testing/spark/run faults`, and got "no files are in use".

**Cause.** The extension had learned that the statement makes more than it reads, and ran it at the driver's site. So no other site had scratch files.

**Fix.** That case's statement drops half of its rows, and so has files at both sites. The check is the same.

The case of a lost site now stops the site's processes before it cuts it off. On busy cores the command that cuts took longer to start than the transfer lasted.

`testing/spark/run faults` was run again after the fix, and every check passed.
