# controller-moved-while-down

**Found by** the tester of the operator's tools (a model).

**How it showed.** A stopped controller's machine got a new address, and the move was applied. It then failed every start, as it could not listen at the old address.

**Cause.** It called nobody until it held its address, so it could not learn of the change that moved it.

**Fix.** `mesh.News` asks a peer for the changes of roster since an epoch, which prove themselves. A controller that cannot listen asks all its peers, and starts
again at its new addresses if they show a move. Otherwise it stops with the same error as before.

**Rejected.** Letting the mesh dial without a listener. A copy of the controller on a second machine would then take the first one's place at the peers, and vote.
Asking displaces no connection.

**Cost.** A start that cannot listen may take up to 3 s longer to say so. If every peer that it knew has gone as well, it needs a reader's trust file.

**Test.** `TestAControllerMovesWhileItIsDown`, with the old address taken and with it free.
