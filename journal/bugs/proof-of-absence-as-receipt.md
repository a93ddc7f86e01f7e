# proof-of-absence-as-receipt

**Found by** reading the client, before any release had it.

**How it showed.** One lying controller could crash an application. It answered a write with a true certificate of an earlier version, and a true proof that the write is not in it.

**Cause.** The proof verified, and its lookup gave no outcome, which the client then read.

**Fix.** Such an answer is a failure, and the next controller is asked.

**Test.** `TestATrueProofThatAWriteIsAbsentIsNoReceipt` in client.
