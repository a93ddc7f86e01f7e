# A switch that was put back stayed revoked in silence

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A removed switch's row, link and old card were drafted again. The preview showed only the link, and the switch stayed revoked.

**Cause.** Only a new key ends a revocation. The draft found no difference in the row or the card, so it said nothing.

**Fix.** `draft` refuses a revoked switch's row, or its old card, with no new key. The preview, which signers see too, says "stays revoked" of one that a change alters or gives a link or a service.

**Test.** `TestASwitchThatIsPutBackDoesNotStayRevokedInSilence`, in internal/cli/operate.

**Cost.** A folder that lists a revoked switch with no link, as one from `export csv` may, needs that row deleted.

**Tried and weighed.** Refusing every old card would break `--add` with a folder of all cards, so the card of a switch that the network does not list is still passed over there.
