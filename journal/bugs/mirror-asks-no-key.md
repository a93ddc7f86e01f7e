# mirror-asks-no-key

**Found by** a reviewer (a model), among the stated limits.

**How it showed.** Any local user of a mirror's machine could read the whole view.

**Cause.** The loopback address was the only guard.

**Fix.** A token, signed by a reader's key: [mirror-token.md](../mirror-token.md).

**Tests.** `TestAStrangerNeedsATokenOfOneOfThePlansReaders` and `TestAConnectionHasAUserOnlyWhileItIsOpen`. On the real programs, `curl` as another user was refused, and got in with the output of `cairnctl token`.

**Cost.** Plain callers on other machines, or of other users, must now send a token.
